"""Every client against every cell of the table in `docs/internals/may-it-have-run.md`."""

import base64
import json
import os
import re
import ssl
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any

import pytest
import trustme

from faulty_gateway import DIRECT, Call, FaultyGateway, Meddle
from harness import BINARY, PATIENCE, ROOT, Cluster
from test_scenarios import (
    Driver,
    Failed,
    Scene,
    Script,
    command,
    failure,
    forward,
    lose_call,
    scene,
    start_driver,
)

__all__ = ["command", "scene"]

PLAIN = {"write", "all writes", "each write", "last write"}
KINDS = sorted({*PLAIN, "transact"})
"""The error is that of a whole call of many writes, of its only write, or of the last of two."""
OVER_HTTP = ["go", "java", "python"]


@dataclass(frozen=True)
class Answer:
    code: str | None
    fields: dict[str, Any] = field(default_factory=dict)
    kinds: set[str] = field(default_factory=lambda: {*KINDS})
    is_relayed: bool = False


FORGOTTEN, IN_EVERY_SEND = {"look_after": 0}, {"in_every_send": True}
BY_ID = {*KINDS} - {"all writes"}
ANSWERS = {
    "no answer": Answer(None, kinds={"write", "all writes", "transact"}),
    "`unknown`": Answer("unknown"),
    "`refused`": Answer("unavailable"),
    "`refused`, through an HTTP proxy": Answer("unavailable", is_relayed=True),
    "`unauthenticated`": Answer("unauthenticated"),
    "`unauthenticated`, through an HTTP proxy": Answer("unauthenticated", is_relayed=True),
    "`invalid`": Answer("invalid"),
    "`invalid`, with `in_every_send`": Answer("invalid", IN_EVERY_SEND),
    "`forbidden`, of a plain write": Answer("forbidden", kinds=PLAIN),
    "`forbidden`, of a transaction": Answer("forbidden", kinds={"transact"}),
    "`forbidden`, of a transaction, with `in_every_send`": Answer(
        "forbidden", IN_EVERY_SEND, {"transact"}
    ),
    "`too_old`, with `look_after`": Answer("too_old", FORGOTTEN, BY_ID),
    "`too_old`, with `look_after`, through an HTTP proxy": Answer(
        "too_old", FORGOTTEN, BY_ID, is_relayed=True
    ),
    "`too_old`, of a position": Answer("too_old"),
}


def table() -> dict[tuple[str, str], str]:
    """What the caller is told, by the error and the state."""
    lines = (ROOT / "docs/internals/may-it-have-run.md").read_text().splitlines()
    (_, *states), *rows = (it.strip("| ").split(" | ") for it in lines if it.startswith("| "))
    assert [row[0] for row in rows] == [*ANSWERS]
    return {
        (row[0], state): told for row in rows for state, told in zip(states, row[1:], strict=True)
    }


def token(nth: int) -> str:
    """The gateway behind the proxy is not secured, and ignores it."""
    claims = base64.urlsafe_b64encode(b'{"sub":"depot"}').decode().rstrip("=")
    return f"e30.{claims}.{nth}"


def end_call(call: Call) -> bytes:
    """This neither starts nor ends a doubt, and leaves no time for another send."""
    return call.error("overloaded", retry_after_ms=200_000)


def meddle_with(answer: Answer, kind: str) -> Meddle:
    def meddle(call: Call) -> bytes | None:
        if answer.code is None:
            return None
        if kind in ("each write", "last write"):
            given = call.with_errors(call.forward(), {"code": answer.code, **answer.fields})
        else:
            given = call.error(answer.code, **answer.fields)
        return given.replace(DIRECT, b"") if answer.is_relayed else given

    return meddle


