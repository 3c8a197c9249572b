"""Writes with an `as_of`. The replay applies their rule, so the other checks cover what they leave."""

from collections.abc import Callable, Iterator
from datetime import datetime

import checks
from alterations import altered, answer, in_every_watch
from mark_clients import EPOCH, MICROSECOND, SCANNED
from order_checks import Breaches
from replay import Replay, id_of

NAMES = "as_of", "set_as_of"


def marks_of(write: dict) -> dict[str, int]:
    """A request may give a time, and an answer always gives the number."""
    times = {name: write[f"{name}_time"] for name in NAMES if f"{name}_time" in write}
    marks = {
        name: (datetime.fromisoformat(it) - EPOCH) // MICROSECOND for name, it in times.items()
    }
    return marks | {name: write[name] for name in NAMES if name in write}


def marks_are_kept(r: Replay) -> Breaches:
    """The audit's requests that have a mark have only one write."""
    for entry in r.log.values():
        for row in r.sends.get(id_of(entry), [])[:1]:
            asked = [marks_of(it) for it in row["sent"].get("writes", [row["sent"]])]
            shown = [marks_of(it) for it in entry["writes"]]
            if [*filter(None, asked)] != [*filter(None, shown)]:
                yield f"it was sent with {asked}", entry
    for row in r.answered("history"):
        for change in row["got"]["changes"]:
            writes = r.log.get(change["position"], {}).get("writes", [])
            own = (it for it in writes if it["entity"] == row["sent"]["entity"])
            if any(marks_of(it) != marks_of(change) for it in own):
                yield f"its change at {change['position']} has another mark in the log", row


def has_as_of(entry: dict) -> bool:
    return any("as_of" in write for write in entry["writes"])


def old_followers_are_stopped(r: Replay) -> Breaches:
    for row in r.of("watch"):
        has_asked = row.get("marks") or "values" in row["sent"]
        if not has_asked and any(map(has_as_of, row["entries"])):
            yield "it was given a write that may have lost", {**row, "entries": "..."}


MARK_CHECKS = [marks_are_kept, old_followers_are_stopped]


def mark_plants(r: Replay) -> Iterator[tuple]:
    def losers(row: dict) -> list[tuple[dict, dict]]:
        """Each cell of a read whose last write lost, with what that write would have left."""
        pairs = []
        for key, cells in row["got"]["entities"].items():
            for name, cell in cells.items() if key in SCANNED else ():
                [write] = r.log[cell["version"]]["writes"]
                if write.get("as_of", cell.get("as_of")) != cell.get("as_of"):
                    pairs.append((cell, {"value": write["set"][name], "as_of": write["as_of"]}))
        return pairs

    def in_a_read(alter: Callable[[dict, dict], object]) -> list[dict]:
        return answer(r, "read", losers, lambda got: alter(*losers({"got": got})[0]))

    def without_as_of(entry: dict) -> list[dict]:
        [write] = entry["writes"]
        return [entry | {"writes": [{k: v for k, v in write.items() if k != "as_of"}]}]

    def removals(row: dict) -> list[tuple[dict, str]]:
        states = (it for page in row["snapshot"] for it in page["entities"].values())
        return [(it, name) for it in states for name in it if it[name]["value"] is None]

    def forget_marks(got: dict) -> None:
        for change in got["changes"]:
            change.pop("as_of", None)

    if not any(row.get("marks") for row in r.of("watch")):
        return
    reads, watches = checks.reads_are_snapshots, checks.watches_are_complete
    yield "a late write that wins", reads, in_a_read(dict.update)
    yield "a read with no mark", reads, in_a_read(lambda cell, _: cell.pop("as_of"))
    yield (
        "an `as_of` that the log lacks",
        marks_are_kept,
        in_every_watch(r, has_as_of, without_as_of),
    )
    has_marks = lambda row: any("as_of" in it for it in row["got"]["changes"])
    yield "a history with no marks", marks_are_kept, answer(r, "history", has_marks, forget_marks)
    is_told = lambda row: row.get("marks") and any(map(has_as_of, row["entries"]))
    rows = altered(r.of("watch"), is_told, lambda row: row.update(marks=False))
    yield "an old follower that is not stopped", old_followers_are_stopped, rows
    has_values = lambda row: "values" in row["sent"] and row["entries"]
    invent = lambda row: row["entries"][0]["writes"][0]["values"].update(invented={})
    yield "a watch with wrong values", watches, altered(r.of("watch"), has_values, invent)
    is_whole = lambda row: row["through"] is not None and removals(row)
    rows = altered(r.of("watch"), is_whole, lambda row: dict.pop(*removals(row)[0]))
    yield "a snapshot that lacks a marked removal", watches, rows
