"""Every call, through both clients, against a real cluster."""

import asyncio
import contextlib
import enum
import inspect
import random
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import httpx
import meridian
import pytest
from meridian import (
    AsyncClient,
    Change,
    Client,
    Contended,
    DeclinedError,
    Entry,
    Invalid,
    Progress,
    all_of,
    any_of,
    remove,
    update,
    update_from,
    when,
)
from meridian._connections import AsyncConnections
from meridian._watch import Cursor


class Blocking:
    """Gives an `AsyncClient` the shape of a `Client`, so that one test serves for both."""

    def __init__(self, inner, loop):
        self.inner, self.loop = inner, loop

    def __getattr__(self, name):
        found = getattr(self.inner, name)
        return (lambda *a, **k: self.wait(found(*a, **k))) if callable(found) else found

    def wait(self, result):
        if inspect.isasyncgen(result):
            return iter(lambda: self.wait(self.next(result)), None)
        if inspect.isawaitable(result):
            return asyncio.run_coroutine_threadsafe(result, self.loop).result()
        return result

    async def next(self, generator):
        return await anext(generator, None)

    def transact(self, body, **options):
        async def run(attempt):
            return await asyncio.to_thread(body, Blocking(attempt, self.loop))

        return self.wait(self.inner.transact(run, **options))


@pytest.fixture(params=["sync", "async"])
def client(request, demo):
    if request.param == "sync":
        with Client(demo.gateways("east"), timeout=30, attempts=3) as client:
            yield client
        return
    loop = asyncio.new_event_loop()
    client = Blocking(AsyncClient(demo.gateways("east"), timeout=30, attempts=3), loop)
    with ThreadPoolExecutor(1) as thread:
        thread.submit(loop.run_forever)
        yield client
        client.wait(loop.shutdown_asyncgens())
        client.aclose()
        loop.call_soon_threadsafe(loop.stop)
    loop.close()


def test_both_clients_have_the_same_calls():
    def calls(kind):
        functions = inspect.getmembers(kind, inspect.isfunction)
        parameters = {name: [*inspect.signature(call).parameters] for name, call in functions}
        return {name: it for name, it in parameters.items() if not name.startswith("_")}

    assert calls(Client) | {"aclose": ["self"]} == calls(AsyncClient) | {"close": ["self"]}
    assert calls(meridian.Attempt) == calls(meridian.AsyncAttempt)


def test_many_writes_each_have_their_own_result(client, own):
    updates = [update(f"{own}/{n}").set(n=n) for n in range(200)]
    updates[7] = update(own).set(holder="transactional")
    prepared = client.prepare_write_many(updates)
    results = client.settle(prepared)
    assert isinstance(results[7], Invalid) and len(set(results)) == 200
    assert client.get(f"{own}/199") == {"n": 199}
    assert client.read(f"{own}/8", at=results[8])[f"{own}/8"] == {"n": 8}
    assert client.read(f"{own}/8", at=results[8] - 1)[f"{own}/8"] == {}
    assert client.settle(prepared) == results
    assert client.write_many([update(own).set(a=1)], regional=True) == [None]
    assert client.get(own) == {"a": 1}
    with pytest.raises(Invalid):
        client.write_many([update(own).set(a=1)] * 1001)


def test_every_kind_of_value_comes_back_as_it_went(client, own):
    values = {"text": "å\0\n\n🚚", "big": 2**63 - 1, "real": 2.0, "flag": True, "raw": b"\0\xff"}
    first = client.write(update(own).set(values, gone=1))
    second = client.write(update(own).unset("gone"))
    assert repr(sorted(client.get(own).items())) == repr(sorted(values.items()))
    assert client.read([own, own + "x"], "gone", at=first).entities == {
        own: {"gone": 1},
        own + "x": {},
    }
    assert [page.items for page in client.history(own, limit=1)] == [
        [Change(own, first, values | {"gone": 1})],
        [Change(own, second, {"gone": None})],
    ]
    for bad in [{"real": float("nan")}, {"big": 2**63}, {"holder": "transactional"}]:
        with pytest.raises(Invalid):
            client.write(update(own).set(bad))


