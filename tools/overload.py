#!/usr/bin/env python3
"""Offers `peak.toml` at and past a local cluster's capacity, with its nodes confined to a few cores.

    overload.py --cores 8 --capacity 0.12 burst -- meridian bench --data-scale 0.002 --nodes 11

hold   the capacity itself. It is the highest scale that has no refusals, and cold p99 within the floor + 100 ms.
step   from idle to 80% of it, and then a pause of one second for each node of `--pause` in turn
burst  from 70%, updates alone go to twice their rate at capacity
flood  from 70%, every rate triples

It prints a few figures for each second, or each `--every` seconds.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

from tail import REGIONS, nodes_under, print_waits

PEAK = Path(__file__).parent.parent / "testing/workloads/peak.toml"
REFUSED = re.compile(r'^meridian_calls_total\{.*call="(\w+)",outcome="overloaded".*\} (\d+)', re.MULTILINE)
WARM_UP_S = 5
PAUSE_EVERY_S = 5


def scenario(args):
    """The share of the capacity, the length of the run, and what to add to the workload."""
    burst = f"[[bursts]]\nat_s = {WARM_UP_S}\nfor_s = {args.seconds}\n"
    pauses = "".join(
        f'[[faults]]\nat_s = {PAUSE_EVERY_S * nth}\nfor_s = 1\nkind = "pause"\ntarget = "{node}"\n'
        for nth, node in enumerate(args.pause, 1)
    )
    return {
        "hold": (1, args.seconds, ""),
        "step": (0.8, PAUSE_EVERY_S * (len(args.pause) + 1), pauses),
        "burst": (0.7, args.seconds + 2 * WARM_UP_S, f"{burst}factor = {2 / 0.7}\nupdates_only = true"),
        "flood": (0.7, args.seconds + 2 * WARM_UP_S, f"{burst}factor = 3"),
    }[args.scenario]


def confine(pid, cores):
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(thread.name), cores)


def refusals(nodes):
    """By kind of call. Those of transactions include hot ones that found their wait queue full."""
    counts = collections.Counter()
    for _, given in nodes:
        listed = tomllib.loads(Path(given["--cluster"]).read_text())["nodes"]
        api = next(node["api"] for node in listed if node["name"] == given["--node"])
        for call, count in REFUSED.findall(urllib.request.urlopen(f"http://{api}/metrics").read().decode()):
            counts[call] += int(count)
    return dict(+counts)


def print_series(report, every, updates_at_capacity):
    def ms(moments, key):
        waits = [moment[key][region] for moment in moments for region in REGIONS]
        return "never" if None in waits else f"{max(waits):.0f}"

    print("second: acked as % of capacity, commits, worst cold p99, worst update p99, key-value/index lag")
    for start in range(0, len(report["series"]), every):
        moments = report["series"][start : start + every]
        acked, commits = (sum(it[key] for it in moments) / len(moments) for key in ("attributes_acked", "commits"))
        lags = "/".join(f"{max(it['store_lag_ms'][store] or 0 for it in moments):.0f}" for store in ("kv", "index"))
        waits = ms(moments, "cold_p99_ms"), ms(moments, "update_p99_ms")
        print(f"{start}: {acked / updates_at_capacity:.0%} {commits:.0f}", *waits, lags, end="; ")
    print()


def print_burst(report, seconds, updates_at_capacity):
    burst, during = report["bursts"][0], report["series"][WARM_UP_S : WARM_UP_S + seconds]
    acked = sum(moment["attributes_acked"] for moment in during) / seconds
    each = [sum(moment["updates_acked"][region] for moment in during) for region in REGIONS]
    print(
        f"burst: acked {acked / updates_at_capacity:.0%};",
        "shares " + "/".join(f"{count / sum(each):.0%}" for count in each) + ";",
        "cold p50 " + "/".join(f"{burst['cold_p50_ms'][region] or float('inf'):.0f}" for region in REGIONS),
        "p99 " + "/".join(f"{burst['cold_p99_ms'][region] or float('inf'):.0f}" for region in REGIONS) + ",",
        f"{burst['cold_failed']} failed",
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cores", type=int, required=True)
    parser.add_argument("--capacity", type=float, required=True, metavar="SCALE")
    parser.add_argument("--seconds", type=int, default=20, help="of the hold, burst or flood")
    parser.add_argument("--pause", action="append", default=[], metavar="NODE")
    parser.add_argument("--every", type=int, default=1)
    parser.add_argument("scenario", choices=["hold", "step", "burst", "flood"])
    parser.add_argument("command", nargs="+")
    args = parser.parse_args()
    share, seconds, extra = scenario(args)
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder:
        workload, report = Path(folder, "workload.toml"), Path(folder, "report.json")
        workload.write_text(PEAK.read_text() + extra)
        options = ["--scale", str(share * args.capacity), "--duration", str(seconds), "--report", report]
        command = [*args.command, workload, *options]
        run = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        said = []
        for line in run.stderr:
            said.append(line)
            if "offering the load" in line:
                nodes = list(nodes_under(run.pid))
                confine(run.pid, cores[args.cores :])
                for pid, _ in nodes:
                    confine(pid, cores[: args.cores])
                time.sleep(seconds)
                refused = refusals(nodes)
        run.wait()
        if not report.exists() or not report.read_text():
            sys.exit("".join(said[-5:]))
        result = json.loads(report.read_text())
    updates_at_capacity = tomllib.loads(PEAK.read_text())["updates"]["attributes_per_s"] * args.capacity
    print_series(result, args.every, updates_at_capacity)
    print_waits(result)
    print(f"refused {refused}; unanswered {result['unanswered']}", *result["errors"])
    if result["bursts"]:
        print_burst(result, args.seconds, updates_at_capacity)
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