class Gateway(FaultyGateway):
    """It has TLS, and gives every write and transaction to its present script."""

    def __init__(self, upstream: str, folder: Path) -> None:
        self.script = Script()
        passed: dict[str, Any] = dict.fromkeys(["livez", "stamp", "read", "watch"], forward)
        meddled = dict.fromkeys(["write", "writes", "transact"], lambda call: self.script(call))
        super().__init__(upstream, lose_call, **passed, **meddled)
        authority, tls = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        authority.issue_cert("127.0.0.1").configure_cert(tls)
        authority.cert_pem.write_to_path(folder / "ca.pem")
        self.secure(tls)
        self.env = {"MERIDIAN_CA": str(folder / "ca.pem"), "MERIDIAN_TOKEN": token(0)}

    def will(self, *first: Meddle) -> None:
        self.script = Script(*first, then=end_call)


class Library:
    def __init__(self, driver: Driver, gateway: Gateway, kind: str, key: str) -> None:
        self.driver, self.gateway, self.kind, self.key = driver, gateway, kind, key
        self.numbers = count(1)

    def told(self, what: str, **fields: Any) -> str:
        """Many writes give only `None` for a write that has any final error."""
        try:
            return "failed" if self.driver.do(what, **fields)[-1] is None else "written"
        except Failed as error:
            return str(error)

    def send(self, **id: str) -> str:
        write = {"entity": self.key, "set": {"n": 1}}
        if self.kind == "transact":
            steps = [["add", self.key, "n", 1]]
            order = {"entity": self.key, "attribute": "n", "steps": steps, "pipelined": False}
            return self.told("add" if id else "transact", **order, **id)
        if self.kind == "write":
            return self.told("write", **write, **id)
        writes = [write] * (self.kind == "last write")
        last = {**write, "entity": f"{self.key}last"}
        return self.told("write_many", writes=[*writes, last], **id)

    def try_cell(self, answer: Answer, state: str) -> str:
        meddle = meddle_with(answer, self.kind)
        if state in ("new", "lost"):
            self.gateway.will(*[lose_call] * (state == "lost"), meddle)
            return self.send()
        if state == "saved id":
            id = self.driver.do("new_id", name=f"{self.key}{next(self.numbers)}", sequence=1)
            self.gateway.will(meddle)
            return self.send(id=id)
        self.gateway.will(lose_call)
        assert self.send() == "unknown"
        if state == "new token":
            self.driver.do("token", token=token(next(self.numbers)))
        self.gateway.will(meddle)
        return self.told("settle")


class Command:
    def __init__(self, node: Cluster, gateway: Gateway, kind: str, key: str, folder: Path) -> None:
        self.gateway, self.kind, self.key, self.numbers = gateway, kind, key, count(1)
        lines = node.file.read_text().replace(gateway.upstream, gateway.address).splitlines()
        kept = [it for it in lines if not it.startswith("secure")]
        (folder / "cluster.toml").write_text("\n".join(["secure = true", *kept]))
        words = ["write", key, "n=1"] if kind == "write" else ["transact", "--add", f"{key}.n=1"]
        places = "--cluster", folder / "cluster.toml", "--secrets", folder
        self.words: list[Any] = [BINARY, *words, *places, "--json", "--timeout-ms=90000"]

    def run(self, *id: str) -> tuple[str, list[str]]:
        """Also gives the options with which to repeat it."""
        env = os.environ | self.gateway.env
        done = subprocess.run([*self.words, *id], capture_output=True, text=True, env=env)
        assert done.returncode in (1, 4) and done.stdout, done.stderr
        told = "unknown" if done.returncode == 4 else json.loads(done.stdout)["error"]["code"]
        return told, done.stderr.partition("repeat the command with")[2].split()

    def try_cell(self, answer: Answer, state: str) -> str:
        meddle = meddle_with(answer, self.kind)
        if state in ("new", "lost"):
            self.gateway.will(*[lose_call] * (state == "lost"), meddle)
            return self.run()[0]
        self.gateway.will(lose_call)
        _, printed = self.run()
        told = set()
        for id in printed, ["--id", f"{self.key}{next(self.numbers)}:1", *printed[2:]]:
            self.gateway.will(meddle)
            told.add(self.run(*id)[0])
        return " or ".join(sorted(told))