def test_the_pages_of_a_search_are_from_one_position(client, own):
    client.write_if([], [update(f"{own}{n}").set(carrier=own) for n in range(5)])
    pages = client.search({"carrier": own}, limit=2, latest=True)
    first = next(pages)
    client.write_if([], [remove(f"{own}{n}") for n in range(5)])
    found = first.items + [key for page in pages for key in page.items]
    assert sorted(found) == [f"{own}{n}" for n in range(5)]


def test_conditions_and_computed_writes(client, own):
    box, old, new = own + "box", own + "old", own + "new"
    assert client.write_if([], [update(box).set(slot=old, load=5), update(old).set(holder=box)])
    load = when(box, "load")
    true = [load.equals(5), load.not_equals(6), load.at_most(5), load.at_least(5)]
    true += [load.less_than(6), load.greater_than(4), load.is_present()]
    false = [load.equals(6), load.not_equals(5), load.less_than(5), load.greater_than(5)]
    conditions = [all_of(*true), any_of(*false, when(new, "holder").is_absent())]
    move = [
        update_from(box, "slot").unset("holder"),
        update(new).set(holder=box),
        update(box).set(slot=new).add(load=2).copy("was", source=(box, "slot")),
    ]
    declined = client.write_if([all_of(*true), any_of(*false)], move)
    assert not declined
    assert (declined.condition, declined.found) == (1, {(box, "load"): 5})
    assert client.write_if(conditions, move)
    assert client.read([box, old, new]).entities == {
        box: {"slot": new, "load": 7, "was": old},
        old: {},
        new: {"holder": box},
    }


def test_a_rejected_function_runs_again_on_the_state_that_rejected_it(client, demo, own):
    rival, whole, part, seen = demo.client("central"), own + "whole", own + "part", []
    client.write_if([], [update(whole).set(a=1, b=1), update(part).set(a=1, b=1, c=1)])
    rivalry = [
        [remove(whole).set(c=2), update(part).set(a=None, c=2, d=2)],
        [remove(part).set(b=3)],
    ]

    def body(attempt):
        snapshot = attempt.read(whole)
        seen.append((snapshot[whole], attempt.read(part, ["a", "b", "d"])[part]))
        if len(seen) == 2:
            assert attempt.get(part, "c") == 2
        if rivalry:
            assert rival.write_if([], rivalry.pop(0))
        attempt.write(update(own).add(commits=1))
        return len(seen)

    done = client.transact(body)
    assert (done.value, done.attempts) == (3, 3)
    assert seen == [
        ({"a": 1, "b": 1}, {"a": 1, "b": 1}),
        ({"c": 2}, {"b": 1, "d": 2}),
        ({"c": 2}, {"b": 3}),
    ]
    assert client.read(own, at=done.position)[own] == {"commits": 1}


def test_a_function_that_does_not_commit_writes_nothing(client, demo, own):
    rival = demo.client("east")

    def always_overtaken(attempt):
        attempt.get(own, "count")
        rival.write_if([], [update(own).add(count=1)])
        attempt.write(update(own).set(spoiled=True))

    def declined(attempt):
        attempt.require(when(own, "count").is_absent())
        attempt.write(update(own).set(spoiled=True))

    def failing(attempt):
        attempt.write(update(own).set(spoiled=True))
        raise KeyError

    for body, error in (
        (always_overtaken, Contended),
        (declined, DeclinedError),
        (failing, KeyError),
    ):
        with pytest.raises(error):
            client.transact(body)
    assert client.transact(lambda attempt: attempt.read(own)[own]).value == {"count": 3}


