"""What `test_old_client.py` runs with an earlier release's client: PREFIX EAST_URLS WEST_URLS."""

import asyncio
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from typing import Any

import meridian
from meridian import AsyncClient, Client, Declined, Entry, SnapshotPage, update, update_from, when

assert meridian.__file__.startswith(os.environ["PYTHONPATH"])
own, east_urls, west_urls = sys.argv[1], sys.argv[2].split(","), sys.argv[3].split(",")
east = Client(east_urls, other_regions=[west_urls], timeout=60)
west = Client(west_urls, timeout=60)
box, slot, counter = f"{own}box", f"{own}slot", f"{own}counter"

values: dict[str, Any] = {
    "text": "Köln",
    "whole": 2.0,
    "number": -1,
    "flag": True,
    "raw": b"\0\xff",
}
prepared = east.prepare_write(update(box).set(**values))
first = east.settle(prepared)
east.write_regional(update(box).set(status=own))
written = east.write_many(update(f"{own}{n}").set(status=own) for n in range(9))
assert all(isinstance(it, int) for it in written), written
assert east.settle(prepared) == first

# It joins bookmarks, and so looks inside them.
west.write_regional(update(counter).set(n=0))
west.join_bookmark(east.bookmark)
assert west.get(box) == values | {"status": own}
assert west.read(box, at=first)[box] == values
east.join_bookmark(west.bookmark)
assert east.get(counter) == {"n": 0}

pages = list(west.search({"status": own}, limit=4))
assert sorted(key for it in pages for key in it.items) == [*(f"{own}{n}" for n in range(9)), box]
changes = [change.set for page in west.history(box, limit=1) for change in page.items]
assert changes == [values, {"status": own}]

is_free = [when(slot, "holder").is_absent()]
claim = [update(slot).set(holder=box), update(box).set(slot=slot).add(moves=1)]
assert east.write_if(is_free, claim)
declined = west.write_if(is_free, claim)
assert isinstance(declined, Declined) and declined.found == {(slot, "holder"): box}
assert west.write_if([], [update_from(box, "slot").unset("holder")])
assert west.get(slot) == {}


def count(attempt: Any) -> None:
    attempt.write(update(counter).set(n=attempt.get(counter, "n") + 1))


async def count_once_more() -> None:
    async def count(attempt: Any) -> None:
        attempt.write(update(counter).set(n=await attempt.get(counter, "n") + 1))

    async with AsyncClient(east_urls, timeout=60) as client:
        client.join_bookmark(east.bookmark)
        await client.transact(count)


with ThreadPoolExecutor(4) as pool:
    list(pool.map(lambda client: client.transact(count), [east, west] * 4))
asyncio.run(count_once_more())
assert west.read(counter, latest=True)[counter] == {"n": 9}

entries = (it for it in west.watch(after=first, entity=counter) if isinstance(it, Entry))
assert [it.writes[0].set["n"] for it in islice(entries, 10)] == list(range(10))
snapshot = next(west.watch(snapshot=True, entity=counter))
assert isinstance(snapshot, SnapshotPage) and snapshot.entities == {counter: {"n": 9}}
