"""What every client must do, while calls and answers are lost, repeated, delayed and refused."""

import itertools
import json
import os
import random
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import Any

import pytest
from meridian import RequestId, update

from faulty_gateway import DIRECT, ERRORS, Call, CutShort, FaultyGateway, Meddle
from harness import BINARY, PATIENCE, Cluster, Port, eventually, settled
from java_build import java_command
from tools import go

DRIVERS = Path(__file__).parent / "drivers"
LANGUAGES = ["go", "java", "python", "rust"]
BRIEFLY = 1.5
"""The timeout of a call that cannot succeed."""


class Failed(Exception):
    """With the code of a driver's error."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code)
        self.message = message


class Driver:
    """A client, in a process of its own. `drivers/README.md` lists what it can do."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process = process

    def do(self, what: str, timeout: float = PATIENCE, **fields: Any) -> Any:
        order = json.dumps({"do": what, "timeout": timeout, **fields})
        print(order, file=self.process.stdin, flush=True)
        assert self.process.stdout
        answer = json.loads(self.process.stdout.readline())
        if "error" in answer:
            raise Failed(answer["error"], answer.get("message", ""))
        return answer["ok"]

    def write(self, entity: str, timeout: float = PATIENCE, **values: Any) -> int:
        return self.do("write", timeout, entity=entity, set=values)

    def get(self, entity: str, attribute: str = "n") -> Any:
        return self.do("get", entity=entity, attribute=attribute)

    def transact(self, *steps: list, timeout: float = PATIENCE, pipelined: bool = False) -> Any:
        done = self.do("transact", timeout, steps=steps, pipelined=pipelined)
        return {"runs": done["runs"], "seen": done["seen"]}


def start_driver(command: list, stack: ExitStack, *regions: str, **env: str) -> Driver:
    pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    process = subprocess.Popen([*command, *regions], env=os.environ | env, **pipes)
    stack.enter_context(process)
    stack.callback(process.kill)
    return Driver(process)


class Scene:
    """Starts clients of one language, and proxies, which all end with the test."""

    def __init__(self, command: list, demo: Cluster, stack: ExitStack) -> None:
        self.command, self.demo, self.stack = command, demo, stack
        self.bystander = stack.enter_context(demo.client("east"))

    def client(self, *regions: str) -> Driver:
        return start_driver(self.command, self.stack, *(regions or [self.direct("east-1")]))

    def direct(self, node: str) -> str:
        return self.demo.nodes[node]["api"]

    def faulty(self, node: str = "east-1", **kinds: Meddle) -> str:
        return self.stack.enter_context(FaultyGateway(self.direct(node), **kinds)).address

    def set(self, entity: str, **values: Any) -> int:
        return settled(self.bystander, lambda: self.bystander.write(update(entity).set(values)))

    def history(self, entity: str) -> dict[int, Any]:
        """What each position left in `n`."""
        pages = self.bystander.history(entity, latest=True)
        return {change.position: change.set["n"] for page in pages for change in page.items}


def driver_command(language: str, folder: Path, binary: Path = BINARY) -> list:
    if language == "python":
        return [sys.executable, DRIVERS / "python.py"]
    if language == "java":
        return java_command("meridian.drivers.ScenarioDriver")
    if language == "rust":
        return [binary.parent / "examples/scenario_driver"]
    program = folder / "driver"
    subprocess.run(
        [go(), "build", "-C", DRIVERS / "go", "-buildvcs=false", "-o", program], check=True
    )
    return [program]


