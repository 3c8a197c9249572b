"""Adds up some records, for docs/guide/promises.md: python3 testing/audit/totals.py RECORD..."""

import gzip
import json
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from checks import CALLS


def tally(path):
    calls, faults, waits = Counter(), Counter(), Counter()
    with gzip.open(path) as lines:
        for row in (json.loads(line) for line in lines if b'"kind": "watch"' not in line[:40]):
            if row["kind"] in CALLS:
                calls[row["kind"]] += 1
            elif row["kind"] == "fault":
                faults[row["fault"]] += 1
            elif row["kind"] == "expectation":
                waits |= Counter({row["what"].split()[-1]: row["end"] - row["start"]})
    return calls, faults, waits


if __name__ == "__main__":
    with ProcessPoolExecutor() as pool:
        calls, faults, waits = zip(*pool.map(tally, sys.argv[1:]))
    for name, counts in (("calls", sum(calls, Counter())), ("faults", sum(faults, Counter()))):
        print(f"{counts.total()} {name}: {dict(counts.most_common())}")
    for what in ("answers", "healthy"):
        print(f"longest wait for {what}: {max(it[what] for it in waits):.1f} s")
