"""Times a dispatcher's searches while `meridian bench` runs, and counts the nodes' cores.

    python3 time_searches.py BINARY ordered|plain SECONDS WORKLOAD [BENCH OPTIONS]

With `ordered`, `eta` is ordered. Cores are counted in the first half of the run, and searches are
timed in the second. It needs only Python's standard library.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import suppress
from http.client import HTTPConnection
from pathlib import Path

LOADED, ETA = {"status": "loaded"}, {"attribute": "eta"}
TEN, COUNT = {"attributes": ["eta"], "limit": 10}, {"count": True, "limit": 0}
OVERDUE = LOADED | {"eta": {"less_than": "2027-01-15"}}
SEARCHES = {
    "ten most overdue": {"where": OVERDUE, "sort": ETA, **TEN},
    "ten last due": {"where": LOADED, "sort": ETA | {"descending": True}, **TEN},
    "count of a status": {"where": LOADED, **COUNT},
    "ten least overdue": {"where": OVERDUE, "sort": ETA | {"descending": True}, **TEN},
    "count of a range": {"where": OVERDUE, **COUNT},
    "any ten, for comparison": {"where": LOADED, **TEN},
}


def call(address: str, name: str, body: dict) -> dict:
    connection = HTTPConnection(address)
    connection.request("POST", f"/v1/{name}", json.dumps({"timeout_ms": 20_000} | body))
    return json.load(connection.getresponse())


def cpu_seconds(parent: int) -> float:
    """Of a process's living children."""
    children = subprocess.run(["pgrep", "-P", str(parent)], capture_output=True, text=True).stdout
    stats = (Path(f"/proc/{it}/stat").read_text().rpartition(")")[2] for it in children.split())
    return sum(int(it) for stat in stats for it in stat.split()[11:13]) / os.sysconf("SC_CLK_TCK")


def time_searches(address: str, searches: dict[str, dict], seconds: float) -> None:
    end, counts = time.monotonic() + seconds, {}
    waits: dict[str, list[float]] = {name: [] for name in searches}
    while time.monotonic() < end:
        for name, search in searches.items():
            began, answer = time.monotonic(), call(address, "search", search)
            waits[name].append(float("inf") if "error" in answer else time.monotonic() - began)
            counts[name] = answer.get("count", len(answer.get("entities", [])))
    for name, times in waits.items():
        p50, p99 = (1e3 * sorted(times)[int(share * len(times))] for share in (0.5, 0.99))
        print(
            f"{name}: {counts[name]} hits, {len(times)} calls, first {1e3 * times[0]:.0f},",
            f"p50 {p50:.1f}, p99 {p99:.1f} ms",
        )


def loaded_gateway(folder: str) -> str | None:
    """The import takes position 1, and only the workload's writes go far beyond."""
    with suppress(OSError, StopIteration):
        nodes = tomllib.loads(next(Path(folder).glob("*/cluster.toml")).read_text())["nodes"]
        address = next(node["api"] for node in nodes if "gateway" in node["roles"])
        if call(address, "read", {"entities": ["any"]}).get("position", 0) > 10_000:
            return address
    return None


def measure(bench: int, address: str, kind: str, seconds: float) -> None:
    time.sleep(5)
    before = cpu_seconds(bench)
    time.sleep(seconds / 2 - 5)
    print(f"{kind}: {(cpu_seconds(bench) - before) / (seconds / 2 - 5):.2f} cores")
    if kind == "ordered":
        time_searches(address, SEARCHES, seconds / 2 - 2)


def main(binary: str, kind: str, seconds: str, *workload: str) -> None:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        command = [binary, "bench", *workload, "--duration", seconds, "--dir", folder]
        with subprocess.Popen(command + ["--ordered=eta"] * (kind == "ordered")) as bench:
            while not (address := loaded_gateway(folder)):
                assert bench.poll() is None, "the benchmark ended before its load began"
                time.sleep(0.5)
            measure(bench.pid, address, kind, float(seconds))


if __name__ == "__main__":
    main(*sys.argv[1:])
