"""Breaks a demo cluster under load, and checks what its clients saw. See README.md."""

import argparse
import gc
import itertools
import json
import shutil
import sys
import tempfile
import threading
from pathlib import Path

from check import judge
from clients import CHORES, PREFIX, TRADES, Client
from demo import REGIONS, Demo
from faults import HEALTH_PATIENCE, STORIES, Operator
from hunts import HUNTS
from rivals import RIVALS, Rival
from wire import Record

CLIENTS_PER_TRADE = 2
SHARES = len(REGIONS)


def open_town(op):
    """Starts the clients, each in a thread."""
    clients, threads = [], []
    for region in REGIONS:
        jobs = [(Client.work, {**trade, **CHORES}) for trade in TRADES.values()] * CLIENTS_PER_TRADE
        jobs += [(Client.work, trade) for count, trade in RIVALS for _ in range(count)]
        jobs += [(Client.subscribe, PREFIX), (Client.subscribe, f"{PREFIX}slot/")]
        for job, argument in jobs:
            clients.append(
                Rival(f"{region}-{len(clients)}", region, op.demo, op.record, op.town, op.seed)
            )
            threads.append(threading.Thread(target=job, args=(clients[-1], argument), daemon=True))
            threads[-1].start()
    return clients, threads


def tell_stories(op, stories, seconds):
    until = op.record.now() + seconds
    for story in itertools.cycle(op.random.sample(stories, len(stories))):
        op.wait(1, 3)
        if op.record.now() > until:
            return
        op.note(f"== {story.__name__}")
        story(op)
        op.recover()


def settle(op, clients):
    """Resends whatever is still in doubt."""

    def settles(client):
        until = op.record.now() + HEALTH_PATIENCE
        while client.in_doubt and op.record.now() < until:
            client.settle_one()

    threads = [threading.Thread(target=settles, args=(client,)) for client in clients]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def hear_everything(op):
    """A last global write in each region follows its regional acks. Each gives the log, and a share."""
    op.expect_answers(*REGIONS)
    head = max(row["got"].get("position") or 0 for row in op.record.rows if "got" in row)
    shares = [{"share": f"{n}/{SHARES}"} for n in range(SHARES)]
    for region, part in zip(REGIONS * 2, [{}] * len(REGIONS) + shares):
        probe, through = op.probe(region), 1

        def hears():
            nonlocal through
            sent = {"after": through, "prefix": PREFIX, **part}
            through = probe.line.watch(op.node(region), sent, lambda at: at >= head)["through"]
            return through >= head

        op.expect(
            f"{region} gives {part.get('share', 'all')} of the log", 17, hears, HEALTH_PATIENCE
        )

    request = {}

    def agree():
        """One step of a verify, so that one that never finishes runs out of patience."""
        nonlocal request
        got = op.probe(REGIONS[0]).call("verify", request)["got"]
        request = {"resume": got["unfinished"]["resume"]} if "unfinished" in got else {}
        return got.get("agree")

    op.expect("the stores agree", 15, agree)


def audit(op, stories, seconds):
    clients, threads = open_town(op)
    try:
        tell_stories(op, stories, seconds)
    except RuntimeError as error:
        op.note(str(error), "crash")
    op.town.closed.set()
    for thread in threads:
        thread.join()
    settle(op, clients + op.probes)
    hear_everything(op)
    for line in op.demo.crashes():
        op.note(line, "crash")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the `meridian` to audit")
    parser.add_argument("--seed", type=int, default=1, help="picks the faults and the requests")
    parser.add_argument(
        "--duration", type=float, default=300, help="begin stories for this many seconds"
    )
    names = {story.__name__: story for story in STORIES + HUNTS}
    parser.add_argument(
        "--story", action="append", choices=names, metavar="NAME", help="only these"
    )
    parser.add_argument(
        "--keep", action="store_true", help="keep the record and the disks of a run that passes"
    )
    args = parser.parse_args()

    # The record only grows, and a collection over it would pause every client at once.
    gc.disable()
    folder = Path(tempfile.mkdtemp(prefix="meridian-audit-"))
    print(f"The cluster and the record are in {folder}")
    demo, record = Demo(args.binary, folder), Record()
    threading.excepthook = lambda failure: record.add(
        "crash", text=f"a client: {failure.exc_value!r}"
    )
    try:
        demo.start()
        audit(
            Operator(demo, record, args.seed),
            [names[name] for name in args.story or names],
            args.duration,
        )
    finally:
        demo.kill()
        with open(folder / "record.jsonl", "w") as file:
            file.writelines(json.dumps(row) + "\n" for row in list(record.rows))
    passed = judge(record.rows)
    if passed and not args.keep:
        shutil.rmtree(folder)
    print("PASSED" if passed else f"FAILED; see {folder}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
