"""Checks a record against the promises: python3 testing/audit/check.py RECORD"""

import gc
import gzip
import json
import sys
from collections import Counter

import api_checks
import checks
import copy_checks
import order_checks
import planted
import query_checks
from adversarial_clients import CRATES
from library_checks import LIBRARY_CHECKS, library_plants
from mark_checks import MARK_CHECKS
from replay import Replay, id_of

SHOWN = 3
HTTP_CHECKS = checks.CHECKS + api_checks.API_CHECKS + order_checks.ORDER_CHECKS
HTTP_CHECKS += copy_checks.COPY_CHECKS + query_checks.QUERY_CHECKS + MARK_CHECKS


def check_record(rows):
    """Prints what it finds, and returns whether the record passed."""
    replay = Replay(rows)
    describe(replay)
    passed = True
    is_of_libraries = any(replay.of("libraries"))
    for check in LIBRARY_CHECKS if is_of_libraries else HTTP_CHECKS:
        breaches = list(check(replay))
        print(f"{check.__name__}: {len(breaches) or 'no'} breaches")
        for what, evidence in breaches[:SHOWN]:
            print(f"    {what[:500]}\n        {json.dumps(evidence)[:1500]}")
        passed &= not breaches
    plants = [library_plants] if is_of_libraries else planted.HTTP_PLANTS
    return passed and catches_plants(replay, plants)


def describe(replay):
    for kind in (*checks.CALLS, "scan"):
        endings = Counter(row["got"].get("outcome") or row["status"] for row in replay.of(kind))
        print(f"{kind}: {dict(endings.most_common())}")
    acks = Counter(row["sent"].get("ack", "global") for row in replay.answered("write"))
    print(f"acks of plain writes: {dict(acks)}")
    print(
        f"of those, through /v1/writes: {sum('in_bulk' in row for row in replay.answered('write'))}"
    )
    lost = [row for row in replay.answered("write") if replay.loss_of(row)]
    print(f"entries: {len(replay.log)}, in {len(list(replay.of('watch')))} watches")
    print(f"requests sent more than once: {sum(len(sends) > 1 for sends in replay.sends.values())}")
    print(f"regional acks given up with a destroyed region: {len(lost)}")
    refused = [
        row for row in replay.of(*checks.CALLS) if row["status"] == 400 and row["bookmark_row"]
    ]
    print(f"bookmarks refused because of those: {sum('bad' not in row for row in refused)}")
    print(
        f"writes resent to a rebuilt region: {sum(map(straddles(replay), replay.sends.values()))}"
    )
    verdicts = [row["got"] for row in replay.of("transact")]
    print(f"rejections held until stale: {sum('read_again' in got for got in verdicts)}")
    errors = [got["error"]["message"] for got in verdicts if "error" in got]
    print(f"refusals by a full wait queue: {sum('waiting to write' in it for it in errors)}")
    print(f"verifies: {sum('agree' in row['got'] for row in replay.of('verify'))}")
    describe_adversarial(replay)
    describe_order(replay)
    if waits := [
        (wait, requirement["bound"]) for requirement, wait, _ in checks.stalls(replay) if wait
    ]:
        wait, bound = max(waits, key=lambda it: it[0] / it[1])
        print(f"spans of required progress: {len(waits)}; the worst stall: {wait:.2f} s of {bound}")
    if copies := Counter(row["kind"] for row in replay.of("backup", "restore", "export")):
        print(f"copies: {dict(copies)}")
    if faults := Counter(row["fault"] for row in replay.of("fault")):
        print(f"faults: {dict(faults)}")


def describe_adversarial(replay):
    for name, note in (("requests under a used id", "reuses"), ("twins", "is_twin")):
        rows = (row for row in replay.of("write", "transact") if row.get(note))
        print(f"{name}: {dict(Counter(row['status'] for row in rows).most_common())}")
    pages = [row for row in replay.of(*checks.QUERIES) if row.get("bad") and "after_page" in row]
    print(f"misused page tokens: {len(pages)}")
    bare = [row for row in replay.of("transact") if row["got"].get("values_omitted")]
    firsts = sum(len(replay.sends[id_of(row["sent"])]) == 1 for row in bare)
    print(f"verdicts without their values: {len(bare)}, of which {firsts} had been sent only once")
    conflicts = (row["got"].get("conflicts") for row in replay.of("transact"))
    lone = sum(len(it) == 1 and it[0]["entity"] in CRATES for it in conflicts if it)
    print(f"rejections for one attribute that is seldom written: {lone}")


def describe_order(replay: Replay) -> None:
    kinds = {
        "guessed positions": replay.guess_of,
        "reads at a time": lambda row: "at_time" in row["sent"],
        "conditions after writes": lambda row: "after_writes" in str(row["sent"].get("conditions")),
        "searches of new indexes": lambda row: "needs" in row,
        "sorted searches": lambda row: "sort" in row["sent"],
        "reads with pending values": lambda row: "pending" in row["got"],
        "stamped ids": lambda row: "stamp" in row["sent"].get("id", {}),
    }
    for name, is_one in kinds.items():
        statuses = Counter(row["status"] for row in replay.of(*checks.CALLS) if is_one(row))
        print(f"{name}: {dict(statuses.most_common())}")
    print(f"repeats of an entity in one call: {len([*order_checks.repeats_in_one_call(replay)])}")


def straddles(replay):
    """Whether a write was acked both before and after its region was destroyed."""

    def test(sends):
        acks = [row for row in sends if row["kind"] == "write" and row["status"] == 200]
        losses = [loss for loss in replay.destructions if loss["region"] == sends[0]["region"]]
        return bool(acks) and any(acks[0]["end"] < it["at"] < acks[-1]["end"] for it in losses)

    return test


def catches_plants(replay, plants):
    """A breach that cannot be planted fails too: its check had nothing to check in this record."""
    results = dict(planted.try_all(replay, plants))
    print(f"planted breaches caught: {sum(map(bool, results.values()))} of {len(results)}")
    for name, caught in results.items():
        if not caught:
            print(f"    {'NO PLACE in this record for' if caught is None else 'MISSED'} {name}")
    return all(results.values())


if __name__ == "__main__":
    gc.disable()
    with gzip.open(sys.argv[1]) as lines:
        sys.exit(0 if check_record([json.loads(line) for line in lines]) else 1)