def test_a_function_does_what_its_steps_would_do_one_by_one(client, own):
    """The reference is the cluster itself, running each write as a transaction of its own."""
    names = ["n", "next"]

    def draw(rng, keys):
        key, name, source = rng.choice(keys), rng.choice(names), rng.choice(keys)
        start = rng.choice([update(key), update(key), remove(key), update_from(key, "next")])
        return rng.choice(
            [
                start.set(n=rng.choice([None, 1, 2.5, 1e16])),
                start.set(next=rng.choice([None, *keys])),
                update(key).copy(name, source=(source, name)),
                update_from(key, "next").copy("n", source=(source, "n")),
                update(key).add(n=1).add(n=rng.choice([1, 0.1])),
                remove(key).add(n=1),
            ]
        )

    def run(seed, way, write, read):
        rng, keys, seen = random.Random(seed), [f"{own}{seed}{way}{n}" for n in range(2)], []
        for _ in range(6):
            write(draw(rng, keys))
            if rng.random() < 0.4:
                seen.append(read(keys, rng.choice([None, names, "n"])).entities)
        return repr([[sorted(it.items()) for it in found.values()] for found in seen])

    for seed in range(8):
        for way in "AB":
            keys = [f"{own}{seed}{way}{n}" for n in range(2)]
            assert client.write_if([], [update(key).set(n=7, next=keys[0]) for key in keys])
        alone = run(seed, "A", lambda it: client.write_if([], [it]), client.read)
        together = client.transact(lambda it, seed=seed: run(seed, "B", it.write, it.read)).value
        assert together.replace(f"{seed}B", f"{seed}A") == alone
        a, b = ([client.get(f"{own}{seed}{way}{n}") for n in range(2)] for way in "AB")
        assert repr(b).replace(f"{seed}B", f"{seed}A") == repr(a)


def test_a_condition_in_a_function_sees_the_writes_before_it(client, own):
    def board(attempt):
        attempt.write(update(own).add(aboard=1))
        attempt.require(when(own, "aboard").at_most(2))

    client.transact(board)
    client.transact(board)
    with pytest.raises(DeclinedError) as declined:
        client.transact(board)
    assert declined.value.outcome.found == {(own, "aboard"): 3}
    assert client.write_if([], [update(own).add(aboard=1).add(aboard=1)] * 2)
    assert client.get(own) == {"aboard": 6}


@pytest.mark.parametrize("recent", [False, True])
@pytest.mark.parametrize("raises", [False, True])
def test_a_function_that_writes_nothing_is_checked(client, demo, own, recent, raises):
    rival, seen = demo.client("west"), []
    client.write(update(own).set(n=1))

    def look(attempt):
        seen.append(attempt.get(own, "n"))
        rival.write(update(own).set(n=True))
        if raises:
            raise KeyError

    with pytest.raises(KeyError) if raises else contextlib.nullcontext():
        client.transact(look, recent=recent)
    assert repr(seen) == ("[1]" if recent else "[1, True]")


def test_a_search_in_a_function_must_say_that_it_is_unchecked(client, own):
    def find(**options):
        return next(client.search({"carrier": own}, **options)).items

    with pytest.raises(Invalid):
        client.transact(lambda _: find())
    assert client.transact(lambda _: find(unchecked=True)).value == find() == []


def test_many_writes_to_one_entity_keep_their_order(client, own):
    sizes = [5000, 1, 100_000, 1, 1]
    updates = [
        update(f"{own}{k}").set(n=n, pad="x" * it) for n, it in enumerate(sizes) for k in "ab"
    ]
    positions = client.write_many(updates)
    assert positions[::2] == sorted(positions[::2]) and positions[1::2] == sorted(positions[1::2])
    assert client.write_many(updates[::-1], regional=True) == [None] * len(updates)
    assert client.get(own + "a")["n"] == client.get(own + "b")["n"] == 0


def test_a_thousand_writes_to_one_entity_all_run_but_for_those_that_are_invalid(client, own):
    updates = [update(own).set(n=n) for n in range(1000)]
    updates[0], updates[500] = update(own).set(slot="transactional"), update(own).set({"": 1})
    results = client.write_many(updates)
    assert [n for n, it in enumerate(results) if isinstance(it, Invalid)] == [0, 500]
    positions = [it for it in results if isinstance(it, int)]
    assert len(positions) == 998 and positions == sorted(set(positions))
    assert client.get(own) == {"n": 999}


