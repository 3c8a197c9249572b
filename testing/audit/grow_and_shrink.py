"""Grows a cluster, reshards it, indexes it and shrinks it again, under the benchmark's load.

    python3 testing/audit/grow_and_shrink.py target/release/meridian

It runs the workload twice: once left alone, and once through the changes. It exits 1 if any answer
is wrong, any call fails or waits over a second, a cold p99 rises by over half, a node passes its
memory, or the stores disagree. Times count only on a machine that runs nothing else.
"""

import argparse
import contextlib
import json
import math
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from addresses import own_address

WORKLOAD = Path(__file__).parent.parent / "workloads/peak.toml"
FIRST_NODES = 3
LONGEST_WAIT_MS = 1000
MOST_P99_RATIO = 1.5
MOST_MEMORY_PER_CORE = 4 << 30
WARM_UP_S = 5
POLL_S = 2
WAITS = ("cold_max_ms", "update_max_ms", "read_max_ms")

Json = dict[str, Any]


@dataclass
class Run:
    """One run of the benchmark, on a cluster of its own."""

    binary: str
    cluster: Path
    began: float
    seconds: int
    failed: list[str] = field(default_factory=list)
    steps: dict[str, tuple[float, float]] = field(default_factory=dict)
    most_resident: int = 0
    report: Json = field(default_factory=dict)

    def command(self, *words: str) -> list[str]:
        return [self.binary, *words, "--json", "--cluster", str(self.cluster)]

    def status(self) -> Json:
        status: Json = json.loads(subprocess.check_output(self.command("status")))
        sizes = [node["status"]["resident_bytes"] for node in status["nodes"] if node["up"]]
        self.most_resident = max([self.most_resident, *sizes])
        return status

    def step(self, name: str, *commands: list[str]) -> None:
        """Runs the commands together, and notes when they began and ended."""
        start = time.time() - self.began
        if start > self.seconds:
            return
        running = [
            subprocess.Popen(self.command(*it), stdout=subprocess.DEVNULL) for it in commands
        ]
        try:
            for process in running:
                while process.returncode is None and time.time() < self.began + self.seconds:
                    self.status()
                    with contextlib.suppress(subprocess.TimeoutExpired):
                        process.wait(POLL_S)
            self.failed += [name] * any(process.returncode for process in running)
        finally:
            for process in running:
                process.terminate()
        self.steps[name] = (start, time.time() - self.began)


@contextlib.contextmanager
def benchmark(args: argparse.Namespace, seconds: int) -> Iterator[Run]:
    """Yields once the load has begun. The run has its report when the block ends."""
    with tempfile.TemporaryDirectory(dir=args.dir) as folder:
        report = Path(folder, "report.json")
        command = [args.binary, "bench", str(WORKLOAD), "--dir", folder, "--report", str(report)]
        command += ["--scale", args.scale, "--data-scale", args.data_scale]
        command += ["--duration", str(seconds), "--nodes", str(FIRST_NODES)]
        bench = subprocess.Popen(command, stdout=sys.stderr, stderr=subprocess.PIPE, text=True)
        try:
            assert bench.stderr
            for line in bench.stderr:
                sys.stderr.write(line)
                if began := re.search(r"from Unix time ([\d.]+)", line):
                    break
            else:
                raise SystemExit("the load never began")
            run = Run(
                args.binary, next(Path(folder).glob("*/cluster.toml")), float(began[1]), seconds
            )
            yield run
            sys.stderr.writelines(bench.stderr)
            run.report = json.loads(report.read_text())
        finally:
            bench.terminate()
            bench.wait()


