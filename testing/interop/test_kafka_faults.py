"""Kafka's consumers get exactly what a watch gets, while Kafka and Meridian fail under load."""

import itertools
import random
import signal
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from datetime import datetime
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import httpx
import pytest
from meridian import Change, Client, Entry, remove, update

from harness import PATIENCE, Cluster, eventually, repeating, settled, state
from kafka_servers import Json, Kafka, Topic, Worker, running_kafka

PREFIX, SHIPMENTS, SHARES = "shipment/", 4_000, 2
CONNECTORS: dict[str, Json] = {
    # Its transactions are nearly always open, so a fault is all but sure to abort one.
    "changes": {"transaction.boundary": "interval", "transaction.boundary.interval.ms": 1_000},
    "states": {"meridian.records": "state"},
}


@contextmanager
def giving_only_first_pages(gateway: str) -> Iterator[str]:
    """A proxy that passes on reads and a snapshot's first page, so that no snapshot can finish."""

    class Handler(BaseHTTPRequestHandler):
        def answer(self, status: int, body: bytes = b"") -> None:
            with suppress(ConnectionError):
                self.send_response(status)
                self.send_header("content-length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["content-length"]))
            answer = httpx.post(gateway + self.path, content=body, timeout=PATIENCE)
            self.answer(answer.status_code, answer.content)

        def do_GET(self) -> None:
            # After one slow answer, a client sends nothing more until this succeeds.
            if self.path == "/livez":
                return self.answer(200)
            if "snapshot=true" not in self.path or "page=" in self.path:
                return self.answer(503)
            with httpx.stream("GET", gateway + self.path, timeout=PATIENCE) as stream:
                page = "\n".join(itertools.takewhile(bool, stream.iter_lines()))
            self.answer(stream.status_code, f"{page}\n\n".encode())

        def log_message(self, *_: Any) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def writer(client: Client, keys: list[str], is_regional: bool) -> Callable[[], None]:
    """A few keys are far busier than the rest. A regional writer goes on while it is cut off, and
    its writes have an `as_of`, so some of them lose."""
    draw, numbers = random.Random(is_regional), itertools.count()
    marks = random.Random(is_regional)

    def key() -> str:
        return draw.choice(keys[:5] if draw.random() < 0.2 else keys)

    def write() -> None:
        notes = None, "fragile", 1.0, 2**62 + 1, True
        updates = [update(key()).set(n=next(numbers), note=draw.choice(notes)) for _ in range(10)]
        if is_regional:
            updates = [it.as_of(marks.randint(1, 100)) for it in updates]
        settled(client, lambda: client.write_many(updates, regional=is_regional))
        if not is_regional:
            removed, renewed, counted = draw.sample(keys, 3)
            renewal = remove(renewed).set(n=0).set_as_of(marks.randint(1, 100))
            writes = remove(removed), renewal, update(counted).add(moves=1)
            settled(client, lambda: client.write_if([], writes))
        time.sleep(0.05)

    return write


def entries_between(client: Client, start: int, end: int) -> list[Entry]:
    events = []
    for event in client.watch(after=start, prefix=PREFIX, marks=True):
        events.append(event)
        if event.position >= end:
            break
    return [it for it in events if isinstance(it, Entry)]


def exact(values: Json) -> Json:
    """In Python 1, 1.0 and True are equal, but their texts are not."""
    return {name: repr(value) for name, value in values.items()}


def apply(write: Change, attributes: Json, marks: dict[str, int]) -> None:
    """The guide's rule for late writes. It is written out, so that no library checks itself."""
    if write.removed:
        attributes.clear()
        marks.clear()
    mark = write.set_as_of if write.as_of is None else write.as_of
    for name, value in write.set.items():
        if write.as_of is not None and name in marks and write.as_of < marks[name]:
            continue
        attributes.pop(name, None)
        marks.pop(name, None)
        if value is not None:
            attributes[name] = value
        if mark is not None:
            marks[name] = mark


def expected(
    initial: Json, writes: list[tuple[Entry, Change]], snapshot_at: int, is_state: bool
) -> list[Any]:
    """One entity's records, from what a watch gave. It has no marks at first."""
    attributes = dict(initial)
    marks: dict[str, int] = {}
    for _, write in itertools.takewhile(lambda it: it[0].position <= snapshot_at, writes):
        apply(write, attributes, marks)
    shown_marks = {} if is_state else dict(marks)
    shown = exact(dict.fromkeys(shown_marks) | attributes)
    records: list[Any] = [("snapshot", snapshot_at, shown, shown_marks)] if shown else []
    for entry, write in (it for it in writes if it[0].position > snapshot_at):
        apply(write, attributes, marks)
        provenance = "write", entry.position, entry.time, entry.origin, entry.id
        if not is_state:
            rule = write.removed, write.as_of, write.set_as_of
            records.append((*provenance, *rule, exact(write.set)))
        elif attributes:
            records.append((*provenance, False, None, None, exact(attributes)))
        else:
            records.append(None)
    return records


def summary(record: Json, field: str) -> Any:
    """A record in the form that `expected` gives."""
    if record["kind"] is None:
        return None
    assert record["entity"] == record["key"]
    if record["kind"] == "snapshot":
        return "snapshot", record["position"], exact(record[field]), record.get("marks", {})
    merged, id = datetime.fromisoformat(record["time"]), record["id"]
    assert abs(record["timestamp"] - merged.timestamp() * 1_000) <= 1
    provenance = merged, record["origin"], id and (id["client"], id["sequence"])
    rule = record.get("remove", False), record.get("as_of"), record.get("set_as_of")
    return record["kind"], record["position"], *provenance, *rule, exact(record[field])


def check(topic: Topic, field: str, initial: list[Json], entries: list[Entry]) -> None:
    """`initial` has each share's entities from before the first of the entries."""
    writes, found, partitions = defaultdict(list), defaultdict(list), defaultdict(set)
    for entry in entries:
        for write in entry.writes:
            writes[write.entity].append((entry, write))
    records = topic.records()
    for record in records:
        found[record["key"]].append(summary(record, field))
        partitions[record["key"]].add(record["partition"])
    assert all(len(it) == 1 for it in partitions.values())
    assert found.keys() <= {key for entities in initial for key in entities}
    for share, entities in enumerate(initial):
        of_snapshot = (it for it in records if it["kind"] == "snapshot" and it["share"] == share)
        [snapshot_at] = {it["position"] for it in of_snapshot}
        for key, attributes in entities.items():
            assert found[key] == expected(attributes, writes[key], snapshot_at, field == "state")


def busiest_worker(kafka: Kafka) -> Worker:
    """One that runs a task of the connector whose transactions stay open."""

    def find() -> Worker | None:
        running = {it["worker_id"] for it in kafka.tasks("changes") if it["state"] == "RUNNING"}
        return next((it for it in kafka.workers if it.url.removeprefix("http://") in running), None)

    return eventually("a worker runs a task", find)


@pytest.mark.timeout(900)
def test_consumers_get_what_a_watch_gets_through_faults(tmp_path: Path, stack: ExitStack) -> None:
    def configure(*gateways: str) -> None:
        for name, settings in CONNECTORS.items():
            source = {"meridian.gateways": ",".join(gateways), "meridian.prefix": PREFIX}
            kafka.configure(name, settings | source | {"tasks.max": SHARES})

    def present() -> int:
        return settled(east, lambda: east.read(PREFIX, latest=True)).position

    def catch_up(when: str) -> None:
        def has_passed(name: str) -> bool:
            assert [
                it["trace"] for it in kafka.tasks(name) if "meridian." in it.get("trace", "")
            ] == []
            # Connect itself fails a task whose transaction timed out or was fenced.
            for task in (it["id"] for it in kafka.tasks(name) if it["state"] == "FAILED"):
                kafka.call("POST", f"/connectors/{name}/tasks/{task}/restart")
            return kafka.has_passed(name, position, SHARES)

        position = present()
        eventually(f"the connectors catch up {when}", lambda: all(map(has_passed, CONNECTORS)))

    def are_in_mid_snapshot() -> bool:
        pages = [it.get("page") for name in CONNECTORS for it in kafka.offsets(name)]
        return len(pages) == SHARES * len(CONNECTORS) and all(pages)

    def do_both_workers_have_tasks() -> bool:
        return len({it["worker_id"] for name in CONNECTORS for it in kafka.tasks(name)}) == 2

    def has_read_last(topic: Topic) -> bool:
        return len({it["key"] for it in topic.records() if it.get("position") == end}) == len(last)

    demo = stack.enter_context(Cluster.demo(tmp_path / "demo", "--empty"))
    kafka = stack.enter_context(running_kafka(tmp_path, workers=2))
    demo.load(SHIPMENTS)
    east, west = demo.client("east"), demo.client("west")
    start = present()
    initial = [state(east, prefix=PREFIX, share=(it, SHARES))[1] for it in range(SHARES)]
    keys = sorted(key for entities in initial for key in entities)
    assert len(keys) == SHIPMENTS
    writers = writer(demo.client("central"), keys, False), writer(west, keys, True)

    with repeating(*writers):
        with giving_only_first_pages(demo.url("west-1")) as proxy:
            configure(proxy)
            eventually("every share has sent part of its snapshot", are_in_mid_snapshot)
            for worker in kafka.workers:
                worker.restart()
            configure(demo.url("west-1"), demo.url("east-1"))
        changes, states = (stack.enter_context(kafka.topic(it)) for it in CONNECTORS)
        catch_up("after an interrupted snapshot")

        killed = busiest_worker(kafka)
        killed.kill()
        catch_up("without a killed worker")
        killed.start()
        eventually("it has tasks again", do_both_workers_have_tasks)
        catch_up("once it has returned")

        frozen = busiest_worker(kafka)
        frozen.signal(signal.SIGSTOP)
        catch_up("without a frozen worker")
        frozen.signal(signal.SIGCONT)
        eventually("it has tasks again", do_both_workers_have_tasks)
        catch_up("once it has woken")

        kafka.broker.restart()
        catch_up("after the broker was killed")

        demo.run("reshard", "--stream", "4")
        catch_up("after a reshard")

        with demo.fault("cut", "west"):
            catch_up("while their region is cut off")
        eventually("the demo is healthy", demo.is_healthy)

    # West's bookmark makes this follow its backlog. So many keys reach every share and partition.
    last = [update(key).set(n=-1) for key in keys[:100]]
    settled(west, lambda: west.read(PREFIX))
    end = settled(west, lambda: west.write_if([], last)).position
    catch_up("at the end")
    entries = entries_between(east, start, end)
    everything = stack.enter_context(kafka.topic("changes", "read_uncommitted"))
    for topic in changes, states, everything:
        eventually("the last writes have been read", partial(has_read_last, topic))
    check(changes, "set", initial, entries)
    check(states, "state", initial, entries)
    aborted = everything.by_offset.keys() - changes.by_offset.keys()
    print(f"{len(changes.by_offset)} records were committed, and {len(aborted)} were aborted")
    assert aborted
