#!/usr/bin/env python3
"""Runs a benchmark while every node goes to a new build, back and forward, and then finishes.

Make the new build with `cargo build --release --features next-release`.
Other arguments go to `meridian bench`.
"""

import argparse
import contextlib
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

NODES = [f"{region}-{number}" for number in (1, 2, 3) for region in ("east", "central", "west")]
ROUNDS = 3


def install(build: Path, binary: Path) -> None:
    Path(shutil.copy(build, f"{binary}.new")).replace(binary)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("old", "new", "workload"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--gap", type=float, default=5, help="seconds between two nodes' stops")
    parser.add_argument("--setup", type=int, default=60, help="seconds allowed for the import")
    args, others = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as temporary:
        binary, workload, run = (Path(temporary, it) for it in ("meridian", "load.toml", "run"))
        stops = (
            f'\n[[faults]]\nat_s = {args.gap * nth}\nfor_s = 1\nkind = "stop"\ntarget = "{node}"\n'
            for nth, node in enumerate(NODES * ROUNDS, 1)
        )
        workload.write_text(args.workload.read_text() + "".join(stops))
        install(args.old, binary)
        run.mkdir()
        start, duration = int(time.time()) + args.setup, args.gap * (len(NODES) * ROUNDS + 4)
        options = ["--dir", str(run), "--start-at", str(start), "--duration", str(duration)]
        with subprocess.Popen([binary, "bench", workload, *options, *others]) as bench:
            for nth, build in enumerate([args.new, args.old, args.new, args.new]):
                with contextlib.suppress(subprocess.TimeoutExpired):
                    return (
                        bench.wait(start + args.gap * (len(NODES) * nth + 0.9) - time.time()) or 1
                    )
                install(build, binary)
            cluster = next(run.rglob("cluster.toml"))
            finish = subprocess.run([binary, "--cluster", cluster, "upgrade", "finish"])
        return bench.returncode or finish.returncode


if __name__ == "__main__":
    sys.exit(main())
