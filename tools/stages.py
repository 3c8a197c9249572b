#!/usr/bin/env python3
"""Runs one benchmark, and prints the cores that each kind of thread spent on each stage.

usage: tools/stages.py BINARY WORKLOAD SECONDS [bench options]. It needs Linux and `perf`.
A sample counts for the first stage whose pattern matches its function's name.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

HERTZ = 199
STAGES = {
    "switch": r"\[k\].*(task_switch|spin_unlock|sched|futex|wake)",
    "pages": r"\[k\].*(irqentry_exit|fault|clear_.*page|post_alloc|folio|pte|memcg|rmqueue)",
    "disk": r"\[k\].*(iowrite|ext4|blk_|bio_|iomap|virt|gup_|filemap|xas_)",
    "kcopy": r"\[k\].*(_copy_|movs)",
    "kernel": r"\[k\]",
    "unzstd": r"ZSTD_(decomp|buildFSE|exec|safecopy)|HUF_(decomp|read)",
    "zstd": r"ZSTD|HUF_|FSE_|HIST_",
    "malloc": r" _?mi_|raw_vec",
    "copy": r"memmove|memset|memcpy",
    "cmp": r"memcmp",
    "utf8": r"utf8",
    "refs": r"bytes::bytes",
    "hash": r"xxh|crc|sha2",
    "dedup": r"dedup",
    "screen": r"screen",
    "splice": r"splice",
    "unpack": r"unpacked",
    "feed": r"::feed",
    "fsst": r"kv::symbols",
    "cells": r"kv::columns",
    "kv": r"stores::kv",
    "memtable": r"memtable|disk::arena",
    "sst": r"storage::engine",
    "index": r"stores::(index|terms)|::words",
    "parquet": r"parquet",
    "archive": r"stores::archive",
    "stream": r"stores::stream",
    "codec": r"postcard|serde|codec|entity::",
    "tokio": r"tokio|mio::|poll_fn|clock_gettime",
    "server": r"meridian_server",
    "roles": r"meridian",
    "maps": r"hashbrown|indexmap|btree|hash::",
    "sort": r"::sort",
    "other": r"",
}


def kind_of(thread: str) -> str:
    return re.sub(r"-\d+$", "", thread)


def hundredths(cores: dict[str, float]) -> str:
    ordered = sorted(cores.items(), key=lambda item: -item[1])
    return " ".join(f"{name} {100 * used:.0f}" for name, used in ordered if used >= 0.03)


def run(folder: Path, binary: str, workload: str, seconds: str, *options: str) -> None:
    log = folder / "log"
    flags = ["--duration", seconds, "--report", str(folder / "report"), *options]
    with log.open("w") as out:
        bench = subprocess.Popen([binary, "bench", workload, *flags], stdout=out, stderr=out)
    while "offering the load" not in log.read_text():
        if bench.poll() is not None:
            sys.exit(log.read_text())
        time.sleep(0.1)
    nodes = subprocess.check_output(["pgrep", "-d,", "-P", str(bench.pid)], text=True).strip()
    record = (
        f"perf record -q -N -e cpu-clock -F {HERTZ} -p {nodes} -o {folder}/perf sleep {seconds}"
    )
    subprocess.run(record.split(), check=False)
    bench.wait()


def print_stages(folder: Path, seconds: float) -> None:
    show = f"perf report -i {folder}/perf -q -F sample,comm,sym --stdio"
    lines = subprocess.run(show.split(), capture_output=True, text=True, check=False).stdout
    threads: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for count, thread, name in re.findall(r"^ *(\d+) +(\S+) +(\[.*)", lines, re.MULTILINE):
        stage = next(stage for stage, pattern in STAGES.items() if re.search(pattern, name))
        kind = re.sub(r"front|bulk|hub", "gateways+hubs", kind_of(thread))
        threads[kind][stage] += int(count) / HERTZ / seconds
    for kind, stages in sorted(threads.items(), key=lambda it: -sum(it[1].values())):
        if hundredths(stages):
            print(f"{kind} {100 * sum(stages.values()):.0f}: {hundredths(stages)}")


def print_report(folder: Path) -> None:
    report = json.loads((folder / "report").read_text())
    total: dict[str, float] = defaultdict(float)
    most: dict[str, float] = defaultdict(float)
    for node in report["nodes"]:
        for thread, cores in node.get("thread_cores", {}).items():
            total[kind_of(thread)] += cores
            most[kind_of(thread)] = max(most[kind_of(thread)], cores)
    print(f"threads: {hundredths(total)}\nbusiest: {hundredths(most)}")
    for wait in ("cold_p99_ms", "get_p99_ms"):
        print(wait, *(round(second[wait]["east"] or -1) for second in report["series"]))
    print("late_ms", *(round(second["generator_late_max_ms"]) for second in report["series"]))
    hops = report.get("hops", {}).items()
    print("hops", *(f"{hop} {max(it['p99_ms'].values(), default=0):.0f}" for hop, it in hops))
    print("MiB", *(round(node["peak_rss_mib"]) for node in report["nodes"][:3]))
    waits = [round(it or -1) for it in report["transactions"]["cold"]["p99_ms"].values()]
    print(f"p99 {waits} breaches {len(report['breaches'])} cores {report['server_cores']:.2f}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        run(Path(temporary), *sys.argv[1:])
        print_stages(Path(temporary), float(sys.argv[3]))
        print_report(Path(temporary))