def test_a_task_left_over_from_one_run_of_a_function_has_no_part_in_the_next(demo, own):
    """`gather` raises as soon as one of its tasks does, and the others go on."""
    rival, runs = demo.client("west"), []
    rival.write(update(own).set(owner="other"))

    async def body(attempt):
        async def claim():
            if await attempt.get(own, "owner"):
                await asyncio.to_thread(rival.write, update(own).unset("owner"))
                raise KeyError

        async def count():
            await second_run.wait()
            attempt.write(update(own).add(claims=1))

        runs.append(asyncio.create_task(count()))
        if len(runs) == 2:
            second_run.set()
        await asyncio.gather(claim(), runs[-1])

    async def main():
        async with AsyncClient(demo.gateways("east"), timeout=30) as client:
            await client.read(own, latest=True)
            assert (await client.transact(body)).attempts == 2
            return await client.get(own)

    second_run = asyncio.Event()
    assert asyncio.run(main()) == {"claims": 1}
    assert isinstance(runs[0].exception(), Invalid)


def test_a_read_left_over_from_a_run_cannot_choose_the_snapshot_that_checks_it(demo, own):
    rival, seen = demo.client("west"), []
    rival.write(update(own).set(n=1))

    async def main():
        held, checking, answered = asyncio.Event(), asyncio.Event(), asyncio.Event()

        class DelayedConnections(AsyncConnections):
            async def send(self, send, run):
                # A request for the list of gateways, or a probe, has no body.
                body = send.write().decode() if send.write else ""
                answer = await super().send(send, run)
                if "slow" in body and not held.is_set():
                    held.set()
                    await checking.wait()
                    answered.set()
                elif "latest" in body and held.is_set():
                    checking.set()
                    await answered.wait()
                return answer

        class Delayed(AsyncClient):
            _connect = DelayedConnections

        async def body(attempt):
            if not seen:
                tasks.append(asyncio.create_task(attempt.read(own, "slow")))
                await held.wait()
            seen.append(await attempt.get(own, "n"))
            await asyncio.to_thread(rival.write, update(own).set(n=2))

        tasks = []
        async with Delayed(demo.gateways("east"), timeout=30) as client:
            await client.read(own, latest=True)
            await client.transact(body)
            await asyncio.gather(*tasks, return_exceptions=True)

    asyncio.run(main())
    assert seen == [1, 2]


def test_concurrent_reads_in_a_function_see_its_writes_once(demo, own):
    keys = [f"{own}{n}" for n in range(8)]
    demo.client("east").write_many([update(key).set(n=1, next=keys[0]) for key in keys])

    async def body(attempt):
        for key in keys:
            attempt.write(update_from(key, "next").copy("n", source=(keys[0], "n")))
            attempt.write(update(keys[0]).add(n=1))
            attempt.write(update(key).copy("m", source=(keys[0], "n")))
        return await asyncio.gather(*(attempt.get(key, "m") for key in keys))

    async def main():
        async with AsyncClient(demo.gateways("east"), timeout=30) as client:
            return (await client.transact(body)).value, await client.read(keys, "m")

    seen, stored = asyncio.run(main())
    assert seen == [stored[key]["m"] for key in keys] == list(range(2, 10))


def test_a_function_that_reads_no_attributes_is_told_so(client, own):
    def body(attempt):
        attempt.get(own + "first", "n")
        attempt.read(own, [])

    with pytest.raises(Invalid):
        client.transact(body)


def test_a_watch_from_the_present_skips_nothing_if_its_first_stream_is_lost(
    client, demo, own, monkeypatch
):
    before, meanwhile, feed = client.write(update(own).set(n=0)), [], Cursor.feed

    def lose_the_first(cursor, chunk):
        if meanwhile:
            return feed(cursor, chunk)
        rival = demo.client("east")
        meanwhile.append(rival.write(update(own).set(n=1)))
        raise httpx.ReadError("lost")

    monkeypatch.setattr(Cursor, "feed", lose_the_first)
    events = client.watch(prefix=own)
    start = next(events)
    assert isinstance(start, Progress) and before <= start.position < meanwhile[0]
    after = client.write(update(own).set(n=2))
    entries = (event.position for event in events if isinstance(event, Entry))
    assert [next(entries), next(entries)] == [*meanwhile, after]


