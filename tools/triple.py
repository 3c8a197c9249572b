#!/usr/bin/env python3
"""Finds a local cluster's capacity for one kind of load, and then offers three times that.

    triple.py --cores 2 --only gets -- meridian bench --data-scale 0.002 --secure

The load is that of `overload.toml`, without its hot transactions: contention fails those at any
load. The nodes are confined to `--cores`, and the generator has the others.

1. A first run raises the load by a seventh every 2 s. The capacity is the most that it served in
   any 3 s before calls began to fail.
2. A second offers 70% of the capacity, then 300% for `--seconds`, and then 70% again.

The aims are 80% of the capacity in every 3 s of the burst, and normal waits within 5 s of its end.
That is once failures and each p99 are within twice the worst before it, the latter plus 50 ms.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from overload import confine
from tail import nodes_under

Report = dict[str, Any]

WORKLOAD = Path(__file__).parent.parent / "testing/workloads/overload.toml"
RATES = {
    "transactions": ["per_s"],
    "conditions": ["per_s"],
    "gets": ["gets_per_s"],
    "writes": ["attributes_per_s"],
    "mix": ["per_s", "attributes_per_s", "gets_per_s", "searches_per_s", "histories_per_s"],
}
# Where the ramp begins for each core, as a multiple of the workload's rates.
FIRST_LOAD = {"transactions": 0.02, "conditions": 0.02, "gets": 0.05, "writes": 0.009, "mix": 0.005}
# Overload changes a mix, so its parts are weighed by about what each costs the nodes. A write is 1.
WORK = {"commits": 3.5, "attributes_acked": 1 / 6, "reads_answered": 0.4}
# The share of the workload's clients and subscribers, for each core.
CLIENTS = 0.016
STEP, STEP_S, STEPS = 8 / 7, 2, 17
BASE, BEFORE_S, AFTER_S = 0.7, 5, 9


def workload(args: argparse.Namespace, load: float, bursts: list[tuple[int, int, float]]) -> str:
    text = WORKLOAD.read_text().split("[[bursts]]")[0]
    for key in RATES["mix"]:
        factor = load / (CLIENTS * args.cores) if key in RATES[args.only] else 0
        (rate,) = re.findall(rf"^{key} = (.*)", text, flags=re.M)
        text = text.replace(f"\n{key} = {rate}", f"\n{key} = {float(rate) * factor}")
    text = text.replace("hot_share = 0.05", "hot_share = 0.0")
    if args.only == "conditions":
        text = text.replace("conditional_share = 0.0", "conditional_share = 1.0")
    text = re.sub(
        r"^\[(updates|transactions|reads)\]",
        rf"\g<0>\ndeadline_ms = {args.timeout_ms}",
        text,
        flags=re.M,
    )
    return text + "".join(
        f"[[bursts]]\nat_s = {at}\nfor_s = {length}\nfactor = {by}\n" for at, length, by in bursts
    )


def run(args: argparse.Namespace, text: str, seconds: int) -> Report:
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder:
        file, report = Path(folder, "workload.toml"), Path(folder, "report.json")
        file.write_text(text)
        options = [
            "--scale",
            str(CLIENTS * args.cores),
            "--duration",
            str(seconds),
            "--report",
            str(report),
        ]
        command = [*args.command, str(file), *options]
        bench = subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        )
        said = []
        for line in bench.stderr or []:
            said.append(line)
            if "offering the load" in line:
                confine(bench.pid, cores[args.cores :])
                for pid, _ in nodes_under(bench.pid):
                    confine(pid, cores[: args.cores])
        bench.wait()
        if not report.exists() or not report.read_text():
            sys.exit("".join(said[-5:]))
        return json.loads(report.read_text())


def served(report: Report) -> list[float]:
    return [sum(second[key] * work for key, work in WORK.items()) for second in report["series"]]


def in_threes(each: list[float]) -> list[float]:
    return [sum(each[start : start + 3]) / 3 for start in range(len(each) - 2)]


def find_capacity(args: argparse.Namespace) -> tuple[float, float]:
    """As a multiple of the workload's rates, and as the work that is served in a second."""
    first, seconds = FIRST_LOAD[args.only] * args.cores, STEP_S * (STEPS + 1)
    steps = [(at, seconds - at, STEP) for at in range(STEP_S, seconds, STEP_S)]
    report = run(args, workload(args, first, steps), seconds)
    each, series = served(report), report["series"]
    per_load = sum(each[1:4]) / sum(first * STEP ** (at // STEP_S) for at in range(1, 4))
    failing = [
        at for at, second in enumerate(series) if at > 1 and second["failed"] > each[at] / 200
    ]
    if not failing or failing[0] < 4:
        sys.exit(f"the capacity is outside the ramp: {[round(it) for it in each]}")
    best = max(in_threes(each[: failing[0]]))
    return best / per_load, best


def longest_p99(second: Report) -> float:
    waits = [
        wait
        for key in ("cold_p99_ms", "update_p99_ms", "get_p99_ms")
        for wait in second[key].values()
    ]
    return max(float("inf") if wait is None else wait for wait in waits)


def print_burst(args: argparse.Namespace, report: Report, capacity: float) -> None:
    series, end = report["series"], BEFORE_S + args.seconds
    during = [it / capacity for it in served(report)[BEFORE_S:end]]
    usual = 2 * max(map(longest_p99, series[1:BEFORE_S])) + 50
    failures = 2 * max(second["failed"] for second in series[1:BEFORE_S])
    is_slow = [
        second["failed"] > failures or longest_p99(second) > usual for second in series[end:]
    ]
    normal = max((nth + 1 for nth, slow in enumerate(is_slow) if slow), default=0)
    each = " ".join(f"{100 * it:.0f}" for it in during)
    print(
        f"worst 3 s {min(in_threes(during)):.0%} of [{each}];",
        f"normal after {'>' * is_slow[-1]}{normal} s (limit {usual:.0f} ms);",
        f"late {report['generator']['late_p99_ms']:.0f} ms; {len(report['breaches'])} breaches",
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--cores", type=int, required=True)
    parser.add_argument("--only", choices=RATES, default="mix")
    parser.add_argument("--seconds", type=int, default=12, help="of the burst")
    parser.add_argument(
        "--timeout-ms", type=int, default=5000, help="of every operation, in both runs"
    )
    parser.add_argument(
        "--capacity",
        type=float,
        nargs=2,
        metavar=("LOAD", "WORK"),
        help="as a first run printed it",
    )
    parser.add_argument("--keep", type=Path, metavar="REPORT")
    parser.add_argument("command", nargs="+")
    args = parser.parse_args()
    load, capacity = args.capacity or find_capacity(args)
    print(f"{args.only}: capacity {load:.4f} {capacity:.0f};", end=" ", flush=True)
    text = workload(args, BASE * load, [(BEFORE_S, args.seconds, 3 / BASE)])
    report = run(args, text, BEFORE_S + args.seconds + AFTER_S)
    if args.keep:
        args.keep.write_text(json.dumps(report))
    print_burst(args, report, capacity)


if __name__ == "__main__":
    main()
