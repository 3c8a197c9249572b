"""A Python call returns, raises `Unknown` or has no effect, and leaves no socket behind."""

# mypy: allow-untyped-defs

import asyncio
import cProfile
import gc
import itertools
import os
import pstats
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from multiprocessing.pool import ThreadPool

import httpx
import pytest
from meridian import AsyncClient, Client, Invalid, Unknown, all_of, update, when

from harness import PATIENCE, Cluster, Port
from servers import Proxy


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with Cluster.alone(tmp_path_factory.mktemp("node")) as node:
        yield node


def book(attempt, key):
    attempt.write(update(key).set(n=1))


async def book_as_coroutine(attempt, key):
    book(attempt, key)


def book_as_generator(attempt, key):
    yield book(attempt, key)


async def book_as_async_generator(attempt, key):
    yield book(attempt, key)


def book_as_map(attempt, key):
    return map(attempt.write, [update(key).set(n=1)])


def book_in_a_thread_pool(attempt, key):
    with ThreadPoolExecutor() as pool:
        return pool.submit(book, attempt, key)


def book_in_many_threads(attempt, key):
    return [book_in_a_thread_pool(attempt, key)]


def book_in_a_multiprocessing_pool(attempt, key):
    with ThreadPool(1) as pool:
        return pool.apply_async(book, (attempt, key))


@pytest.mark.parametrize(
    "lazy",
    [
        book_as_coroutine,
        book_as_generator,
        book_as_async_generator,
        book_as_map,
        book_in_a_thread_pool,
        book_in_many_threads,
        book_in_a_multiprocessing_pool,
    ],
)
def test_a_function_that_returns_its_work_undone_commits_nothing(node, own, lazy):
    def begin(attempt):
        attempt.write(update(own).set(begun=True))
        return lazy(attempt, own)

    async def begin_async(attempt):
        return begin(attempt)

    with node.client() as client:
        with pytest.raises(TypeError, match="has yet to run"):
            client.transact(begin)
        with pytest.raises(TypeError, match="has yet to run"):
            asyncio.run(AsyncClient(node.url()).transact(begin_async))
        assert client.read(own, latest=True)[own] == {}


FREE, TAKE = when("slot/1", "holder").is_absent(), update("slot/1").set(holder="truck/1")
WRONG_CALLS = {
    "write(list)": lambda it: it.write([TAKE]),
    "write(two)": lambda it: it.write(TAKE, TAKE),
    "write(None)": lambda it: it.write(None),
    "write(condition)": lambda it: it.write(FREE),
    "require(list)": lambda it: it.require([FREE]),
    "require(False)": lambda it: it.require(False),
    "require(when)": lambda it: it.require(when("slot/1", "holder")),
    "require(update)": lambda it: it.require(TAKE),
    "get(no attribute)": lambda it: it.get("slot/1", None),
    "get(attributes)": lambda it: it.get("slot/1", ["holder"]),
    "read(bytes)": lambda it: it.read(b"slot/1"),
    "read(number)": lambda it: it.read("slot/1", 1),
    "search(text)": lambda it: it.search("holder"),
}


@pytest.mark.parametrize("call", WRONG_CALLS)
def test_a_wrong_argument_fails_the_transaction_though_it_is_caught(node, own, call):
    def body(attempt):
        book(attempt, own)
        with suppress(TypeError):
            WRONG_CALLS[call](attempt)
            passed.append(call)

    async def async_body(attempt):
        book(attempt, own)
        with suppress(TypeError):
            if reading := WRONG_CALLS[call](attempt):
                await reading
            passed.append(call)

    passed = []
    with node.client() as client:
        with pytest.raises(TypeError):
            client.transact(body)
        with pytest.raises(TypeError):
            asyncio.run(AsyncClient(node.url(), timeout=PATIENCE).transact(async_body))
        assert (passed, client.read(own, latest=True)[own]) == ([], {})


@pytest.mark.parametrize(
    "build",
    [
        lambda _: update("a").set({None: 1}),  # type: ignore[dict-item]
        lambda _: update("a").copy("n", source="bn"),  # type: ignore[arg-type]
        lambda _: update({"from": {"entity": "a", "attribute": "next"}}),  # type: ignore[arg-type]
        lambda _: all_of(TAKE),  # type: ignore[arg-type]
        lambda client: client.prepare_write_if([TAKE], []),
        lambda client: client.prepare_write_if([], [FREE]),
    ],
)
def test_a_wrong_argument_builds_no_other_request(node, build):
    with pytest.raises(TypeError):
        build(node.client())