def test_a_transaction_and_a_watch_name_their_branch_even_once_the_bookmark_is_forgotten(
    demo, own, monkeypatch
):
    """Another task may forget the bookmark, on finding that the log has lost what it covers."""
    client = demo.client("east", timeout=60)
    session, sent_with = client._session, []
    absorb = session.absorb

    def note(answered, sent=""):
        sent_with.append(sent)
        absorb(answered, sent=sent)

    def take(attempt):
        attempt.get(own, "n")
        client.forget_bookmark()
        attempt.write(update(own).set(n=1))

    monkeypatch.setattr(session, "absorb", note)
    client.transact(take)
    assert sent_with[-1], "the commit named no branch"

    cursor = Cursor(session, 0, False, own, None, None, marks=False, values=False)
    client._run(cursor.open(client))
    assert list(cursor.feed(b'event: progress\nid: 1\ndata: {"position":1,"bookmark":"b"}\n\n'))
    client.forget_bookmark()
    assert client._run(cursor.open(client))["params"]["bookmark"] == "b"


def test_a_watch_gives_a_snapshot_and_then_what_follows(client, own):
    for start in 0, 600:
        client.write_if([], [update(f"{own}{start + n}").set(n=start + n) for n in range(600)])
    events = client.watch(snapshot=True, prefix=own)
    pages = [next(events), next(events)]
    assert [(page.first, page.more) for page in pages] == [(True, True), (False, False)]
    assert pages[0].entities | pages[1].entities == {f"{own}{n}": {"n": n} for n in range(1200)}
    prepared = client.prepare_write_if([], [remove(own + "1"), update("elsewhere").set(n=0)])
    at = client.settle(prepared).position
    expected = Entry(at, "east", prepared.id, [Change(own + "1", at, {}, removed=True)])
    resumed = client.watch(after=pages[1].position, entity=own + "1")
    for watch in events, resumed:
        assert next(event for event in watch if isinstance(event, Entry)) == expected
    with pytest.raises(Invalid):
        next(client.watch(share=(8, 8)))


def test_a_bookmark_covers_a_crowd_of_writes_and_can_be_handed_on(demo, own):
    keys = [f"{own}{n}" for n in range(300)]

    async def write():
        async with AsyncClient(demo.gateways("west"), timeout=60) as west:
            await asyncio.gather(*(west.write_regional(update(key).set(a=1)) for key in keys))
            return west.bookmark

    east = demo.client("east", timeout=2)
    with demo.fault("cut", "west"):
        bookmark = asyncio.run(write())
        assert bookmark.count(",") < 64
        assert east.get(keys[-1]) == {}
        east.join_bookmark(bookmark)
        with pytest.raises(meridian.Refused):
            east.get(keys[-1])
    assert east.with_timeout(90).read(keys).entities == {key: {"a": 1} for key in keys}
    assert "," not in east.bookmark
    east.join_bookmark("nonsense")
    with pytest.raises(Invalid):
        east.get(own)
    east.forget_bookmark()
    assert east.with_timeout(30).get(own) == {}


def test_threads_that_share_an_attempt_lose_and_repeat_no_write(demo, own):
    def body(attempt):
        for key in keys:
            attempt.write(update(key).add(n=1))
        together = threading.Barrier(4)
        list(pool.map(lambda at: (together.wait(), attempt.get(f"{own}x/{at}", "n")), range(4)))

    keys, usual = [f"{own}{at}" for at in range(500)], sys.getswitchinterval()
    with demo.client("east") as client, ThreadPoolExecutor(4) as pool:
        sys.setswitchinterval(1e-6)
        try:
            for _ in range(3):
                client.transact(body)
        finally:
            sys.setswitchinterval(usual)
        assert client.read(keys).entities == {key: {"n": 3} for key in keys}


@pytest.mark.parametrize("by", ["entity", "prefix"])
def test_a_watch_goes_by_the_value_of_a_key_that_is_an_enum(demo, own, by):
    key = enum.Enum("Keys", {"OWN": own}, type=str).OWN
    with demo.client("east") as client:
        position = client.write(update(key).set(n=1))
        events = client.watch(after=position - 1, **{by: key})
        assert isinstance(next(it for it in events if it.position >= position), Entry)


def test_a_read_takes_keys_that_other_threads_are_still_reading(demo, own):
    def later_keys(attempt):
        yield pool.submit(attempt.get, own, "next").result(timeout=20) or own

    with demo.client("east") as client, ThreadPoolExecutor(1) as pool:
        assert client.transact(lambda it: it.read(later_keys(it))).value.entities == {own: {}}
