"""Searches inside transactions, through every client and over gRPC."""

import subprocess
from contextlib import ExitStack
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import Any

import grpc
import pytest
from meridian import Attempt, Invalid, update

from harness import BINARY, PATIENCE, Cluster, settled
from test_scenarios import LANGUAGES, Failed, Scene, driver_command
from test_standard_tools import call, connect


def test_thirty_callers_in_three_regions_never_pass_a_limit(trucks: Cluster, own: str) -> None:
    def caller(number: int) -> list[int]:
        """How many were aboard at each run of its function."""
        seen = []

        def board(attempt: Attempt) -> bool:
            seen.append(len(attempt.search({"truck": own})))
            if seen[-1] < 40:
                attempt.write(update(f"{own}{number}/{len(seen)}").set(truck=own))
            return seen[-1] < 40

        region = ["east", "central", "west"][number % 3]
        with trucks.client(region, timeout=2 * PATIENCE, attempts=100) as client:
            while client.transact(board).value:
                pass
        return seen

    with ThreadPool(30) as pool:
        assert {max(seen) for seen in pool.map(caller, range(30))} == {40}
    with trucks.client("east") as client:
        assert len(next(client.search({"truck": own}, latest=True)).items) == 40


@pytest.mark.parametrize("language", LANGUAGES)
def test_an_attempts_search(trucks: Cluster, language: str, own: str, tmp_path: Path) -> None:
    a, b, c, d = (own + name for name in "abcd")
    search = ["search", "truck", own]
    with ExitStack() as stack:
        scene = Scene(driver_command(language, tmp_path), trucks, stack)
        transact = scene.client().transact

        entered = transact(search, ["meanwhile", a, "truck", own], ["set", b, "truck", own], search)
        assert entered == {"runs": 2, "seen": [a, f"{a} {b}"]}
        unchanged = transact(search, ["meanwhile", a, "truck", own], ["set", a, "next", d])
        assert unchanged == {"runs": 1, "seen": [f"{a} {b}"]}
        left = transact(["get", a, "next"], search, ["meanwhile", b, "truck", a], ["remove", c])
        assert left == {"runs": 2, "seen": [d, a]}

        writes = ["copy", c, "truck", a, "truck"], ["set_from", a, "next", "truck", own]
        assert transact(*writes, ["remove", a], search)["seen"] == [f"{c} {d}"]
        assert transact(search) == {"runs": 1, "seen": [f"{c} {d}"]}
        only_read = transact(search, ["meanwhile", d, "truck", a])
        assert only_read == {"runs": 2, "seen": [c]}

        numbers = ["add", a, "truck", 1], ["set", b, "truck", True], ["search", "truck", 1.0]
        assert transact(*numbers, ["remove", a])["seen"] == [a]

        for attribute, pipelined in ("status", False), ("slot", False), ("truck", True):
            with pytest.raises(Failed, match="invalid"):
                transact(["search", attribute, own], pipelined=pipelined)


def test_any_other_search_is_refused_with_the_reason(trucks: Cluster, own: str) -> None:
    reasons = [
        ({"status": "held"}, "", "not transactional"),
        ({"slot": "slot/1"}, "", "index add slot"),
        ({"truck": 1, "slot": 2}, "", "one value of one attribute"),
        ({"truck": {"any_of": [1, 2]}}, "", "one value of one attribute"),
        ({"truck": 1}, "fish", "one value of one attribute"),
        ({"truck": own}, "", "at most 1000 hits"),
    ]
    with trucks.client("east") as client:
        for numbers in range(1_000), [1_000]:
            loads = [update(f"{own}{number}").set(truck=own) for number in numbers]
            settled(client, lambda loads=loads: client.write_if([], loads))
        for *question, reason in reasons:
            with pytest.raises(Invalid, match=reason):
                client.transact(lambda attempt, question=question: attempt.search(*question))


def test_a_search_is_a_kind_of_read_over_grpc(trucks: Cluster, own: str) -> None:
    truck = {"string": own}
    with connect(trucks, "west-1") as channel:

        def look() -> dict[str, Any]:
            equals = [{"name": "truck", "value": truck}]
            found = call(channel, "Search", equals=equals, for_transaction=True)
            search = {"attribute": "truck", "equals": truck, "hits": found.entities}
            return {"position": found.position, "search": search}

        def board(container: str, read: dict[str, Any]) -> Any:
            write = {"entity": own + container, "edits": [{"attribute": "truck", "set": truck}]}
            return call(channel, "Transact", reads=[read], writes=[write], timeout_ms=60_000)

        empty = look()
        assert board("a", empty).HasField("committed")
        assert [it.entity for it in board("b", empty).rejected.conflicts] == [own + "a"]
        assert board("b", look()).HasField("committed")
        for mistake in {"entity": own}, {"search": empty["search"] | {"attribute": "status"}}:
            with pytest.raises(grpc.RpcError) as refused:
                board("c", empty | mistake)
            assert refused.value.code() == grpc.StatusCode.INVALID_ARGUMENT


def test_a_search_is_a_flag_on_the_command_line(trucks: Cluster, own: str) -> None:
    def board(container: str, *flags: str) -> tuple[int, str]:
        command = [str(BINARY), "transact", *flags, "--set", f"{own}{container}.truck={own}"]
        command += ["--timeout-ms=60000", f"--cluster={trucks.file}"]
        done = subprocess.run(command, capture_output=True, text=True)
        return done.returncode, done.stdout + done.stderr

    def search(truck: str) -> str:
        with trucks.client("east", timeout=PATIENCE) as client:
            found = next(client.search({"truck": truck}, latest=True))
        return f"--search=truck={truck}@{found.position}"

    empty = search(own)
    assert board("a", empty)[0] == 0
    status, printed = board("b", empty)
    assert status == 3 and f"{own}a" in printed, printed
    before = search(own), f"--hit={own}a", search(own + "other")
    assert board("a", *before)[0] == 0
    assert board("b", *before)[0] == 0, "to write a hit's value again is no conflict"
    assert board("c", *before)[0] == 3
    assert board("c", f"--hit={own}a", empty)[0] == 2
