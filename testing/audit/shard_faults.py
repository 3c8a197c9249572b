"""Scenarios that split and merge shards and add and drop indexes, with faults at each stage."""

import contextlib
import threading
from collections.abc import Callable, Iterator

from auditor import HEALTH_TIMEOUT
from clients import PREFIX
from command import Command
from demo import REGIONS
from faults import Operator
from liveness import started
from shard_clients import NEW_INDEXES, PARCEL, QUIET, ShardClient
from targeted_faults import OUTAGES

STORES = ("kv", "index", "archive", "stream")
# Each with its pause after an event. The first falls far behind, and the last is usually idle.
WATCHES = [({"prefix": PREFIX}, 0.01), ({"prefix": PARCEL}, 0), ({"entity": QUIET}, 0)]
JOBS = [ShardClient.change_a_parcel, ShardClient.count_shipments, ShardClient.list_parcels]
JOBS += [ShardClient.search_new_indexes] * 3


@contextlib.contextmanager
def shard_clients(op: Operator) -> Iterator[None]:
    is_over = threading.Event()

    def client(region: str) -> ShardClient:
        probe = op.probe(region, ShardClient)
        probe.shared = op.shared
        return probe

    def repeat(job: Callable[[ShardClient], None], own: ShardClient) -> None:
        while not is_over.wait(0.05):
            job(own)

    watchers = {client(region): watch for region in REGIONS for watch in WATCHES}
    threads = [started(it.watch_until, is_over.is_set, *watch) for it, watch in watchers.items()]
    threads += [started(repeat, job, client(region)) for region in REGIONS for job in JOBS]
    try:
        op.wait(3, 4)
        yield
        head, prompt = op.shared.position, [it for it, (_, pause) in watchers.items() if not pause]
        op.expect("the watches kept up", 17, lambda: all(it.through >= head for it in prompt))
    finally:
        is_over.set()
        for thread in threads:
            thread.join()


def begin_building(op: Operator, *words: str) -> Command:
    command = Command(op, *words)

    def has_begun() -> bool:
        command.resume()
        return "building" in command.log.read_text() or command.has_succeeded()

    op.expect("the building begins", 24, has_begun, HEALTH_TIMEOUT)
    return command


def disturbed(op: Operator, stores: tuple[str, ...], faults: int, *words: str) -> Command:
    """The first fault comes as the building begins, and each other when there is news."""
    command = begin_building(op, *words)
    for number in range(faults):
        if number:
            command.wait_for_news()
        region, outage = op.regions()[0], op.random.choice(OUTAGES)
        # A new copy is built from the archive.
        aimed = [(outage, f"{region}/{it}") for it in (op.random.choice(stores), "archive")]
        others = [(outage, "merger"), ("cut", region), ("kill", "all")]
        op.fault(*op.random.choice(aimed * 2 + others))
        if op.random.random() < 0.5:
            command.kill()
        op.wait(0.3, 3)
        op.heal()
        command.resume()
    return command


def reshard(op: Operator, counts: dict[str, int], faults: int) -> None:
    words = (word for store, count in counts.items() for word in (f"--{store}", str(count)))
    made = disturbed(op, tuple(counts), faults, "reshard", *words).finish(24)["shards"]
    op.require(f"the shards are {counts}", 24, counts.items() <= made.items())


def split_counts(op: Operator) -> dict[str, int]:
    return {store: 2 * op.demo.status()["shards"][store] for store in STORES}


def shards_are_split_and_merged(op: Operator) -> None:
    """Between the two, a disk is lost, so that its new shards are refilled from other new ones."""
    counts = split_counts(op)
    with shard_clients(op):
        reshard(op, counts, faults=3)
        op.recover()
        op.fault(op.random.choice(["wipe", "old_disk"]), f"{op.regions()[0]}/archive")
        op.recover()
        op.verify()
        reshard(op, {store: count // 2 for store, count in counts.items()}, faults=2)


def a_reshard_is_abandoned(op: Operator) -> None:
    """The cut holds up the switch, unless that comes first. Then a reshard may stall nobody."""
    (away, *others), counts = op.regions(), split_counts(op)
    with shard_clients(op):
        command = begin_building(op, "reshard", "--kv", str(counts["kv"]))
        op.fault("cut", away)
        op.expect_progress(*others)
        command.kill()
        Command(op, "reshard", "--abandon").finish(24)
        op.recover()
        op.expect_answers(*REGIONS)
        with op.change():
            op.note("no fault follows")
        op.require_progress(REGIONS)
        reshard(op, {"stream": counts["stream"]}, faults=0)


def indexes_are_added_and_dropped(op: Operator) -> None:
    """Notes each span in which an index surely serves, or surely does not."""

    def is_listed(name: str) -> bool:
        return any(name in it for it in op.demo.ask("index", "list")["indexes"].values())

    def note(state: str, *names: str) -> None:
        op.note(f"{state}: {', '.join(names)}", "index", state=state, names=names)

    with shard_clients(op):
        for name, kind in op.random.sample(list(NEW_INDEXES.items()), len(NEW_INDEXES)):
            note("changing", name)
            disturbed(op, ("index",), 2, "index", "add", name, "--kind", kind).finish(25)
            op.recover()
            op.require(f"{name} is listed", 25, is_listed(name))
            note("serving", name)
        op.fault(op.random.choice(["wipe", "old_disk"]), f"{op.regions()[0]}/index")
        op.recover()
        op.wait(4, 5)
        note("changing", *NEW_INDEXES)
        command = disturbed(op, ("index",), 1, "index", "drop", *NEW_INDEXES)

        def are_dropped() -> bool:
            """Once they are, the command fails if it is run again."""
            command.resume()
            return not any(map(is_listed, NEW_INDEXES))

        op.recover()
        op.expect("the indexes are dropped", 25, are_dropped, HEALTH_TIMEOUT)
        command.process.wait(HEALTH_TIMEOUT)
        op.recover()
        note("absent", *NEW_INDEXES)
        op.wait(2, 3)


SHARD_FAULTS = [shards_are_split_and_merged, a_reshard_is_abandoned, indexes_are_added_and_dropped]
