#!/usr/bin/env python3
"""Runs a benchmark on this machine, and says in a few lines where its slowest transactions waited.

    tail.py [--freeze NODE] [--hops] [--seconds] [--keep REPORT] -- meridian bench WORKLOAD ...

`--freeze` stops that node for 100 ms in every 300, from when it starts. `--hops` adds, for each region,
each hop's p50 and p99 and its share of the slowest hundredth. Hops are timed apart, so that share is
an estimate: a hop's part of all the samples that were late by enough to put a transaction there.
`--seconds` adds each second's cold p99, which shows how soon a fault is gone round.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.request
from pathlib import Path

REGIONS = ("east", "central", "west")
BUCKET = re.compile(r"^meridian_hop_seconds_bucket\{(.*)\} (\d+)", re.MULTILINE)


def nodes_under(pid):
    """The process and the arguments of every node that `pid` has started, however indirectly."""
    with contextlib.suppress(OSError):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                arguments = Path(f"/proc/{child}/cmdline").read_text().split("\0")
                if "--node" in arguments:
                    yield int(child), dict(zip(arguments, arguments[1:]))
                else:
                    yield from nodes_under(child)


def freeze(run, name):
    while run.poll() is None:
        for pid in [pid for pid, given in nodes_under(run.pid) if given["--node"] == name]:
            with contextlib.suppress(ProcessLookupError):
                while run.poll() is None:
                    os.kill(pid, signal.SIGSTOP)
                    time.sleep(0.1)
                    os.kill(pid, signal.SIGCONT)
                    time.sleep(0.2)
        time.sleep(0.2)


def scrape(run):
    """Cumulative counts, by region and hop and then by each bucket's upper bound in ms."""
    counts = collections.defaultdict(collections.Counter)
    for _, given in nodes_under(run.pid):
        nodes = tomllib.loads(Path(given["--cluster"]).read_text())["nodes"]
        node = next(node for node in nodes if node["name"] == given["--node"])
        text = urllib.request.urlopen(f"http://{node['api']}/metrics").read().decode()
        for labels, count in BUCKET.findall(text):
            labels = dict(re.findall(r'(\w+)="([^"]*)"', labels))
            counts[node["region"], labels["hop"]][1000 * float(labels["le"])] += int(count)
    return counts


def quantile(counts, share):
    return min(bound for bound, count in counts.items() if count >= share * max(counts.values()))


def late_share(counts, by):
    limit = quantile(counts, 0.5) + by
    on_time = max(count for bound, count in counts.items() if bound <= limit)
    return 1 - on_time / max(counts.values())


def print_hops(before, after, cold):
    for region in REGIONS:
        hops = {hop: it - before[at, hop] for (at, hop), it in after.items() if at == region}
        hops = {hop: counts for hop, counts in hops.items() if counts and hop != "verdict"}
        by = (cold["p99_ms"][region] or 1000) - (cold["p50_ms"][region] or 0)
        late = {hop: late_share(counts, by) for hop, counts in hops.items()}
        cells = (
            f"{hop} {quantile(it, 0.5):.1f}/{quantile(it, 0.99):.0f} {late[hop] / (sum(late.values()) or 1):.0%}"
            for hop, it in hops.items()
        )
        print(f"  {region[0]}:", ", ".join(cells))


def print_waits(report):
    def ms(value):
        return "never" if value is None else f"{value:.0f}"

    def each(waits):
        return "/".join(ms(waits[region]) for region in REGIONS)

    cold, reads = report["transactions"]["cold"], report["reads"]
    print(
        f"cold p50 {each(cold['p50_ms'])} p99 {each(cold['p99_ms'])};",
        f"update p50 {each(report['updates']['p50_ms'])} p99 {each(report['updates']['p99_ms'])};",
        f"get {ms(reads['get_p99_ms'])} search {ms(reads['search_p99_ms'])};",
        f"{report['server_cores']:.1f} cores; late {report['generator']['late_p99_ms']:.1f};",
        f"{len(report['breaches'])} breaches",
    )


def print_seconds(report):
    for region in REGIONS:
        waits = (second["cold_p99_ms"].get(region) for second in report["series"])
        print(f"  {region[0]}:", *("-" if wait is None else round(wait) for wait in waits))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--freeze", metavar="NODE")
    parser.add_argument("--hops", action="store_true")
    parser.add_argument("--seconds", action="store_true")
    parser.add_argument("--keep", metavar="REPORT", type=Path)
    parser.add_argument("command", nargs="+")
    args = parser.parse_args()
    with tempfile.NamedTemporaryFile("r") as report:
        command = [*args.command, "--report", report.name]
        run = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        if args.freeze:
            threading.Thread(target=freeze, args=(run, args.freeze), daemon=True).start()
        said, scrapes = [], []
        for line in run.stderr:
            said.append(line)
            if args.hops and (load := re.search(r"offering the load for (\d+)s", line)):
                scrapes.append(scrape(run))
                time.sleep(int(load[1]) - 1)
                scrapes.append(scrape(run))
        run.wait()
        if not (text := Path(report.name).read_text()):
            sys.exit("".join(said[-5:]))
    if args.keep:
        args.keep.write_text(text)
    result = json.loads(text)
    print_waits(result)
    if scrapes:
        print_hops(*scrapes, result["transactions"]["cold"])
    if args.seconds:
        print_seconds(result)
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