@pytest.fixture(scope="module", params=LANGUAGES)
def command(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> list:
    return driver_command(request.param, tmp_path_factory.mktemp("driver"))


@pytest.fixture
def scene(command: list, demo: Cluster) -> Iterator[Scene]:
    with ExitStack() as stack:
        yield Scene(command, demo, stack)


def forward(call: Call) -> bytes:
    return call.forward()


def lose_call(_: Call) -> None:
    pass


def lose_answer(call: Call) -> None:
    call.forward()


def cut_answer(call: Call) -> bytes:
    return CutShort(call.forward()[:-9])


def doubt(call: Call) -> bytes:
    return call.forward() and call.error("unknown")


def repeat(call: Call) -> bytes:
    return call.forward() and call.forward()


def refuse(call: Call) -> bytes:
    return call.error("unavailable")


class Script:
    """Meddles with the first calls in turn, and with all the rest by `then`."""

    def __init__(self, *first: Meddle, then: Meddle = forward) -> None:
        self.first, self.then = iter(first), then
        self.calls: list[Call] = []

    def __call__(self, call: Call) -> bytes | None:
        self.calls.append(call)
        return next(self.first, self.then)(call)


def only_after(script: Script) -> Meddle:
    """For another region, to which a client could otherwise go first, if its own were slow."""
    return lambda call: call.forward() if script.calls else None


def failure(call: Callable[[], Any], script: Script | None = None) -> str:
    """A call's error. With a script, it is made again if it was refused before it got that far."""
    for _ in range(int(PATIENCE / BRIEFLY)):
        with pytest.raises(Failed) as failed:
            call()
        if not script or script.calls or str(failed.value) != "refused":
            return str(failed.value)
    raise AssertionError("no call reached the proxy")


def test_every_kind_of_value_comes_back_as_it_went(scene: Scene, own: str) -> None:
    values = [1, 1.0, -0.0, 1e300, 2**63 - 1, -(2**63), True, "", "Å\u2028<\0>", {"base64": "AP8="}]
    client = scene.client()
    named: dict[str, Any] = {f"a{at}": it for at, it in enumerate(values)}
    client.write(own, **named)
    assert repr([client.get(own, name) for name in named]) == repr(values)


@pytest.mark.parametrize("fault", [lose_call, lose_answer, cut_answer, doubt, repeat, refuse])
def test_a_resent_call_takes_effect_once(scene: Scene, own: str, fault: Meddle) -> None:
    scripts: dict[str, Any] = {kind: Script(fault) for kind in ("write", "writes", "transact")}
    client = scene.client(scene.faulty(**scripts))
    first = client.write(own, n=1)
    sets = [{"n": 2}, {"holder": "only a transaction may"}, {"n": 3}]
    second, invalid, third = client.do(
        "write_many", writes=[{"entity": own, "set": it} for it in sets]
    )
    assert client.transact(["add", own, "n", 1])["runs"] == 1
    history = scene.history(own)
    assert [*history.values()] == [1, 2, 3, 4]
    assert ([*history][:3], invalid) == ([first, second, third], None)
    assert all(script.calls for script in scripts.values())


@pytest.mark.parametrize("later", ["unavailable", "invalid"])
def test_a_write_in_doubt_stays_unknown_and_in_its_region(
    scene: Scene, own: str, later: str
) -> None:
    east = Script(lose_answer, then=lambda call: call.error(later))
    client = scene.client(scene.faulty(write=east), scene.faulty("west-1", other=only_after(east)))
    assert failure(lambda: client.write(own, BRIEFLY, n=1), east) == "unknown"
    east.then = forward
    assert {client.do("settle"): 1} == scene.history(own)


def test_a_copy_that_arrives_after_later_writes_has_no_effect(scene: Scene, own: str) -> None:
    script = Script(lose_call)
    client = scene.client(scene.faulty(write=script))
    written = {client.write(own, n=n): n for n in (1, 2)}
    script.calls[0].forward()
    assert scene.history(own) == written


def test_a_transaction_in_doubt_is_settled_in_another_region(scene: Scene, own: str) -> None:
    east = Script(then=lose_answer)
    central = scene.faulty("central-1", other=only_after(east))
    client = scene.client(scene.faulty(transact=east), central)
    client.transact(["add", own, "n", 1])
    assert [*scene.history(own).values()] == [1]


def test_refusals_alone_leave_no_doubt(scene: Scene, own: str) -> None:
    """A refusal that comes too late to hear rightly leaves doubt, so another write is tried."""
    script = Script(refuse, then=lambda call: call.error("overloaded", retry_after_ms=200_000))
    client = scene.client(scene.faulty(write=script))

    def is_refused() -> bool:
        script.first, script.calls = iter([refuse]), []
        return (failure(lambda: client.write(own, n=1)), len(script.calls)) == ("refused", 2)

    eventually("a write ends as refused", is_refused)
    assert scene.history(own) == {}


def send_one(client: Driver, kind: str, key: str) -> Any:
    orders: dict[str, Callable[[], Any]] = {
        "write": lambda: client.write(key, n=1),
        "writes": lambda: client.do("write_many", writes=[{"entity": key, "set": {"n": 1}}]),
        "transact": lambda: client.transact(["add", key, "n", 1]),
    }
    return orders[kind]()


# No HTTP proxy sees the calls of the Rust client, which are inside its session.
@pytest.mark.parametrize("command", ["go", "java", "python"], indirect=True)
@pytest.mark.parametrize("kind", ["write", "writes"])
def test_a_write_that_a_proxy_repeats_abroad_runs_once(scene: Scene, own: str, kind: str) -> None:
    """Only after the repeat does the proxy lead to the west, and only for one more write."""

    def choose(call: Call) -> bytes:
        is_first = call.kind == kind and not sends
        if is_first:
            call.forward()
            proxy.upstream = scene.direct("west-1")
        answer = call.forward()
        if call.kind == kind:
            sends.append(call)
            proxy.upstream = scene.direct("west-1" if is_first else "east-1")
        return answer

    sends: list[Call] = []
    proxy = scene.stack.enter_context(FaultyGateway(scene.direct("east-1"), choose))
    send_one(scene.client(proxy.address), kind, own)
    assert [*scene.history(own).values()] == [1]


@pytest.mark.parametrize("command", ["go", "java", "python"], indirect=True)
@pytest.mark.parametrize("kind", ["write", "writes", "transact"])
@pytest.mark.parametrize("refusal", ["overloaded", "too_old"])
def test_a_refusal_that_a_proxy_passes_on_leaves_doubt(
    scene: Scene, own: str, kind: str, refusal: str
) -> None:
    def run_and_refuse_the_repeat(call: Call) -> bytes:
        call.forward()
        fields = {"look_after": 0} if refusal == "too_old" else {"retry_after_ms": 200_000}
        return call.error(refusal, **fields).replace(DIRECT, b"")

    scripts: dict[str, Any] = {kind: Script(then=run_and_refuse_the_repeat)}
    client = scene.client(scene.faulty(**scripts))
    assert failure(lambda: send_one(client, kind, own)) == "unknown"
    assert [*scene.history(own).values()] == [1]


@pytest.mark.parametrize("command", ["go", "java", "python"], indirect=True)
@pytest.mark.parametrize(("error", "told"), [("invalid",) * 2, ("unauthenticated", "unknown")])
def test_a_commit_whose_repeat_fails_is_not_run_again(
    scene: Scene, own: str, error: str, told: str
) -> None:
    script = Script(lambda call: call.forward() and call.error(error).replace(DIRECT, b""))
    client = scene.client(scene.faulty(transact=script))
    assert failure(lambda: client.transact(["increment", own, "n"])) == told
    assert [*scene.history(own).values()] == [1]


@pytest.mark.parametrize("fault", [lose_answer, doubt])
def test_an_invalid_request_is_settled_as_invalid(scene: Scene, own: str, fault: Meddle) -> None:
    def client(kind: str) -> Driver:
        scripts: dict[str, Any] = {kind: Script(fault)}
        return scene.client(scene.faulty(**scripts))

    write = {"entity": own, "set": {"holder": "only a transaction may"}}
    too_many = [{"entity": own, "set": {"n": 1}}] * 1_001
    assert failure(lambda: client("write").write(own, holder="a")) == "invalid"
    assert client("writes").do("write_many", writes=[write, write]) == [None, None]
    assert failure(lambda: client("writes").do("write_many", writes=too_many)) == "invalid"
    assert failure(lambda: client("transact").transact(["set", "", "n", 1])) == "invalid"


def huge_copies(scene: Scene, own: str) -> list[list]:
    """Steps that need over 2 MiB of stored values."""
    for name in "abc":
        scene.set(f"{own}huge", **{name: "x" * 900_000})
    return [["copy", own, name, f"{own}huge", name] for name in "abc"]


def test_so_is_one_that_is_too_large(scene: Scene, own: str) -> None:
    client = scene.client(scene.faulty(write=Script(lose_answer), transact=Script(lose_answer)))
    assert failure(lambda: client.write(own, note="x" * (9 << 20))) == "invalid"
    assert failure(lambda: client.transact(*huge_copies(scene, own))) == "invalid"


def test_a_forbidden_resend_ends_no_doubt(scene: Scene, own: str) -> None:
    """The client has no token, and a proxy may have given the first send a stronger one."""
    script = Script(lose_answer, then=lambda call: call.error("forbidden", in_every_send=True))
    client = scene.client(scene.faulty(transact=script))
    assert failure(lambda: client.transact(["increment", own, "n"])) == "unknown"


def test_a_stale_stamp_is_replaced(scene: Scene, own: str) -> None:
    script = Script(lambda call: call.error("too_old", look_after=0))
    assert {scene.client(scene.faulty(write=script)).write(own, n=1): 1} == scene.history(own)


@pytest.mark.parametrize("fault", [lose_call, lose_answer])
def test_the_stream_settles_an_id_that_was_forgotten(scene: Scene, own: str, fault: Meddle) -> None:
    before = scene.set(own, n=0)
    script = Script(fault, then=lambda call: call.error("too_old", look_after=before))
    client = scene.client(scene.faulty(write=script))
    assert failure(lambda: client.write(own, n=1)) == "unknown"
    assert failure(lambda: client.do("settle")) == "too_old"
    expected = [None]
    if fault is lose_answer:
        expected = eventually("the first send has run", lambda: [*scene.history(own)][1:])
    assert client.do("find_in_stream") == expected


def upload(client: Driver, kind: str, key: str, id: str, timeout: float = PATIENCE) -> Any:
    """Leaves 1 in `n`, and gives each write's position."""
    write = {"entity": key, "set": {"n": 1}}
    if kind == "writes":
        return client.do("write_many", timeout, writes=[write, write], id=id)
    if kind == "write":
        return [client.do("write", timeout, id=id, **write)]
    return [client.do("add", timeout, entity=key, attribute="n", id=id)]


@pytest.mark.parametrize("kind", ["write", "writes", "transact"])
@pytest.mark.parametrize("fault", [lose_call, lose_answer])
def test_an_uploader_that_crashes_resends_from_another_process_and_region(
    scene: Scene, own: str, kind: str, fault: Meddle
) -> None:
    scripts: dict[str, Any] = {kind: Script(then=fault)}
    crashed = scene.client(scene.faulty(**scripts))
    id = crashed.do("new_id", name=f"{own}scanner", sequence=42)
    while not scripts[kind].calls:
        assert failure(lambda: upload(crashed, kind, own, id, BRIEFLY)) == "unknown"
    crashed.process.kill()

    successor = scene.client(scene.direct("west-1"), scene.direct("east-2"))
    positions = upload(successor, kind, own, id)
    assert upload(scene.client(), kind, own, str(RequestId.parse(id))) == positions
    scripts[kind].calls[0].forward()
    assert scene.history(own) == dict.fromkeys(positions, 1)
    assert len(set(positions)) == (2 if kind == "writes" else 1)


def test_a_saved_ids_write_does_not_wait_in_a_silent_region_that_is_not_its_own(
    scene: Scene, own: str
) -> None:
    id = str(scene.bystander.new_id(f"{own}scanner", 1))
    client = scene.client(scene.faulty("west-1", write=lose_call), scene.direct("east-1"))
    assert upload(client, "write", own, id) == [*scene.history(own)]


@pytest.mark.parametrize("kind", ["write", "transact"])
@pytest.mark.parametrize("has_run", [False, True])
def test_a_saved_id_is_in_doubt_until_its_outcome_is_known(
    scene: Scene, own: str, kind: str, has_run: bool
) -> None:
    """Neither a refusal nor a forgotten id says what an earlier process did."""
    before, id = scene.set(f"{own}before", n=0), str(scene.bystander.new_id(f"{own}scanner", 7))
    positions = upload(scene.client(), kind, own, id) if has_run else [None]
    scripts: dict[str, Any] = {kind: Script(then=refuse)}
    client = scene.client(scene.faulty(**scripts))
    assert failure(lambda: upload(client, kind, own, id, BRIEFLY)) == "unknown"
    # A client that gave it a newer stamp would send it again, and the gateway would answer that.
    # It has its own proxy, since a send that the first client gave up may still reach the other.
    scripts = {kind: Script(lambda call: call.error("too_old", look_after=before))}
    client = scene.client(scene.faulty(**scripts))
    assert failure(lambda: upload(client, kind, own, id)) == "too_old"
    assert client.do("find_in_stream") == positions


@pytest.mark.parametrize("text", ["", "[]", '{"client": "scanner", "sequence": 1}'])
def test_a_malformed_saved_id_is_invalid(scene: Scene, own: str, text: str) -> None:
    assert failure(lambda: upload(scene.client(), "transact", own, text)) == "invalid"


def test_calls_leave_gateways_that_are_down_or_silent(scene: Scene, own: str) -> None:
    def stay_silent(_: Call) -> None:
        ended.wait()

    ended, down = threading.Event(), scene.stack.enter_context(Port())
    scene.stack.callback(ended.set)
    silent = scene.faulty(other=stay_silent)
    client = scene.client(f"127.0.0.1:{down.number},{silent}", scene.direct("west-1"))
    assert {client.write(own, n=1): client.get(own)} == scene.history(own)


def test_a_bookmark_is_honoured_by_leaving_a_region_that_is_cut_off(scene: Scene, own: str) -> None:
    central = scene.direct("central-1")
    writer, reader = scene.client(central), scene.client(scene.direct("west-1"), central)
    with scene.demo.fault("cut", "west"):
        writer.write(own, n=1)
        reader.do("join", bookmark=writer.do("bookmark"))
        assert reader.get(own) == 1


@pytest.mark.parametrize("nodes", [["west-1"], ["west-1", "east-1"], ["east-1"]], ids="+".join)
def test_a_call_that_its_bookmark_holds_up_in_a_cut_says_so(
    scene: Scene, own: str, nodes: list[str]
) -> None:
    def blames_bookmark(call: Callable[[], Any]) -> bool:
        with pytest.raises(Failed, match="refused") as failed:
            call()
        return "bookmark covers regional writes" in failed.value.message

    client = scene.client(*map(scene.direct, nodes))
    west = scene.stack.enter_context(scene.demo.client("west"))
    read = partial(client.do, "get", BRIEFLY, entity=f"{own}untouched", attribute="n")
    transact = partial(client.transact, ["increment", f"{own}untouched", "n"], timeout=BRIEFLY)
    with scene.demo.fault("cut", "west"):
        settled(west, lambda: west.write_regional(update(own).set(n=1)))
        client.do("join", bookmark=west.bookmark)
        for call in read, transact:
            eventually("the refusal names the bookmark", partial(blames_bookmark, call))


def test_a_refusal_is_reported_though_later_sends_are_lost(scene: Scene, own: str) -> None:
    script = Script(then=lose_call)
    client = scene.client(scene.faulty(read=script))

    def reports_refusal() -> bool:
        script.first, script.calls = iter([lambda call: call.error("overloaded")]), []
        with pytest.raises(Failed) as failed:
            client.do("get", BRIEFLY, entity=own, attribute="n")
        return len(script.calls) > 1 and "overloaded" in failed.value.message

    eventually("a read ends with the refusal that it got", reports_refusal)


def test_a_watch_that_keeps_breaking_neither_skips_nor_repeats(scene: Scene, own: str) -> None:
    faults = itertools.cycle([cut_answer, forward, lose_answer, refuse, forward])
    regions = [
        scene.faulty(it, watch=lambda call: next(faults)(call)) for it in ("east-1", "west-1")
    ]
    start = scene.set(own, n=0)
    updates = [update(f"{own}{n}").set(filler="x" * 2_000) for n in range(30)]
    written = sorted(settled(scene.bystander, lambda: scene.bystander.write_many(updates)))
    client = scene.client(*regions)
    assert client.do("watch", prefix=own, after=start, through=written[-1]) == written


@pytest.mark.parametrize("obstacle", ["unavailable", "too_old", "invalid"])
def test_a_snapshot_goes_on_where_its_stream_broke(scene: Scene, own: str, obstacle: str) -> None:
    """Each stream ends after one event. A snapshot that cannot be resumed starts over."""

    def overtake(call: Call) -> bytes:
        scene.set(f"{own}later", n=1)
        return call.forward()

    for name in "abcdef":
        scene.set(f"{own}a", **{name: "x" * 400_000})
    scene.set(f"{own}b", n=1)
    later = [overtake] if obstacle == "unavailable" else []
    script = Script(forward, lambda call: call.error(obstacle), *later)
    client = scene.client(scene.faulty(watch=script, scan=Script(forward, lose_answer, overtake)))
    client.do("join", bookmark=scene.bystander.bookmark)
    sizes = client.do("snapshot", prefix=own)
    assert len(sizes) > 1 and sum(sizes) == 7


# A snapshot of the Rust client never starts again.
@pytest.mark.parametrize("command", ["go", "java", "python"], indirect=True)
@pytest.mark.parametrize("obstacle", ["too_old", "invalid"])
def test_a_snapshot_that_starts_again_keeps_its_bookmark(
    scene: Scene, own: str, obstacle: str
) -> None:
    """Only that tells a restored cluster from the one that gave the earlier pages."""
    for name in "abcdef":
        scene.set(f"{own}a", **{name: "x" * 400_000})
    script = Script(forward, lambda call: call.error(obstacle))
    client = scene.client(scene.faulty(watch=script))
    client.do("join", bookmark=scene.bystander.bookmark)
    assert sum(client.do("snapshot", prefix=own, forget=True)) == 6
    assert script.calls[2].bookmark == script.calls[1].bookmark != ""


def test_a_watch_opens_behind_a_proxy_after_many_calls_at_once(scene: Scene, own: str) -> None:
    """Each of those leaves a bookmark of its own, as each of these joins does."""
    client, writer, start = scene.client(scene.faulty()), scene.bystander, scene.set(own, n=0)
    written = scene.set(f"{own}watched", n=1)
    for n in range(150):
        settled(writer, partial(writer.write_regional, update(own).set(n=n)))
        client.do("join", bookmark=writer.bookmark)
    assert client.do("watch", prefix=f"{own}watched", after=start, through=written) == [written]


def test_a_transaction_reads_what_its_own_writes_will_leave(scene: Scene, own: str) -> None:
    client, (a, b, c) = scene.client(), (own + it for it in "abc")
    client.write(a, n=1, next=b)
    client.write(c, n=7, old=True)
    writes: list[list[Any]] = [
        ["set_from", a, "next", "first", 1],
        ["add", a, "n", 2],
        ["add", a, "n", 0.5],
        ["copy", b, "n", a, "n"],
        ["copy", b, "kept", c, "n"],
        ["remove", c],
        ["add", c, "n", 1],
        ["set", a, "next", c],
        ["set_from", a, "next", "second", 2],
    ]
    fields = [(b, "first"), (a, "n"), (b, "n"), (b, "kept"), (c, "n"), (c, "old"), (c, "second")]
    seen = client.transact(*writes, *(["get", *it] for it in fields))["seen"]
    assert seen == [client.get(*it) for it in fields] == [1, 3.5, 3.5, 7, 1, None, 2]


def test_a_transaction_that_fails_writes_nothing(scene: Scene, own: str) -> None:
    client, add = scene.client(), ["add", own, "n", 1]
    written = client.write(own, n=1, name="text", most=2**63 - 1)
    assert failure(lambda: client.transact(add, ["require_at_most", own, "n", 1])) == "declined"
    assert failure(lambda: client.transact(add, ["expect", own, "n", 1])) == "aborted"
    for name in "name", "most":
        steps = add, ["add", own, name, 1], ["get", own, name]
        assert failure(partial(client.transact, *steps)) == "declined"
    assert scene.history(own) == {written: 1}
    client.transact(["require_at_most", own, "n", 1], add)


@pytest.mark.parametrize("error", ["overloaded", "invalid"])
def test_a_function_that_passes_over_a_failed_read_commits_nothing(
    scene: Scene, own: str, error: str
) -> None:
    client = scene.client(scene.faulty(read=lambda call: call.error(error, retry_after_ms=200_000)))
    told = failure(lambda: client.transact(["try_get", own, "n"], ["set", own, "n", 1]))
    assert (told, scene.history(own)) == (ERRORS[error][1], {})


@pytest.mark.parametrize("step", [["increment"], ["get"], ["expect", 5]], ids=lambda it: it[0])
def test_a_run_that_read_a_stale_value_is_run_again(scene: Scene, own: str, step: list) -> None:
    steps = ["get", own, "n"], ["overtake", own, "n", 5], [step[0], own, "n", *step[1:]]
    assert scene.client().transact(*steps) == {"seen": [5, 5], "runs": 2}


@pytest.mark.parametrize("step", [["get", "", "n"], ["set", "", "n", 1]], ids=["read", "commit"])
def test_a_stale_run_that_is_invalid_is_run_again(scene: Scene, own: str, step: list) -> None:
    """Only the run that misses the write gets as far as the empty key."""
    client, stale = scene.client(), (["expect", own, "n", None], ["overtake", own, "n", 5])
    assert failure(lambda: client.transact(*stale, step)) == "aborted"
    assert failure(lambda: client.transact(["get", own, "n"], step)) == "invalid"


@pytest.mark.parametrize("fault", ["malformed", "too large", "forbidden"])
def test_so_is_one_whose_commit_an_http_proxy_passed_on(scene: Scene, own: str, fault: str) -> None:
    def relay(call: Call) -> bytes:
        answer = call.error(fault, in_every_send=True) if fault == "forbidden" else call.forward()
        return answer.replace(DIRECT, b"")

    client = scene.client(scene.faulty(transact=relay))
    malformed: list[list] = [["set", "", "n", 1]]
    writes = huge_copies(scene, own) if fault == "too large" else malformed
    stale = ["expect", own, "n", None], ["overtake", own, "n", 5]
    assert failure(lambda: client.transact(*stale, *writes)) == "aborted"


@pytest.mark.parametrize("pipelined", [False, True], ids=["turns", "chains"])
def test_rivals_count_exactly_through_faults(scene: Scene, own: str, pipelined: bool) -> None:
    """A chain's call that is lost leaves the next caller with a value that may never commit."""

    def read(call: Call) -> bytes:
        answer = call.forward()
        pending.append(call.has_pending(answer))
        return answer

    def count(client: Driver) -> None:
        while len(seen) < 24 or (pipelined and sum(pending) < 12 and len(seen) < 500):
            try:
                seen.extend(client.transact(["increment", own, "n"], pipelined=pipelined)["seen"])
            except Failed as error:
                assert str(error) == "contended"

    seen: list[Any] = []
    pending: list[bool] = []
    faults = [forward] * 12 + [lose_call, lose_answer, doubt, refuse]
    gateway = scene.faulty(read=read, transact=lambda call: random.choice(faults)(call))
    with ThreadPool(6) as pool:
        pool.map(count, [scene.client(gateway) for _ in range(6)])
    assert sorted(it or 0 for it in seen) == [*range(len(seen))]
    assert [*scene.history(own).values()] == [*range(1, len(seen) + 1)]
    assert sum(pending) >= 12 if pipelined else not any(pending)


def test_rivals_who_rehearse_each_see_the_value_before_their_own(scene: Scene, own: str) -> None:
    """A rehearsal writes nothing, and a link that is lost leaves those behind it to run again."""

    def read(call: Call) -> bytes:
        announcements.append(call.announces)
        return call.forward()

    def swap(client: Driver) -> None:
        while sum(announcements) < 24 and len(replaced) < 500:
            steps = ["get", own, "n"], ["set", own, "n", value := next(values)]
            try:
                [replaced[value]] = client.transact(*steps, pipelined=True)["seen"]
            except Failed as error:
                assert str(error) == "contended"

    replaced: dict[int, Any] = {}
    announcements: list[bool] = []
    values = iter(range(10**6))
    faults = [forward] * 12 + [lose_call, lose_answer, doubt, refuse]
    gateway = scene.faulty(read=read, transact=lambda call: random.choice(faults)(call))
    with ThreadPool(6) as pool:
        pool.map(swap, [scene.client(gateway) for _ in range(6)])
    written = [*scene.history(own).values()]
    assert replaced == dict(zip(written, [None, *written], strict=False))
    assert len(written) == len(replaced) and sum(announcements) >= 24