def agrees(told: str, cell: str) -> bool:
    no_effect = ["failed", "refused", "invalid", "unauthenticated", "forbidden", "too_old"]
    return told in {"no effect": no_effect, "forgotten": ["failed", "too_old"]}.get(cell, [cell])


def wrong_cells(client: Library | Command, states: list[str], is_http: bool) -> dict[Any, str]:
    """On a busy machine a client may give up a send, and is then right to say `unknown`. So that
    alone has the cell tried again. Any other wrong answer counts at once."""
    wrong = {}
    for (row, state), cell in table().items():
        answer = ANSWERS[row]
        if client.kind in answer.kinds and state in states and (is_http or not answer.is_relayed):
            tries = (client.try_cell(answer, state) for _ in range(1 if cell == "unknown" else 5))
            told = next((it for it in tries if it != "unknown"), "unknown")
            if not agrees(told, cell):
                wrong[row, state] = told
    return wrong


@pytest.fixture(scope="module")
def node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster.alone(tmp_path_factory.mktemp("node")) as node:
        yield node


@pytest.fixture
def gateway(node: Cluster, tmp_path: Path) -> Iterator[Gateway]:
    with Gateway(node.url(), tmp_path) as gateway:
        yield gateway


@pytest.mark.parametrize("kind", KINDS)
def test_a_library_follows_the_table(
    command: list, gateway: Gateway, stack: ExitStack, own: str, kind: str
) -> None:
    """No HTTP proxy sees the calls of the Rust client, which are inside its session."""
    library = Library(
        start_driver(command, stack, gateway.address, **gateway.env), gateway, kind, own
    )
    states, is_http = [state for _, state in table()], "scenario_driver" not in str(command[0])
    assert wrong_cells(library, states, is_http) == {}


@pytest.mark.parametrize("kind", ["write", "transact"])
def test_the_command_follows_the_table(
    node: Cluster, gateway: Gateway, own: str, kind: str, tmp_path: Path
) -> None:
    command = Command(node, gateway, kind, own.replace("/", "-"), tmp_path)
    assert wrong_cells(command, ["new", "lost", "saved id"], is_http=False) == {}


@pytest.mark.parametrize("command", OVER_HTTP, indirect=True)
def test_a_saved_id_that_cannot_be_sent_stays_in_doubt(
    command: list, node: Cluster, stack: ExitStack, own: str
) -> None:
    """The Rust client may have sent it, since only its JSON is too large."""
    client, values = start_driver(command, stack, node.url()), dict.fromkeys("ab", "\0" * 750_000)
    id = client.do("new_id", name=own, sequence=1)
    assert failure(lambda: client.do("write", entity=own, set=values, id=id)) == "unknown"
    assert failure(lambda: client.do("write", entity=own, set=values)) == "invalid"


def test_an_id_that_was_saved_with_no_token_is_resent_with_one(
    command: list, node: Cluster, gateway: Gateway, stack: ExitStack, own: str
) -> None:
    before = start_driver(command, stack, node.url())
    order = {"entity": own, "attribute": "n", "id": before.do("new_id", name=own, sequence=1)}
    first = before.do("add", **order)
    assert start_driver(command, stack, gateway.address, **gateway.env).do("add", **order) == first


def admit_one(call: Call) -> bytes:
    refusals = [{"code": "overloaded"}] * (len(call.sequences) - 1)
    return call.with_errors(call.forward(), *refusals) if refusals else call.forward()


def settle_one_by_one(client: Driver, gateway: Gateway, key: str, regional: bool) -> Iterator[Any]:
    """Gives how each call of three writes ends, and the first send of it. One write is admitted."""
    writes = [{"entity": f"{key}{n}", "set": {"n": n}} for n in range(3)]
    id = client.do("new_id", name=key, sequence=1)
    what, order = "write_many", {"writes": writes, "regional": regional, "id": id}
    while True:
        gateway.will(admit_one)
        try:
            told = "acked" if None not in client.do(what, **order) else "failed"
        except Failed as error:
            told = str(error)
        yield told, gateway.script.calls[0].sequences
        what, order = "settle", {}


