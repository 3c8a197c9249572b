"""The Python client's watches, while their tokens, gateways and connections change."""

# mypy: allow-untyped-defs

import asyncio
import itertools
import json

import httpx
import pytest
from meridian import AsyncClient, Client, Denied, Entry, update

from harness import PATIENCE, eventually
from test_privacy import secured


def test_a_watch_outlives_its_token_only_if_that_was_renewed(tmp_path):
    with secured(tmp_path) as node:
        old, new = node.token(holder="retired"), node.token()
        renewed, lapsed = node.client(token=old), node.client(token=old)
        watches = [it.watch(entity="a") for it in (renewed, lapsed)]
        assert all(map(next, watches))
        renewed.set_token(new)
        node.run("secrets", "revoke", "retired")
        eventually("the old token ends", lambda: node.status_of_a_read(old) == 401)
        with pytest.raises(Denied):
            all(watches[1])
        entries = (it for it in watches[0] if isinstance(it, Entry))
        for n in range(2):
            assert renewed.write(update("a").set(n=n)) == next(entries).position


@pytest.mark.parametrize("kind", [Client, AsyncClient])
def test_a_client_that_only_watches_learns_its_regions_gateways(demo, own, kind):
    """Progress comes once a second, and the list is first due after one."""

    def knows_all():
        return {*client._session.failover().route().gateways} == {*demo.gateways("east")}

    async def follow():
        async with client:
            for _ in range(45):
                if await anext(events) and knows_all():
                    break
            await events.aclose()

    client = kind(demo.url("east-1"))
    events = client.watch(entity=own)
    if kind is AsyncClient:
        asyncio.run(follow())
    else:
        any(knows_all() for _ in itertools.islice(events, 45))
    assert knows_all()


def test_a_snapshots_page_fits_no_other_filter(demo, own):
    def first_event(**filter):
        url, query = f"{demo.url()}/v1/watch", {"snapshot": "true", "bookmark": bookmark, **filter}
        with httpx.stream("GET", url, params=query, timeout=PATIENCE) as answer:
            data = (it[5:] for it in answer.iter_lines() if it.startswith("data:"))
            return json.loads(next(data)) if answer.is_success else answer.status_code

    client, updates = demo.client(), [update(f"{own}{n}").set(n=n) for n in range(2_500)]
    for start in range(0, len(updates), 500):
        assert all(isinstance(it, int) for it in client.write_many(updates[start : start + 500]))
    bookmark = client.bookmark
    page = first_event(prefix=own, share="0/2")["next_page"]
    assert first_event(prefix=own, share="0/2", page=page)["entities"]
    assert first_event(prefix=own, page=page) == first_event(share="0/2", page=page) == 400
