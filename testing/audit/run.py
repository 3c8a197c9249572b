"""Breaks a demo cluster under load, and checks what its clients saw. See README.md."""

import argparse
import contextlib
import random
import shutil
import sys
import tempfile
from pathlib import Path

from absence_faults import ABSENCE_FAULTS
from change_faults import CHANGE_FAULTS
from check import check_record
from copy_faults import COPY_FAULTS, HAS_DUCKDB, restore_backups
from demo import Demo
from faults import OVERLAPPING_FAULTS, Operator
from grey_faults import GREY_FAULTS, SECURED, the_authority_is_replaced
from link_faults import LINK_FAULTS, REGIONAL_SHARES
from liveness import LivenessProbe
from shard_faults import SHARD_FAULTS
from targeted_faults import TARGETED_FAULTS
from upgrade_faults import UPGRADES
from wire import Record

PLAIN = OVERLAPPING_FAULTS + TARGETED_FAULTS + GREY_FAULTS + LINK_FAULTS
PLAIN += CHANGE_FAULTS + COPY_FAULTS + SHARD_FAULTS + ABSENCE_FAULTS
NAMES = {scenario.__name__: scenario for scenario in PLAIN + SECURED + UPGRADES}


def run_scenarios(op, scenarios, liveness):
    for scenario in scenarios:
        # The liveness probe could not follow a change of secrets.
        is_rekeyed = scenario is the_authority_is_replaced
        share = op.shared.regional_share = REGIONAL_SHARES.get(scenario, 1)
        with contextlib.nullcontext() if is_rekeyed else liveness.running(share == 1):
            op.wait(1, 3)
            op.note(f"== {scenario.__name__}")
            scenario(op)
            op.recover()


def audit(op, scenarios):
    if op.demo.tls:
        op.mint_all()
        op.mint_bad_tokens()
    op.start_clients()
    liveness = LivenessProbe(op.demo, op.record)
    try:
        run_scenarios(op, scenarios, liveness)
    except RuntimeError as error:
        op.note(str(error), "crash")
    op.stop_clients()
    liveness.merge_into_record()
    op.finish()
    for line in op.demo.crashes():
        op.note(line, "crash")
    op.demo.kill()
    restore_backups(op)


def chosen_scenarios(args):
    if args.scenario:
        return [NAMES[name] for name in args.scenario]
    scenarios = PLAIN + SECURED * args.secure + UPGRADES * bool(args.next)
    part, parts = map(int, args.part.split("/"))
    return random.Random(args.seed).sample(scenarios, len(scenarios))[part::parts]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the `meridian` to audit")
    parser.add_argument("--next", metavar="BINARY", help="one with newer formats, to upgrade to")
    parser.add_argument("--seed", type=int, default=1, help="picks the faults and the requests")
    parser.add_argument("--secure", action="store_true", help="with TLS and tokens")
    parser.add_argument(
        "--nodes",
        type=int,
        choices=(3, 6),
        default=3,
        help="in a region; of 6, three are only hubs",
    )
    parser.add_argument("--cores", type=int, help="of a node; with 2, a lone hub has two threads")
    parser.add_argument("--part", default="0/1", metavar="I/N", help="run one Nth of the scenarios")
    parser.add_argument(
        "--scenario", action="append", choices=NAMES, metavar="NAME", help="run only these"
    )
    parser.add_argument(
        "--keep", type=Path, metavar="FOLDER", help="work here, and keep the record"
    )
    args = parser.parse_args()
    if {*UPGRADES} & {*chosen_scenarios(args)} and not args.next:
        parser.error("an upgrade needs --next")

    folder = args.keep or Path(tempfile.mkdtemp(prefix="meridian-audit-"))
    print(f"The cluster and the record are in {folder}")
    if not HAS_DUCKDB:
        print("Exports are not checked: this Python lacks duckdb")
    demo, record = Demo(args.binary, folder, args.secure, args.nodes, args.next), Record()
    try:
        demo.start()
        op = Operator(demo, record, args.seed)
        if args.cores:
            demo.resize(args.cores)
            op.expect_health()
        audit(op, chosen_scenarios(args))
    finally:
        demo.kill()
        record.save(folder / "record.jsonl.gz")
        record.save_pairs(folder / "pairs.jsonl")
    passed = check_record(record.rows)
    if passed:
        for spent in [folder / node for node in demo.machines()] if args.keep else [folder]:
            shutil.rmtree(spent)
    print("PASSED" if passed else f"FAILED; see {folder}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
