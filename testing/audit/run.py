"""Breaks a demo cluster under load, and checks what its clients saw. See README.md."""

import argparse
import contextlib
import random
import shutil
import sys
import tempfile
from pathlib import Path

from link_faults import LINK_FAULTS, REGIONAL_SHARES
from check import judge
from demo import Demo
from faults import STORIES, Operator
from targeted_faults import TARGETED_FAULTS
from liveness import LivenessProbe
from grey_faults import SECURED, GREY_FAULTS, the_authority_is_replaced
from wire import Record

PLAIN = STORIES + TARGETED_FAULTS + GREY_FAULTS + LINK_FAULTS
NAMES = {story.__name__: story for story in PLAIN + SECURED}


def tell_stories(op, stories, pulse):
    for story in stories:
        # A pulse could not follow a change of secrets.
        is_rekeyed = story is the_authority_is_replaced
        share = op.town.regional_share = REGIONAL_SHARES.get(story, 1)
        with contextlib.nullcontext() if is_rekeyed else pulse.taken(share == 1):
            op.wait(1, 3)
            op.note(f"== {story.__name__}")
            story(op)
            op.recover()


def audit(op, stories):
    if op.demo.tls:
        op.mint_all()
        op.mint_bad_tokens()
    op.open_town()
    pulse = LivenessProbe(op.demo, op.record)
    try:
        tell_stories(op, stories, pulse)
    except RuntimeError as error:
        op.note(str(error), "crash")
    op.close_town()
    pulse.join_the_record()
    op.finish()
    for line in op.demo.crashes():
        op.note(line, "crash")


def chosen_stories(args):
    if args.story:
        return [NAMES[name] for name in args.story]
    stories = PLAIN + SECURED * args.secure
    part, parts = map(int, args.part.split("/"))
    return random.Random(args.seed).sample(stories, len(stories))[part::parts]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the `meridian` to audit")
    parser.add_argument("--seed", type=int, default=1, help="picks the faults and the requests")
    parser.add_argument("--secure", action="store_true", help="with TLS and tokens")
    parser.add_argument(
        "--nodes",
        type=int,
        choices=(3, 6),
        default=3,
        help="in a region; of 6, three are only hubs",
    )
    parser.add_argument("--part", default="0/1", metavar="I/N", help="tell one Nth of the stories")
    parser.add_argument(
        "--story", action="append", choices=NAMES, metavar="NAME", help="tell only these"
    )
    parser.add_argument(
        "--keep", type=Path, metavar="FOLDER", help="work here, and keep the record"
    )
    args = parser.parse_args()

    folder = args.keep or Path(tempfile.mkdtemp(prefix="meridian-audit-"))
    print(f"The cluster and the record are in {folder}")
    demo, record = Demo(args.binary, folder, args.secure, args.nodes), Record()
    try:
        demo.start()
        audit(Operator(demo, record, args.seed), chosen_stories(args))
    finally:
        demo.kill()
        record.save(folder / "record.jsonl.gz")
        record.save_pairs(folder / "pairs.jsonl")
    passed = judge(record.rows)
    if passed:
        for spent in [folder / node for node in demo.machines()] if args.keep else [folder]:
            shutil.rmtree(spent)
    print("PASSED" if passed else f"FAILED; see {folder}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
