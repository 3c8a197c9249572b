"""Times one task of the Kafka connector at a tenth of the peak's updates and transactions.

    python time_kafka.py target/release/meridian changes|state SECONDS

One connector follows the load, and its lag is printed. Another is stopped meanwhile, and then
catches up as fast as it can, which gives one task's rate.
Meridian is one node, with 420,000 shipments.
"""

import re
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from statistics import median

from meridian import update

import harness
from harness import ROOT, Cluster, Process, eventually
from kafka_servers import Kafka, java, running_kafka
from time_drivers import processor_seconds
from tools import output

SHARES, SECONDS_TO_SET_UP = 16, 12
FOR_ONE_NODE = {
    "names": '["local"]',
    "share": "[1.0]",
    "round_trip_ms": "[]",
    "writes_per_call": "20",
}
WITHOUT_READS = dict.fromkeys(
    ["gets_per_s", "searches_per_s", "histories_per_s", "subscribers"], "0"
)


def workload(folder: Path) -> Path:
    text = (ROOT / "testing/workloads/peak.toml").read_text()
    for name, value in (FOR_ONE_NODE | WITHOUT_READS).items():
        text = re.sub(rf"^{name} = .*", f"{name} = {value}", text, flags=re.MULTILINE)
    (folder / "workload.toml").write_text(text)
    return folder / "workload.toml"


def records_in(kafka: Kafka, topic: str) -> int:
    """The markers of transactions count too, but there are few of them."""
    tool = java("org.apache.kafka.tools.GetOffsetShell")
    ends = output(*tool, "--bootstrap-server", kafka.address, "--topic", topic)
    return sum(int(it.rpartition(":")[2]) for it in ends.split())


def follow_load(kafka: Kafka, node: Cluster, records: str, seconds: str) -> None:
    """The connectors start after the benchmark's import, which they would take for a gap."""
    begins = time.time() + SECONDS_TO_SET_UP
    command = [harness.BINARY, "bench", workload(kafka.folder), "--cluster", node.file]
    command += "--dir", kafka.folder, "--duration", seconds, "--start-at", round(begins)
    command += "--scale", "0.1", "--data-scale", "0.001", "--check-share", "0.01"
    settings = {"meridian.gateways": node.url(), "meridian.shares": SHARES}
    settings |= {"meridian.records": records, "tasks.max": 1}
    with Process(command, kafka.folder / "bench.log") as bench:
        bench.until_logged("connecting")
        settings["meridian.start"] = node.client().read("-", latest=True).position
        for name in "late", "live":
            kafka.configure(name, settings)
            eventually("it has started", partial(kafka.has_passed, name, 0, SHARES))
        kafka.call("PUT", "/connectors/late/stop")
        assert time.time() < begins, "the load began before the connectors"
        time.sleep(begins - time.time())
        with kafka.workers[0].lag("live", every_ms=1_000) as lag:
            bench.until_logged("waiting for the cluster")
            lags = lag.readings()
        assert bench.child.wait() == 0
        print(*bench.logged("offered"), sep="\n")
    print(f"lag in seconds: median {median(lags)}, most {max(lags)}, last {lags[-1]}")


def catch_up(kafka: Kafka, node: Cluster) -> None:
    in_every_share = [update(f"end/{it}").set(n=1) for it in range(1_000)]
    end = node.client().write_if([], in_every_share).position
    kafka.call("PUT", "/connectors/live/stop")
    worker = kafka.workers[0].child.pid
    began, before = time.monotonic(), processor_seconds(worker)
    kafka.call("PUT", "/connectors/late/resume")
    while not kafka.has_passed("late", end, SHARES):
        assert not any("trace" in it for it in kafka.tasks("late"))
        time.sleep(0.5)
    took, spent = time.monotonic() - began, processor_seconds(worker) - before
    count = records_in(kafka, "late")
    print(f"caught up on {count} records in {took:.1f} s, or {count / took:.0f} a second,", end=" ")
    print(f"with {1e6 * spent / count:.0f} µs of the worker's processor time for each")


def main(binary: str, records: str, seconds: str) -> None:
    harness.BINARY = Path(binary).absolute()
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster.alone(Path(folder) / "node") as node,
        running_kafka(Path(folder), options=("-Xmx2g",)) as kafka,
    ):
        follow_load(kafka, node, records, seconds)
        catch_up(kafka, node)


if __name__ == "__main__":
    main(*sys.argv[1:])
