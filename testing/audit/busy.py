"""Runs scenarios of the audit while the client libraries keep the cluster busy. See README.md.

Arguments that it does not know go to the Go program in ../interop/busy.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import checks
from clients import SharedState
from demo import REGIONS, Demo
from faults import Operator
from liveness import LivenessProbe
from replay import Replay
from run import NAMES, run_scenarios
from wire import Record

PROGRAM = Path(__file__).parent.parent / "interop/busy"


def load_through(op: Operator, scenarios: list[str], options: list[str]) -> bool:
    """Returns whether the libraries' record passed, and the scenarios' expectations were met."""
    demo, program = op.demo, op.demo.folder / "busy"
    subprocess.run(["go", "build", "-C", PROGRAM, "-buildvcs=false", "-o", program], check=True)
    regions = [",".join(demo.addresses[node] for node in demo.nodes(it)) for it in REGIONS]
    op.shared = SharedState(REGIONS, demo.status()["position"])
    liveness = LivenessProbe(demo, op.record)
    words = [program, "-keep", demo.folder / "record.json", *options, *regions]
    with subprocess.Popen(words, stdin=subprocess.PIPE) as load:
        run_scenarios(op, [NAMES[name] for name in scenarios], liveness)
    liveness.merge_into_record()
    for line in demo.crashes():
        op.note(line, "crash")
    replay = Replay(op.record.rows)
    misses = [*checks.progress_is_made(replay), *checks.progress_is_prompt(replay)]
    for miss in misses:
        print("BREACH of", *miss)
    return load.returncode == 0 and not misses


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("binary", help="the `meridian` to check")
    parser.add_argument("--next", metavar="BINARY", help="one with newer formats, to upgrade to")
    parser.add_argument("--seed", type=int, default=1, help="picks the faults")
    parser.add_argument("--scenario", action="append", choices=NAMES, metavar="NAME", required=True)
    args, options = parser.parse_known_args()
    folder = Path(tempfile.mkdtemp(prefix="meridian-busy-"))
    demo = Demo(args.binary, folder, is_secure=False, size=3, next_binary=args.next)
    try:
        demo.start()
        passed = load_through(Operator(demo, Record(), args.seed), args.scenario, options)
    finally:
        demo.kill()
    if passed:
        shutil.rmtree(folder)
    print("PASSED" if passed else f"FAILED; see {folder}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
