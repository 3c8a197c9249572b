"""The promises on one call's order, gaps and times. Each check yields as those of checks.py do."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime

from checks import CALLS
from clients import FINAL
from order_clients import LEAST_GAP
from replay import Replay, id_of

Breaches = Iterator[tuple[str, object]]
# How far ahead of most clocks an entry's time may be.
LEAD_SECONDS = 0.25
# A gap may be short, but the first position after it is a multiple of this.
GAPS_END_AT = 4096


def repeats_in_one_call(r: Replay) -> Iterator[tuple[dict, dict]]:
    """Each acked write that was new to its call, with the one before it there to the same entity."""
    last: dict[tuple, dict] = {}
    for row in r.of("write"):
        if row.get("in_bulk") and not row.get("bad") and r.sends[id_of(row["sent"])][0] is row:
            key = row["start"], row["sent"]["id"]["client"], row["sent"]["entity"]
            if key in last and row["status"] == 200 and not r.loss_of(row):
                yield last[key], row
            last[key] = row


def calls_keep_their_order(r: Replay) -> Breaches:
    for before, row in repeats_in_one_call(r):
        first, second = (r.logged.get(id_of(it["sent"])) for it in (before, row))
        if second and not (first and first < second):
            yield f"it is at {second}, and the write before it at {first}", (before, row)


def gaps_are_invalid(r: Replay) -> Breaches:
    """A guess far from every known position was skipped. One that no gap can cover was not."""
    honest = (row for row in r.answered(*CALLS) if not r.guess_of(row))
    known = sorted({*r.positions, *(row["got"]["position"] or 0 for row in honest)})
    for row in r.of(*CALLS):
        if guess := r.guess_of(row):
            below, above = known[bisect_right(known, guess) - 1], known[bisect_left(known, guess)]
            if row["status"] in FINAL and min(guess - below, above - guess) > LEAST_GAP:
                yield f"it was answered, though the log leaps from {below} to {above}", row
            if row["status"] == 400 and guess // GAPS_END_AT == above // GAPS_END_AT:
                yield f"it was called invalid, though the log runs from there to {above}", row


def time_of(entry: dict) -> datetime:
    return datetime.fromisoformat(entry["time"])


def times_are_true(r: Replay) -> Breaches:
    entries = [r.log[position] for position in r.positions]
    for before, entry in zip(entries, entries[1:]):
        if time_of(entry) < time_of(before):
            yield "time ran backwards", (before, entry)
    for row in r.answered("history"):
        for change in row["got"]["changes"]:
            entry = r.log.get(change["position"], change)
            if (change["time"], change["origin"]) != (entry["time"], entry["origin"]):
                yield "the archive and the stream differ on it", (change, entry)
    upset = min((row["end"] for row in r.faults("wrong date")), default=float("inf"))
    for date in r.of("date"):
        for row in r.answered("write", "transact"):
            if (entry := r.log.get(row["got"]["position"])) and row["end"] < upset:
                lead = time_of(entry).timestamp() - (date["seconds"] + row["end"] - date["end"])
                if lead > LEAD_SECONDS:
                    yield f"its time is {lead:.3f} s after its ack", (entry, row)


def times_name_positions(r: Replay) -> Breaches:
    times, named = [time_of(r.log[position]) for position in r.positions], defaultdict(set)
    for row in r.of("read"):
        if "at_time" in row["sent"]:
            asked = datetime.fromisoformat(row["sent"]["at_time"])
            count = bisect_right(times, asked)
            if row["status"] == 410 and count:
                yield "it was called too old, though the log had begun", row
            elif row["status"] == 200:
                named[asked].add(row["got"]["position"])
                if bisect_right(r.positions, row["got"]["position"]) != count:
                    yield f"the last entry by then is at {r.positions[count - 1]}", row
                elif len(named[asked]) > 1:
                    yield f"one time has the positions {named[asked]}", row


def forgotten_ids_can_be_looked_up(r: Replay) -> Breaches:
    for request, sends in r.sends.items():
        for row in sends:
            if row["status"] == 410 and "stamp" in row["sent"]["id"]:
                after = row["got"]["error"].get("look_after")
                if after is None or r.logged.get(request, after + 1) <= after:
                    yield f"looking after {after} would miss {r.logged.get(request)}", row


ORDER_CHECKS = [
    calls_keep_their_order,
    gaps_are_invalid,
    times_are_true,
    times_name_positions,
    forgotten_ids_can_be_looked_up,
]
