"""The breaches that planted.py plants in copies and in queries."""

from collections.abc import Callable, Iterator

import checks
import copy_checks
import query_checks
from alterations import altered, answer
from replay import Replay


def copy_plants(r: Replay) -> Iterator[tuple]:
    def empty_one(part: str) -> Callable[[dict], None]:
        return lambda row: next(filter(None, row[part].values())).clear()

    for kind, name, check, alter in (
        ("backup", "an ack", copy_checks.copies_have_every_ack, lambda it: it.update(position=0)),
        ("export", "a row", copy_checks.exports_are_snapshots, empty_one("rows")),
        ("restore", "an entity", copy_checks.restores_are_exact, empty_one("present")),
        ("restore", "a history", copy_checks.restored_histories_are_whole, empty_one("histories")),
    ):
        if latest := sorted(r.of(kind), key=lambda it: -it["position"]):
            yield f"{name} missing from the last {kind}", check, altered(latest, bool, alter)


def query_plants(r: Replay) -> Iterator[tuple]:
    def invent(got: dict) -> None:
        got["pending"] = [{"entity": min(got["entities"]), "attribute": "ticket", "value": 0}]

    rows = answer(r, "read", lambda row: "pipelined" in row["sent"], invent)
    yield "a pending value that nobody sent", query_checks.pending_values_were_sent, rows
    if any(r.of("scan")):
        has_two = lambda row: len(row["got"]["entities"]) > 1
        rows = answer(r, "scan", has_two, lambda got: got["entities"].pop(min(got["entities"])))
        yield "a scan that skips an entity", query_checks.scans_are_snapshots, rows
    if r.index_notes:
        yield from index_plants(r)


def index_plants(r: Replay) -> Iterator[tuple]:
    def served(part: str, alter: Callable[[dict], object]) -> list[dict]:
        def wanted(row: dict) -> bool:
            is_first = "needs" in row and "after_page" not in row and part in row["sent"]
            return is_first and r.index_state(row) == "serving" and len(row["got"]["entities"]) > 1

        return altered(r.answered("search"), wanted, alter)

    ready, exact = query_checks.indexes_serve_when_ready, query_checks.counts_and_values_are_exact
    yield "an index that serves, refused", ready, served("where", lambda it: it.update(status=400))
    yield "hits before their index", ready, served("where", lambda it: it.update(start=0, end=0))
    yield "a wrong count", exact, served("count", lambda it: it["got"].update(count=1))
    yield (
        "a hit with no values",
        exact,
        served("attributes", lambda it: it["got"]["values"].popitem()),
    )
    emptied = served("text", lambda it: it["got"].update(entities=[], next_page=None, count=0))
    yield "a new index that is empty", checks.searches_are_snapshots, emptied
    backwards = served("sort", lambda it: it["got"]["entities"].reverse())
    yield "hits out of order", query_checks.hits_are_sorted, backwards
