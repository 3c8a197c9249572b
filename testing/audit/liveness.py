"""Probes each region while a scenario runs, so that a stall can be timed.

For each service a caller keeps one request going, and sends it through the region's other gateways too if
it is slow. A *sample* is the time from its first send to its first final answer. The callers have a process
of their own, since beside the other clients they would mostly be timing Python's global lock.
"""

import contextlib
import itertools
import json
import os
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

from clients import FINAL, PREFIX
from cluster import Cluster
from wire import HttpClient, Record

# Enough of them to fall in every stripe and shard.
KEYS = [f"{PREFIX}liveness/{n}" for n in range(32)]
SERVICES = ["regional", "global", "transact", "read"]
INTERVAL_SECONDS, HEDGE_SECONDS = 0.05, 0.25
# Longer than promise 19 allows with the longest round trip.
TIMEOUT_SECONDS = 15
LAST_SAMPLE_TIMEOUT = 60


class LivenessProbe:
    def __init__(self, cluster, record):
        self.cluster, self.record = cluster, record
        self.path = cluster.file.with_name("liveness.jsonl")

    @contextlib.contextmanager
    def running(self, has_regional_acks):
        cluster, record = self.cluster, self.record
        config = {"binary": cluster.binary, "file": str(cluster.file), "tokens": cluster.tokens}
        config |= {"word": record.word, "began": record.began, "name": next(record.numbers)}
        config["services"] = [it for it in SERVICES if has_regional_acks or it != "regional"]
        with open(self.path, "a") as out:
            words = [sys.executable, __file__]
            process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=out, text=True)
        print(json.dumps(config), file=process.stdin, flush=True)
        try:
            yield
        finally:
            process.communicate()
            if process.returncode:
                record.add("crash", text="the liveness probe failed")

    def merge_into_record(self):
        """This is slow while the clients are running."""
        self.path.touch()
        for row in map(json.loads, self.path.read_text().splitlines()):
            del row["n"]
            self.record.add(**row)
        self.path.unlink()


class Caller:
    def __init__(self, cluster, record, name, region, service):
        self.cluster, self.record, self.region, self.service = cluster, record, region, service
        self.name, self.sequences = f"audit-liveness-{name}-{region}-{service}", itertools.count(1)
        self.gateways, self.changed = cluster.nodes(region), threading.Condition()
        self.request, self.answer, self.position, self.is_over = None, None, None, False
        self.favourite, self.sent_at = random.choice(self.gateways), 0
        self.senders = {}
        self.use_new_gateways()

    def compose(self):
        key, *others = random.sample(KEYS, 7)
        request_id = {"client": self.name, "sequence": next(self.sequences)}
        if self.service == "read":
            return "read", {"entities": others, "latest": True}
        write = {"entity": key, "set": {self.service: f"{self.name}:{request_id['sequence']}"}}
        if self.service != "transact":
            return "write", {**write, "ack": self.service, "id": request_id}
        # The other callers keep writing these, so it needs the screens as well as a store.
        reads = [
            {"entity": it, "attributes": ["global"], "position": self.position} for it in others
        ]
        sent = {"conditions": [{"entity": key, "attribute": "regional", "not_equals": 0}]}
        sent |= {"reads": reads} if self.position else {}
        return "transact", {**sent, "writes": [write], "id": request_id}

    def sample(self):
        """`expired` is final, but it is not progress."""
        start, got = self.record.now(), {"outcome": "expired"}
        while got.get("outcome") == "expired":
            with self.changed:
                self.request, self.answer, self.sent_at = self.compose(), None, self.record.now()
                self.changed.notify_all()
                self.changed.wait_for(lambda: self.answer or self.is_over)
                got = self.answer["got"] if self.answer else {}
            self.position = got.get("position")
        self.record.add("sample", start=start, region=self.region, service=self.service)

    def send_through(self, node):
        http = HttpClient(self.cluster, self.record)
        while request := self.due_at(node):
            kind, sent = request
            row = http.call(
                node, kind, {**sent, "timeout_ms": TIMEOUT_SECONDS * 1000}, bookmark_row=None
            )
            with self.changed:
                if row["status"] in FINAL and self.request is request:
                    self.request, self.answer, self.favourite = None, row, node
                    self.changed.notify_all()
            if row["status"] not in FINAL:
                time.sleep(2 * INTERVAL_SECONDS)

    def due_at(self, node):
        with self.changed:
            while not self.is_over:
                wait = self.sent_at + HEDGE_SECONDS * (node != self.favourite) - self.record.now()
                if self.request and wait <= 0:
                    return self.request
                self.changed.wait(wait if self.request else None)

    def work(self, closed):
        while not closed.wait(INTERVAL_SECONDS):
            self.sample()
        self.stop()
        for sender in list(self.senders.values()):
            sender.join()

    def use_new_gateways(self) -> None:
        for node in {*self.cluster.nodes(self.region)} - {*self.senders}:
            self.senders[node] = started(self.send_through, node)

    def stop(self):
        with self.changed:
            self.is_over = True
            self.changed.notify_all()


def waits_for_cores(folder):
    """For each thread of the cluster, the seconds for which it has been ready and not running."""
    waits = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.fsencode(folder) in (process / "cmdline").read_bytes():
                for task in (process / "task").iterdir():
                    waits[task.name] = int((task / "schedstat").read_text().split()[1]) / 1e9
    return waits


def watch_the_machine(folder, record, closed):
    """Records CPU starvation, to help explain a stall. It excuses none."""
    before, start = waits_for_cores(folder), record.now()
    while not closed.wait(1):
        after = waits_for_cores(folder)
        starved = max((wait - before.get(task, wait) for task, wait in after.items()), default=0)
        start = record.add("machine", start=start, starved=starved, load=os.getloadavg()[0])["end"]
        before = after


def follow_members(cluster: Cluster, callers: list[Caller]) -> None:
    if cluster.members_file.exists():
        cluster.adopt(json.loads(cluster.members_file.read_text()))
    for caller in callers:
        caller.use_new_gateways()


def keep_following(cluster: Cluster, callers: list[Caller], closed: threading.Event) -> None:
    while not closed.wait(1):
        follow_members(cluster, callers)


def started(job, *arguments):
    thread = threading.Thread(target=job, args=arguments, daemon=True)
    thread.start()
    return thread


def main():
    config, record, closed = json.loads(input()), Record(), threading.Event()
    record.word, record.began = config["word"], config["began"]
    cluster = Cluster(config["binary"], config["file"])
    cluster.load()
    follow_members(cluster, [])
    cluster.tokens, cluster.socket_timeout = config["tokens"], TIMEOUT_SECONDS + 2
    threading.excepthook = lambda it: record.add(
        "crash", text=f"a liveness probe: {it.exc_value!r}"
    )
    random.seed(config["name"])
    pairs = itertools.product(cluster.regions, config["services"])
    callers = [Caller(cluster, record, config["name"], *pair) for pair in pairs]
    threads = [started(caller.work, closed) for caller in callers]
    started(watch_the_machine, cluster.file.parent, record, closed)
    started(keep_following, cluster, callers, closed)
    sys.stdin.read()
    closed.set()
    until = record.now() + LAST_SAMPLE_TIMEOUT
    for caller, thread in zip(callers, threads):
        thread.join(max(0, until - record.now()))
        caller.stop()
        thread.join()
    sys.stdout.writelines(json.dumps(row) + "\n" for row in list(record.rows))


if __name__ == "__main__":
    main()