def change(run: Run, nodes: int) -> None:
    status, extra = run.status(), nodes - FIRST_NODES
    regions = [region["name"] for region in status["regions"]]
    machines = [own_address() for _ in range(extra * len(regions))]
    added = [f"{it}={','.join(machines[nth :: len(regions)])}" for nth, it in enumerate(regions)]
    names = [f"{it}-{FIRST_NODES + 1 + nth}" for it in regions for nth in range(extra)]

    def reshard(times: int) -> list[str]:
        return ["reshard", *(f"--{kind}={times * n}" for kind, n in status["shards"].items())]

    time.sleep(WARM_UP_S)
    run.step("grow", ["node", "add", *added])
    run.step("split", reshard(2))
    run.step("index", ["index", "add", "location", "--kind", "exact"])
    run.step("merge", reshard(1))
    run.step("shrink", *(["node", "remove", it] for it in names))


def worst(by_region: Json) -> float:
    """A wait that never ended is null in the report."""
    return max(math.inf if it is None else it for it in by_region.values())


def judge(still: Json, run: Run, budget: int) -> list[str]:
    """Prints the figures, and returns the limits that they pass."""
    report, misses = run.report, [f"{name} failed" for name in run.failed]
    usual = statistics.mean(worst(it["cold_p99_ms"]) for it in still["series"])
    print("step     seconds  cold p99, mean of seconds  longest cold, update, read (ms)")
    for name, (start, end) in {**run.steps, "all": (0, report["run"]["duration_s"])}.items():
        seconds = report["series"][int(start) : math.ceil(end)]
        if end > report["run"]["duration_s"]:
            misses.append(f"{name} ended {end:.0f} s in, after the load")
            continue
        ratio = statistics.mean(worst(it["cold_p99_ms"]) for it in seconds) / usual
        waits = [max(worst(it[key]) for it in seconds) for key in WAITS]
        print(f"{name:8} {end - start:7.1f}  {ratio:24.2f}x ", *(f"{it:8.0f}" for it in waits))
        misses += [f"{name}: cold p99"] * (ratio > MOST_P99_RATIO)
        misses += [f"{name}: {key}" for key, it in zip(WAITS, waits) if it > LONGEST_WAIT_MS]
    for region, alone in still["transactions"]["cold"]["p99_ms"].items():
        changing = report["transactions"]["cold"]["p99_ms"][region] or math.inf
        print(f"cold p99 in {region}: {changing:.0f} ms, and {alone:.0f} when left alone")
        misses += [f"cold p99 in {region}"] * (changing > MOST_P99_RATIO * alone)
    print(f"largest node: {run.most_resident >> 20} of {budget >> 20} MiB")
    print(f"answers checked: {report['answers_checked']}; unanswered: {report['unanswered']}")
    misses += ["memory"] * (run.most_resident > budget)
    misses += [f"unanswered: {kind}" for kind in report["unanswered"] if kind != "hot transactions"]
    return misses + [str(it) for it in report["breaches"] + report["errors"]]


def memory_budget(cluster: Path) -> int:
    """A node takes the same share of this machine's memory as of its cores."""
    cores = min(map(int, re.findall(r"^cores = (\d+)", cluster.read_text(), re.MULTILINE)))
    total = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
    return cores * min(MOST_MEMORY_PER_CORE, total // len(os.sched_getaffinity(0)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--scale", default="0.05")
    parser.add_argument("--data-scale", default="0.005")
    parser.add_argument("--nodes", type=int, default=8, help="in each region, at its largest")
    parser.add_argument("--duration", type=int, default=300, help="must outlast the changes")
    parser.add_argument("--still", type=int, default=30, help="seconds of the run left alone")
    parser.add_argument("--dir", default="/var/tmp", help="a folder on a real disk")
    parser.add_argument("--report", type=Path, help="keep the benchmark's report here")
    args = parser.parse_args()
    with benchmark(args, args.still) as still:
        pass
    with benchmark(args, args.duration) as run:
        budget = memory_budget(run.cluster)
        change(run, args.nodes)
    if args.report:
        args.report.write_text(json.dumps({**run.report, "steps": run.steps}))
    misses = judge(still.report, run, budget)
    print("MISSED: " + "; ".join(misses) if misses else "Every limit was kept.")
    sys.exit(bool(misses))


if __name__ == "__main__":
    main()
