"""What every audit does, whoever makes the faults: run the clients, then read back the whole log."""

import gc
import random
import threading
import time

from adversarial_clients import ADVERSARIAL_MIXES, AdversarialClient
from authorization_clients import AUTHORIZATION_MIX, AuthorizationClient
from clients import COMMON_ACTIONS, FINAL, ORDINARY_MIXES, PREFIX, Client, SharedState
from conformance_clients import CONFORMANCE_MIXES, ConformanceClient
from contention_clients import CONTENTION_MIXES, ContentionClient
from liveness import started
from mark_clients import MARK_MIXES, MarkClient
from order_clients import ORDER_MIXES, OrderClient

ANSWER_TIMEOUT = 30
HEALTH_TIMEOUT = 180
CLIENTS_PER_MIX = 2
FIRST_EDITION_WITH_MARKS = 3
# The number of a client that both writes and transacts.
DISPATCHER = CLIENTS_PER_MIX * list(ORDINARY_MIXES).index("dispatcher")


class Auditor:
    def __init__(self, cluster, record, seed):
        self.cluster, self.record = cluster, record
        self.seed, self.random = seed, random.Random(seed)
        self.clients, self.threads, self.probes, self.shared = [], [], [], None
        # The record only grows, and a collection over it would pause every client at once.
        gc.disable()
        threading.excepthook = lambda it: self.note(f"a client: {it.exc_value!r}", "crash")

    def note(self, text, kind="note", **fields):
        print(f"{self.record.now():7.1f}  {text}", flush=True)
        return self.record.add(kind, text=text, **fields)

    def node(self, *regions):
        return self.random.choice(self.cluster.machines(*regions))

    def gateway(self, region):
        return self.random.choice(self.cluster.nodes(region))

    def probe(self, region, kind=Client):
        name, alone = f"probe-{len(self.probes)}", SharedState([region], 0)
        self.probes.append(kind(name, region, self.cluster, self.record, alone, self.seed))
        return self.probes[-1]

    def expect(self, what, promise, attempt, timeout=ANSWER_TIMEOUT):
        """Keeps the faults as they are until `attempt` succeeds, and records how long that took."""
        start = self.record.now()
        while not (met := attempt()) and self.record.now() < start + timeout:
            time.sleep(0.1)
        text = f"{'' if met else 'NOT '}{what} after {self.record.now() - start:.1f} s"
        self.note(text, "expectation", what=what, start=start, met=bool(met), promise=promise)
        return met

    def require(self, what, promise, met):
        what = what if met else f"NOT {what}"
        self.note(what, "expectation", what=what, start=self.record.now(), met=met, promise=promise)

    def expect_answers(self, *regions):
        for region in regions:
            probe = self.probe(region)
            jobs = (probe.copy_if, probe.write_globally)
            self.expect(
                f"{region} answers", 19, lambda: all(job()["status"] in FINAL for job in jobs)
            )

    def expect_regional_acks(self, region):
        probe = self.probe(region)
        self.expect(f"{region} acks", 5, lambda: probe.write_regionally()["status"] == 200)

    def expect_health(self, timeout=HEALTH_TIMEOUT):
        if not self.expect("healthy", 22, lambda: self.cluster.status().get("healthy"), timeout):
            raise RuntimeError(
                f"the cluster is not healthy: {self.cluster.status().get('problems')}"
            )

    def start_clients(self):
        """Starts the clients, each in a thread."""
        status = self.cluster.status()
        self.shared = SharedState(self.cluster.regions, status["position"])
        self.record.has_marks = status["upgrade"]["edition"] >= FIRST_EDITION_WITH_MARKS
        ordinary = [(CLIENTS_PER_MIX, {**mix, **COMMON_ACTIONS}) for mix in ORDINARY_MIXES.values()]
        mixes_by_kind = {
            Client: ordinary,
            ContentionClient: CONTENTION_MIXES,
            ConformanceClient: CONFORMANCE_MIXES,
            AdversarialClient: ADVERSARIAL_MIXES,
            OrderClient: ORDER_MIXES,
            MarkClient: MARK_MIXES if self.record.has_marks else [],
        }
        for region in self.cluster.regions:
            for kind, mixes in mixes_by_kind.items():
                for mix in (mix for count, mix in mixes for _ in range(count)):
                    self.start_client(kind, region, Client.work, mix)
            for prefix in (PREFIX, f"{PREFIX}slot/"):
                self.start_client(Client, region, Client.subscribe, prefix)
            if "restricted" in self.cluster.tokens:
                self.start_client(
                    AuthorizationClient,
                    region,
                    Client.work,
                    AUTHORIZATION_MIX,
                    namesake=f"{region}-{DISPATCHER}",
                )

    def start_client(self, kind, region, job, argument, namesake=None):
        name = namesake or f"{region}-{sum(it.home == region for it in self.clients)}"
        self.clients.append(kind(name, region, self.cluster, self.record, self.shared, self.seed))
        self.threads.append(started(job, self.clients[-1], argument))

    def stop_clients(self):
        self.shared.closed.set()
        for thread in self.threads:
            thread.join()

    def finish(self):
        """A last global write in each region follows its regional acks, so the log then has them."""
        for client in self.clients + self.probes:
            client.in_doubt += client.oldest()
        for thread in [started(self.settle, client) for client in self.clients + self.probes]:
            thread.join()
        regions = self.cluster.regions
        self.expect_answers(*regions)
        self.settle(*self.probes)
        head = max(row["got"].get("position") or 0 for row in self.record.rows if "got" in row)
        for number, region in enumerate(regions):
            self.watch_through(region, head, {})
            self.watch_through(region, head, {"share": f"{number}/{len(regions)}"})
        self.verify()

    def settle(self, *clients):
        """Resends whatever is still in doubt."""
        until = self.record.now() + HEALTH_TIMEOUT
        for client in clients:
            while client.in_doubt and self.record.now() < until:
                client.settle_one()

    def watch_through(self, region, head, part):
        probe, through = self.probe(region), self.shared.opened_at

        def reaches_head():
            nonlocal through
            sent = {"after": through, "prefix": PREFIX, **part}
            through = probe.http.watch(self.gateway(region), sent, lambda at: at >= head)["through"]
            return through >= head

        what = f"{region} gives {part.get('share', 'all')} of the log"
        self.expect(what, 17, reaches_head, HEALTH_TIMEOUT)

    def verify(self):
        probe, request = self.probe(self.cluster.regions[0]), {}

        def agree():
            """One step of a verify, so that one that never finishes times out."""
            nonlocal request
            got, request = probe.verify(request)
            return got.get("agree")

        self.expect("the stores agree", 15, agree)
