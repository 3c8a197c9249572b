"""Loads a cluster that somebody else breaks, and checks what its clients saw. See README.md."""

import argparse
import itertools
import signal
import sys
import time
from pathlib import Path

from auditor import Auditor
from check import check_record
from clients import FINAL
from cluster import Cluster
from wire import Record

POLL_SECONDS = 0.5
SHORTEST_STALL = 2


class Observer(Auditor):
    """It knows of faults only what `meridian status` shows, and excuses only what it was told of."""

    def __init__(self, cluster, record, seed, destroyed):
        super().__init__(cluster, record, seed)
        self.unseen, self.findings, self.epochs, self.heads = list(destroyed), None, {}, {}

    def poll_status(self):
        status = self.cluster.status()
        findings = "; ".join(it["headline"] for it in status.get("findings", []))
        if findings != self.findings:
            self.findings = findings
            self.note(findings or "Healthy")
        roles = [
            it for node in status.get("nodes", []) for it in (node["status"] or {}).get("roles", [])
        ]
        hubs = [it["status"] for it in roles if it["status"] and it["status"]["role"] == "hub"]
        for number, region in enumerate(self.cluster.regions):
            for hub in hubs:
                self.follow(
                    region, hub["blocks"][number]["origin"]["epoch"], hub["certified"]["position"]
                )
        return status.get("healthy")

    def follow(self, region, epoch, position):
        """A rebuild begins a new epoch. Nothing that a hub had certified before then can be lost."""
        before = self.epochs.setdefault(region, epoch)
        if epoch == before:
            self.heads[region] = max(self.heads.get(region, 0), position)
        elif epoch > before:
            self.epochs[region] = epoch
            if region in self.unseen:
                self.unseen.remove(region)
                loss = {"region": region, "at": self.record.now(), "head": self.heads[region]}
                self.note(f"{region} is being rebuilt", "destruction", **loss)
            else:
                self.note(f"{region} is being rebuilt, and was not said to be destroyed", "crash")

    def observe(self, seconds, timeout):
        self.expect_health(timeout)
        self.poll_status()
        self.start_clients()
        for asked in (signal.SIGINT, signal.SIGTERM):
            signal.signal(asked, lambda *_: self.shared.closed.set())
        began = self.note(f"== the load begins, at Unix time {time.time():.1f}")["end"]
        while self.record.now() < began + seconds and not self.shared.closed.is_set():
            time.sleep(POLL_SECONDS)
            self.poll_status()
        ended = self.note("== the load ends")["end"]
        self.stop_clients()
        self.expect("healthy", 22, self.poll_status, timeout)
        for region in self.unseen:
            self.note(f"{region} was said to be destroyed, and was never rebuilt", "crash")
        self.finish()
        self.show_stalls(began, ended)

    def show_stalls(self, began, ended):
        """Only whoever made the faults can say whether these were allowed."""
        services = {
            "verdict": lambda row: row["kind"] == "transact",
            "regional ack": lambda row: row["sent"].get("ack") == "regional",
            "read": lambda row: row["kind"] == "read",
        }
        answers = [row for row in self.record.rows if row.get("status") in FINAL]
        for region, (service, gives) in itertools.product(self.cluster.regions, services.items()):
            times = [row["end"] for row in answers if row["region"] == region and gives(row)]
            gaps = itertools.pairwise([began, *sorted(it for it in times if it < ended), ended])
            if spans := [f"{a:.1f} to {b:.1f}" for a, b in gaps if b - a > SHORTEST_STALL]:
                print(f"{region} gave no {service} from {', '.join(spans)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="a `meridian`, for its `status`")
    parser.add_argument("cluster", help="the cluster file; any secrets are beside it")
    parser.add_argument("out", type=Path, help="a folder for the record and Porcupine's part of it")
    parser.add_argument("--duration", type=float, default=300, help="seconds of load")
    parser.add_argument("--seed", type=int, default=1, help="picks the requests")
    parser.add_argument(
        "--destroyed",
        action="append",
        default=[],
        metavar="REGION",
        help="it will be destroyed and rebuilt, and may lose its unmerged regional acks; once for each time",
    )
    parser.add_argument(
        "--wrong-dates", action="store_true", help="nodes may think that a good token has expired"
    )
    parser.add_argument(
        "--timeout", type=float, default=300, help="seconds to wait for health, before and after"
    )
    parser.add_argument("--record", type=Path, help="keep the whole record here, not in the folder")
    args = parser.parse_args()

    cluster, record = Cluster(args.binary, args.cluster), Record()
    cluster.load()
    if unknown := set(args.destroyed) - set(cluster.regions):
        parser.error(f"the cluster has no region called {min(unknown)}")
    if args.wrong_dates:
        for is_ahead in (False, True):
            record.add("fault", fault="wrong date", nodes=cluster.nodes(), is_ahead=is_ahead)
    args.out.mkdir(parents=True, exist_ok=True)
    try:
        Observer(cluster, record, args.seed, args.destroyed).observe(args.duration, args.timeout)
    finally:
        record.save_pairs(args.out / "pairs.jsonl")
        record.save(args.record or args.out / "record.jsonl.gz")
    passed = check_record(record.rows)
    print("PASSED" if passed else "FAILED")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
