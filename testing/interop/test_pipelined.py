"""A function that has seen a pending value ends only once that value is known to be true."""

import asyncio
import json
from collections.abc import Callable
from typing import Any

import pytest
from meridian import (
    AsyncAttempt,
    AsyncClient,
    Attempt,
    Client,
    Declined,
    DeclinedError,
    Expired,
    Invalid,
    Unknown,
    update,
    when,
)

from harness import Cluster
from servers import Proxy


def run_after(
    demo: Cluster, key: str, left: float, end: Callable[[Attempt, Any], Any], is_lost: bool = False
) -> str:
    """`n` is 1, and the first run is told that 2 is pending. Its predecessor then leaves `left`.

    Gives what each run saw, and the result. If the verdict `is_lost`, that is how it is settled.
    """

    def meddle(request: Any, forward: Callable[[], Any]) -> Any:
        status, headers, body = forward()
        if request.path == "/v1/transact" and "outcome" in json.loads(body) and losses:
            return losses.pop(0)
        if request.path != "/v1/read" or status != 200 or seen:
            return status, headers, body
        assert json.loads(request.body)["pipelined"]
        pending = [{"entity": key, "attribute": name, "value": 2} for name in ("n", "unread")]
        return status, [], json.dumps(json.loads(body) | {"pending": pending}).encode()

    def function(attempt: Attempt) -> Any:
        seen.append(attempt.get(key, "n"))
        if len(seen) == 1:
            rival.write(update(key).set(n=left))
        return end(attempt, seen[-1])

    rival = demo.client("west")
    seen: list[Any] = []
    denial = json.dumps({"error": {"code": "forbidden", "message": ""}}).encode()
    losses: list[Any] = [None, (403, [], denial)] if is_lost else []
    with Proxy(demo.url("east-1"), meddle) as proxy:
        client = Client(proxy.address, timeout=30)
        client.write(update(key).set(n=1))
        try:
            result = client.transact(function, pipelined=True).value
        except Unknown as unknown:
            outcome = client.settle(unknown.prepared)
            result = outcome.condition if isinstance(outcome, Declined) else type(outcome)
    return f"{seen} {result}"


@pytest.mark.parametrize("writes", [False, True])
def test_a_run_stands_only_if_its_pending_value_came_true(
    demo: Cluster, own: str, writes: bool
) -> None:
    def end(attempt: Attempt, n: Any) -> Any:
        if writes:
            attempt.write(update(own).set(copy=n))
        return n

    assert run_after(demo, own, 2, end) == "[2] 2"
    assert run_after(demo, own, 1, end) == "[2, 1] 1"
    assert run_after(demo, own, 2.0, end) == "[2, 2.0] 2.0"


@pytest.mark.parametrize("left", [1, 2])
def test_no_exception_rests_on_a_pending_value(demo: Cluster, own: str, left: int) -> None:
    def end(attempt: Attempt, n: Any) -> None:
        attempt.write(update(own).set(copy=n))
        raise LookupError(f"saw {n}")

    with pytest.raises(LookupError, match=f"saw {left}"):
        run_after(demo, own, left, end)
    assert demo.client("east").read(own, latest=True)[own] == {"n": left}


def test_a_transaction_is_invalid_only_if_the_value_that_made_it_so_came_true(
    demo: Cluster, own: str
) -> None:
    def end(attempt: Attempt, n: Any) -> None:
        attempt.write(update("" if n == 2 else own).set(copy=n))

    assert run_after(demo, own, 1, end) == "[2, 1] None"
    with pytest.raises(Invalid):
        run_after(demo, own, 2, end)


def test_a_false_condition_has_its_own_index_beside_a_pending_value(
    demo: Cluster, own: str
) -> None:
    with pytest.raises(DeclinedError) as declined:
        run_after(demo, own, 2, lambda attempt, _: attempt.require(when(own, "n").equals(7)))
    assert declined.value.outcome.condition == 0


def test_a_run_that_is_settled_later_is_declined_only_for_its_own_conditions(
    demo: Cluster, own: str
) -> None:
    def end(attempt: Attempt, _: Any) -> None:
        attempt.require(when(own, "n").is_present())
        attempt.require(when(own, "n").equals(1))

    assert run_after(demo, own, 1, end, is_lost=True) == f"[2] {Expired}"
    assert run_after(demo, own, 2, end, is_lost=True) == "[2] 1"


def test_pipelined_increments_from_every_region_are_each_counted_once(
    demo: Cluster, own: str
) -> None:
    async def increment(attempt: AsyncAttempt) -> int:
        n = int(await attempt.get(own, "n") or 0) + 1
        attempt.write(update(own).set(n=n))
        return n

    async def count(region: str) -> list[int]:
        async with AsyncClient(demo.gateways(region), timeout=60, attempts=1000) as client:
            return [(await client.transact(increment, pipelined=True)).value for _ in range(8)]

    async def race() -> list[list[int]]:
        return await asyncio.gather(*map(count, ["east", "central", "west"] * 4))

    assert sorted(n for counted in asyncio.run(race()) for n in counted) == [*range(1, 97)]
