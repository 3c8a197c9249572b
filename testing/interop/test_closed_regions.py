"""What every client must do while its region refuses as a whole."""

import time
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from typing import Any

import httpx
import pytest

from faulty_gateway import Call, Meddle
from harness import PATIENCE, Cluster, eventually
from test_scenarios import (
    BRIEFLY,
    Driver,
    Scene,
    Script,
    command,
    failure,
    forward,
    lose_call,
    only_after,
    scene,
)

__all__ = ["command", "scene"]

LEAST_SILENCE = 0.2
"""No client leaves a gateway, and sends its call again, after a shorter silence than this."""


def closed(retry_after_ms: int) -> Meddle:
    return lambda call: call.error("unavailable", retry_after_ms=retry_after_ms, region_wide=True)


def overtaken_by_a_cut(call: Call) -> bytes:
    return call.error("unknown", region_wide=True)


class Run:
    """One client's try at a scenario. On a crowded machine an answer may be so slow that the client
    rightly sends more. Only such a run may have other counts, and it is then made again."""

    def __init__(self) -> None:
        self.times: list[float] = []

    def timed(self, meddle: Meddle) -> Meddle:
        def take(call: Call) -> bytes | None:
            self.times.append(time.monotonic())
            return meddle(call)

        return take

    def begin(self, client: Driver) -> Driver:
        client.do("bookmark")
        self.times.append(time.monotonic())
        return client

    def has_counts(self, found: Any, expected: Any) -> bool:
        times = [*sorted(self.times), time.monotonic()]
        if max(later - earlier for earlier, later in pairwise(times)) < LEAST_SILENCE:
            assert found == expected
        return found == expected


def until_counts_are_exact(scenario: Callable[[Run], bool]) -> None:
    eventually("a client sends no more than it must", lambda: scenario(Run()))


class TwoGateways:
    """They share a script for one kind of call. `seen` has, for each such call, which of them
    got it and how many stamps had been fetched by then."""

    def __init__(self, scene: Scene, run: Run, kind: str, script: Script) -> None:
        self.script, self.stamps = script, Script()
        self.seen: list[tuple[int, int]] = []
        kinds: list[dict[str, Any]] = [{kind: run.timed(partial(self.take, it))} for it in range(2)]
        addresses = (scene.faulty(stamp=run.timed(self.stamps), **it) for it in kinds)
        self.client = run.begin(scene.client(",".join(addresses)))

    def take(self, gateway: int, call: Call) -> bytes | None:
        self.seen.append((gateway, len(self.stamps.calls)))
        return self.script(call)

    def sends(self) -> list[int]:
        return sorted(sum(gateway == it for gateway, _ in self.seen) for it in range(2))


def test_a_client_keeps_its_gateway_and_its_stamp(scene: Scene, own: str) -> None:
    def scenario(run: Run) -> bool:
        region = TwoGateways(scene, run, "write", Script(overtaken_by_a_cut, *[closed(150)] * 4))
        region.client.write(own, n=1)
        assert region.seen[:6] == region.seen[:1] * 6
        return run.has_counts((region.sends(), len(region.stamps.calls)), ([0, 6], 1))

    until_counts_are_exact(scenario)


def test_calls_that_would_be_refused_are_held_and_others_are_not(scene: Scene, own: str) -> None:
    """Any further transaction that was sent would be lost, and so end as unknown."""
    script = Script(closed(100_000), then=lose_call)
    client = scene.client(scene.faulty(transact=script))
    # A program's first call can be slow, and one that is sent at its deadline ends as unknown.
    client.get(own)
    add = partial(client.transact, ["add", own, "n", 1], timeout=BRIEFLY)
    assert [failure(add, script), failure(add), failure(add)] == ["refused"] * 3
    assert len(script.calls) == 1
    assert client.get(own) is None


def test_a_client_goes_to_another_region_once_it_can_and_comes_home(scene: Scene, own: str) -> None:
    home, link, abroad = Script(then=closed(300)), Script(then=lose_call), Script()
    reads_abroad = Script()
    far = scene.faulty("central-1", other=link, transact=abroad, read=reads_abroad)
    client = scene.client(scene.faulty(transact=home), far)
    add = partial(client.transact, ["add", own, "n", 1])
    assert failure(partial(add, timeout=2 * BRIEFLY), home) == "refused"
    assert client.get(own) is None
    assert (abroad.calls, reads_abroad.calls) == ([], [])

    link.then = forward
    add()
    assert abroad.calls

    def is_served_at_home() -> bool:
        before = len(abroad.calls)
        add()
        return len(abroad.calls) == before

    home.then = forward
    eventually("the client comes home", is_served_at_home)


def test_a_write_that_may_have_run_waits_for_its_region(scene: Scene, own: str) -> None:
    def scenario(run: Run) -> bool:
        home, abroad = Script(overtaken_by_a_cut, *[closed(50)] * 3), Script()
        far = scene.faulty("central-1", other=only_after(home), write=abroad)
        run.begin(scene.client(scene.faulty(write=run.timed(home)), far)).write(own, n=1)
        assert len(home.calls) >= 5 and not abroad.calls
        return run.has_counts(len(home.calls), 5)

    until_counts_are_exact(scenario)


def test_a_watch_keeps_its_gateway(scene: Scene, own: str) -> None:
    def scenario(run: Run) -> bool:
        region = TwoGateways(scene, run, "watch", Script(*[closed(150)] * 3))
        assert region.client.do("watch", prefix=own, after=first - 1, through=first) == [first]
        assert region.seen[:4] == region.seen[:1] * 4
        return run.has_counts(region.sends()[0], 0)

    first = scene.set(own, n=1)
    until_counts_are_exact(scenario)


@pytest.mark.parametrize("call", ["write", "transact"])
def test_a_cut_off_region_says_so_and_keeps_the_connection(
    demo: Cluster, own: str, call: str
) -> None:
    write = {"entity": own, "set": {"n": 1}}
    body = write if call == "write" else {"writes": [write]}

    def is_refused_by_region() -> bool:
        answer = httpx.post(f"{demo.url('west-1')}/v1/{call}", json=body, timeout=PATIENCE)
        is_refused = answer.status_code == 503 and answer.json()["error"].get("region_wide", False)
        assert not is_refused or answer.headers.get("connection") != "close"
        return is_refused

    with demo.fault("cut", "west"):
        eventually("west refuses as a whole", is_refused_by_region)