def test_one_address_is_one_other_region(node, own):
    with Port() as down:
        client = Client(f"127.0.0.1:{down.number}", other_regions=node.url(), timeout=PATIENCE)
        regions = [route.gateways for route in client._session._routes]
        assert regions[1:] == [[node.url()]]
        assert client.get(own) == {}


CALLS = {
    "write": lambda client, key: client.write(update(key).set(n=1)),
    "writes": lambda client, key: client.write_many([update(key).set(n=1)]),
    "transact": lambda client, key: client.write_if([], [update(key).add(n=1)]),
}


def finish(result):
    return asyncio.run(result) if asyncio.iscoroutine(result) else result


def assert_settles_once(client, node, key, unknown):
    assert finish(client.settle(unknown.prepared))
    [page] = node.client().history(key, latest=True)
    assert [change.set for change in page.items] == [{"n": 1}]


@pytest.mark.parametrize("kind", [Client, AsyncClient])
@pytest.mark.parametrize("call", CALLS)
def test_any_exception_after_a_send_is_unknown(node, own, monkeypatch, kind, call):
    build = httpx.Response.__init__

    def fail(response, *arguments, **options):
        build(response, *arguments, **options)
        if next(answers) == 1:
            raise RuntimeError("the HTTP library has a bug")

    # The first answer is the stamp.
    client, answers = kind(node.url(), timeout=PATIENCE), itertools.count()
    monkeypatch.setattr("meridian._session.Route.claim_listing", lambda _: False)
    monkeypatch.setattr(httpx.Response, "__init__", fail)
    with pytest.raises(Unknown, match="has a bug") as raised:
        finish(CALLS[call](client, own))
    assert_settles_once(client, node, own, raised.value)


@pytest.mark.parametrize("call", CALLS)
def test_an_answer_that_cannot_be_read_is_unknown(node, own, call):
    def garble(request, forward):
        answer = forward()
        is_first = request.path == f"/v1/{call}" and next(sends) == 0
        return (200, [], b'{"bookmark": ""}') if is_first else answer

    sends = itertools.count()
    with Proxy(node.url(), garble) as proxy, Client(proxy.address, timeout=PATIENCE) as client:
        with pytest.raises(Unknown) as raised:
            CALLS[call](client, own)
        assert_settles_once(client, node, own, raised.value)


def open_files():
    return len(os.listdir("/dev/fd"))


def test_one_async_client_serves_an_event_loop_for_each_job(node, own):
    def job(_):
        return asyncio.run(CALLS["transact"](client, own))

    client, before = AsyncClient(node.url(), timeout=PATIENCE), open_files()
    gc.disable()
    try:
        with ThreadPoolExecutor(4) as threads:
            assert all(threads.map(job, range(40)))
        assert open_files() <= before, "a loop left its connections to the collector"
    finally:
        gc.enable()
    assert node.client().read(own, latest=True)[own] == {"n": 40}


def test_a_call_that_is_cancelled_at_any_step_leaves_no_socket(node, own):
    async def cancel_after(client, steps):
        task = asyncio.create_task(client.get(own))
        for _ in range(steps):
            await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])

    async def count_sockets():
        async with AsyncClient(node.url(), timeout=PATIENCE) as client:
            before = open_files()
            for _, steps in itertools.product(range(10), range(50)):
                await cancel_after(client, steps)
            assert await client.get(own) == {}
            gc.collect()
            return open_files() - before

    assert asyncio.run(count_sockets()) <= 1


def test_a_call_is_no_more_work_beside_many_others(node, own):
    async def count_function_calls(callers):
        async def read_in_turn(client):
            for _ in range(256 // callers):
                await client.get(own)

        async with AsyncClient(node.url(), timeout=PATIENCE) as client:
            await asyncio.gather(*(read_in_turn(client) for _ in range(callers)))
            with cProfile.Profile() as profile:
                await asyncio.gather(*(read_in_turn(client) for _ in range(callers)))
        return pstats.Stats(profile).total_calls

    assert asyncio.run(count_function_calls(64)) < 1.5 * asyncio.run(count_function_calls(8))


@pytest.mark.parametrize("kind", [Client, AsyncClient])
def test_a_closed_client_sends_nothing(node, own, kind):
    client = kind(node.url())
    finish(client.close() if kind is Client else client.aclose())
    with pytest.raises(Invalid, match="closed"):
        finish(CALLS["transact"](client, own))