@pytest.mark.parametrize("regional", [False, True], ids=["global", "regional"])
def test_many_writes_that_are_admitted_only_in_part_are_settled(
    command: list, gateway: Gateway, stack: ExitStack, own: str, regional: bool
) -> None:
    client = start_driver(command, stack, gateway.address, **gateway.env)
    calls = settle_one_by_one(client, gateway, own, regional)
    seen = [next(calls)]
    while seen[-1][0] == "unknown" and len(seen) < 20:
        seen.append(next(calls))
    assert [*dict.fromkeys(sent for _, sent in seen)] == [(1, 2, 3), (2, 3), (3,)]
    assert seen[-1][0] == "acked"
    if regional:
        assert next(calls) == ("unknown", (1, 2, 3))


def test_regional_acks_are_sent_again_once_the_bookmark_has_been_forgotten(
    command: list, gateway: Gateway, stack: ExitStack, own: str
) -> None:
    client = start_driver(command, stack, gateway.address, **gateway.env)
    calls = settle_one_by_one(client, gateway, own, regional=True)
    assert any(next(calls) == ("unknown", (2, 3)) for _ in range(20))
    client.do("forget")
    assert next(calls) == ("unknown", (1, 2, 3))


@pytest.mark.parametrize("command", OVER_HTTP, indirect=True)
@pytest.mark.parametrize("kind", ["transact", "writes"])
def test_a_request_is_settled_once_a_bookmark_of_lost_writes_has_been_forgotten(
    command: list, node: Cluster, stack: ExitStack, own: str, kind: str
) -> None:
    """An answer that did not wait for the client's regional writes has them in its bookmark."""

    def lost(answer: bytes) -> bytes:
        return re.sub(rb'(?<="bookmark":)( ?"[^"]{4})[^"]{4}', rb"\1lost", answer)

    def read(call: Call) -> bytes:
        return lost(call.forward()) if call.stage == "later" else call.forward()

    def doubt(call: Call) -> bytes | None:
        is_many = call.kind == "writes"
        return lost(call.with_errors(call.forward(), {"code": "unknown"})) if is_many else None

    script = Script(doubt, then=end_call)
    proxy = stack.enter_context(
        FaultyGateway(node.url(), read=read, transact=script, writes=script)
    )
    client = start_driver(command, stack, proxy.address)
    steps = ["get", own, "first"], ["get", own, "later"], ["set", own, "n", 1]
    many = partial(client.do, "write_many", writes=[{"entity": own, "set": {"n": 1}}])
    assert failure(many if kind == "writes" else partial(client.transact, *steps)) == "unknown"
    assert "lost" in client.do("bookmark")
    script.then = forward
    client.do("forget")
    assert client.do("settle") and client.get(own) == 1


@pytest.mark.parametrize("command", OVER_HTTP, indirect=True)
def test_no_part_of_many_writes_gets_another_regions_stamp(scene: Scene, own: str) -> None:
    """A balancer leads to the west for a moment, just as one write needs a newer stamp."""

    def find_stale(call: Call) -> bytes:
        errors = {"code": "overloaded"}, {"code": "too_old", **FORGOTTEN}
        answer = call.with_errors(call.forward(), *errors)
        proxy.upstream = scene.direct("west-1")
        return answer

    def stamp(call: Call) -> bytes:
        answer, proxy.upstream = call.forward(), scene.direct("east-1")
        return answer

    proxy = FaultyGateway(scene.direct("east-1"), writes=Script(find_stale), stamp=stamp)
    client = scene.client(scene.stack.enter_context(proxy).address)
    writes = [{"entity": own, "set": {"n": n}} for n in (1, 2)]
    assert client.do("write_many", PATIENCE / 6, writes=writes) == [*scene.history(own)]
