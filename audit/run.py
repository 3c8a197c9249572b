"""Breaks a demo cluster under load, and checks what its clients saw. See README.md."""

import argparse
import itertools
import shutil
import sys
import tempfile
from pathlib import Path

from check import judge
from demo import Demo
from faults import STORIES, Operator
from hunts import HUNTS
from wire import Record


def tell_stories(op, stories, seconds):
    until = op.record.now() + seconds
    for story in itertools.cycle(op.random.sample(stories, len(stories))):
        op.wait(1, 3)
        if op.record.now() > until:
            return
        op.note(f"== {story.__name__}")
        story(op)
        op.recover()


def audit(op, stories, seconds):
    op.open_town()
    try:
        tell_stories(op, stories, seconds)
    except RuntimeError as error:
        op.note(str(error), "crash")
    op.close_town()
    op.finish()
    for line in op.demo.crashes():
        op.note(line, "crash")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the `meridian` to audit")
    parser.add_argument("--seed", type=int, default=1, help="picks the faults and the requests")
    parser.add_argument(
        "--duration", type=float, default=300, help="begin stories for this many seconds"
    )
    names = {story.__name__: story for story in STORIES + HUNTS}
    parser.add_argument(
        "--story", action="append", choices=names, metavar="NAME", help="only these"
    )
    parser.add_argument(
        "--keep", action="store_true", help="keep the record and the disks of a run that passes"
    )
    args = parser.parse_args()

    folder = Path(tempfile.mkdtemp(prefix="meridian-audit-"))
    print(f"The cluster and the record are in {folder}")
    demo, record = Demo(args.binary, folder), Record()
    try:
        demo.start()
        audit(
            Operator(demo, record, args.seed),
            [names[name] for name in args.story or names],
            args.duration,
        )
    finally:
        demo.kill()
        record.save(folder / "record.jsonl.gz")
        record.save_pairs(folder / "pairs.jsonl")
    passed = judge(record.rows)
    if passed and not args.keep:
        shutil.rmtree(folder)
    print("PASSED" if passed else f"FAILED; see {folder}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
