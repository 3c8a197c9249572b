"""Every request in doubt can be settled in the end."""

# mypy: allow-untyped-defs

import asyncio
import itertools
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import httpx
import pytest
from meridian import AsyncClient, Client, Refused, TooOld, Unknown, update, update_from

from faulty_gateway import FaultyGateway
from harness import PATIENCE
from servers import Proxy
from test_postgres import Small
from test_privacy import secured


def lose_answers(request, forward):
    answer = forward()
    return None if request.path in ("/v1/write", "/v1/transact") else answer


def pass_on(_, forward):
    return forward()


def leave_in_doubt(client, prepared):
    """On a busy machine, a short call may end before it has been sent."""
    while not prepared._is_in_doubt():
        with pytest.raises((Refused, Unknown)):
            client.with_timeout(1).settle(prepared)


@pytest.mark.parametrize("is_async", [False, True])
def test_a_resend_that_has_grown_too_large_stays_in_doubt(demo, own, monkeypatch, is_async):
    """Its bookmark may have grown."""

    def lose_batches(request, forward):
        answer = forward()
        return None if request.path == "/v1/writes" else answer

    async def settle_async():
        async with AsyncClient(proxy.address, timeout=PATIENCE) as other:
            await other._run(prepared._deliver(PATIENCE))

    with Proxy(demo.url("east-1"), lose_batches) as proxy, Client(proxy.address) as client:
        prepared = client.prepare_write_many([update(own).set(n=1)])
        leave_in_doubt(client, prepared)
        monkeypatch.setattr("meridian._resend.BODY_BYTES", 0)
        with pytest.raises(Unknown, match="larger than"):
            asyncio.run(settle_async()) if is_async else client.settle(prepared)


def test_a_batch_that_is_cancelled_before_it_has_a_stamp_can_be_settled(demo, own):
    async def cancel_and_settle():
        async with AsyncClient(demo.url("east-1"), timeout=30) as client:
            prepared = client.prepare_write_many([update(own).set(n=n) for n in (1, 2)])
            task = asyncio.create_task(client.settle(prepared))
            await asyncio.sleep(0)
            task.cancel()
            await asyncio.wait([task])
            return await client.settle(prepared)

    positions = asyncio.run(cancel_and_settle())
    [page] = demo.client("east").history(own, latest=True)
    assert [it.position for it in page.items] == positions


@pytest.mark.parametrize("is_batch", [False, True])
def test_one_settles_refusal_does_not_end_the_doubt_of_another(demo, own, is_batch):
    sends = itertools.count()
    first_came, ran, doubted = (threading.Event() for _ in range(3))

    def meddle(call):
        """The second send runs while the first is held, if it may be sent then."""
        nth = next(sends)
        if nth == 0:
            first_came.set()
            ran.wait(1)
            return call.error("overloaded")
        if nth == 1:
            call.forward()
            ran.set()
            doubted.wait(1)
            return None
        doubted.set()
        return call.error("invalid")

    with (
        FaultyGateway(demo.url("east-1"), write=meddle, writes=meddle) as gateway,
        Client(gateway.address, timeout=PATIENCE) as client,
        ThreadPoolExecutor() as pool,
    ):
        write = update(own).set(n=1)
        prepared = client.prepare_write_many([write]) if is_batch else client.prepare_write(write)
        first = pool.submit(client.settle, prepared)
        assert first_came.wait(PATIENCE)
        second = pool.submit(client.settle, prepared)
        assert [type(it.exception()) for it in (first, second)] == [Unknown, Unknown]
    assert ran.is_set()


def test_a_gateway_that_is_unavailable_gives_the_connection_back_to_the_balancer(demo, own):
    def read(node, headers):
        url = f"{demo.url(node)}/v1/read"
        return httpx.post(url, json={"entities": [own]}, headers=headers, timeout=PATIENCE)

    served = read("east-1", {})
    refused = read("west-1", {"meridian-region": served.headers["meridian-region"]})
    assert (served.headers.get("connection") == "close") == (served.status_code == 503)
    assert (refused.status_code, refused.headers.get("connection")) == (503, "close")


def test_no_region_rules_out_a_write_that_another_has_acked(demo, own):
    """The proxy hides which region answers, but the client's bookmark covers the ack."""

    def hide_region(_, forward):
        status, headers, body = forward()
        return status, [it for it in headers if it[0].lower() != "meridian-region"], body

    with Proxy(demo.url("west-1"), hide_region) as proxy:
        client = Client(proxy.address, timeout=PATIENCE)
        forgotten = TooOld()
        forgotten.look_after = client.write(update(own).set(n=0))
        prepared = client.prepare_write_many([update(own).set(n=1)], regional=True)
        with demo.fault("cut", "west"):
            assert client.settle(prepared) == [None]
            prepared._note_forgotten(forgotten)
            proxy.upstream = demo.nodes["east-1"]["api"]
            with pytest.raises(Refused):
                client.with_timeout(2).find_in_stream(prepared)
        # The proxy cannot pass a watch on.
        assert None not in demo.client().find_in_stream(prepared)


def test_a_forgotten_batch_is_found_by_a_token_with_two_prefixes(tmp_path):
    with secured(tmp_path) as node:
        client = node.client(token=node.token(prefixes=("shipment/", "truck/")))
        before = client.write(update("truck/0").set(n=0))
        keys = "truck/1", "shipment/2", "truck/3"
        prepared = client.prepare_write_many([update(it).set(n=1) for it in keys])
        positions = client.settle(prepared)
        forgotten = TooOld()
        forgotten.look_after = before
        prepared._note_forgotten(forgotten)
        assert client.find_in_stream(prepared) == positions


def test_so_is_a_transaction_with_only_from_writes(tmp_path):
    with secured(tmp_path) as node:
        client = node.client(token=node.token(prefixes=("slot/", "truck/")))
        writes = [update_from("truck/1", it).set(n=1) for it in ("trailer", "slot")]
        for first, later, runs in [
            ("slot/1", None, 1),
            ("truck/2", "slot/2", 1),
            ("slot/1", None, 0),
        ]:
            forgotten = TooOld()
            forgotten.look_after = client.write(update("truck/1").set(slot=first))
            prepared = client.prepare_write_if([], writes)
            if later:
                client.write(update("truck/1").set(slot=later))
            position = client.settle(prepared).position if runs else None
            client.write(update("truck/1").set(slot="truck/3"))
            prepared._note_forgotten(forgotten)
            assert client.find_in_stream(prepared) == [position]


def test_a_resend_is_the_first_write_after_a_cluster_is_put_back(tmp_path):
    with ExitStack() as stack:
        cluster = Small(tmp_path, stack, "").found()
        cluster.client().write(update("earlier").set(n=1))
        cluster.main.kill()
        shutil.copytree(tmp_path / "main", tmp_path / "old")
        cluster.main.start()
        cluster.client().write(update("later").set(n=1))
        proxy = stack.enter_context(Proxy(cluster.url(), lose_answers))
        client = Client(proxy.address)
        prepared = client.prepare_write_if([], [update("truck/1").add(load=100)])
        leave_in_doubt(client, prepared)

        cluster.main.kill()
        shutil.rmtree(tmp_path / "main")
        (tmp_path / "old").rename(tmp_path / "main")
        cluster.main.command.append("--restored")
        cluster.main.start()
        assert cluster.client().read("later", latest=True)["later"] == {}
        proxy.meddle = pass_on
        client.forget_bookmark()
        assert client.with_timeout(5).settle(prepared)
        assert client.get("truck/1") == {"load": 100}
