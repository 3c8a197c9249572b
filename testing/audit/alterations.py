"""Ways to change a copy of a record's rows. Each gives the changed rows, or none if it finds no place."""

import copy
from collections.abc import Callable, Iterable

from replay import Replay, id_of


def altered(rows: Iterable[dict], wanted: Callable, alter: Callable) -> list[dict]:
    """A changed copy of the first row that is wanted."""
    for row in rows:
        if wanted(row):
            row = copy.deepcopy(row)
            alter(row)
            return [row]
    return []


def answer(r: Replay, kind: str, wanted: Callable, alter: Callable) -> list[dict]:
    return altered(r.answered(kind), wanted, lambda row: alter(row["got"]))


def request(r: Replay, wanted: Callable, alter: Callable) -> list[dict]:
    """Changes what a committed transaction asked for, as if the certifier had overlooked it."""
    once = (row for row in r.answered("transact") if len(r.sends[id_of(row["sent"])]) == 1)
    return altered(
        once,
        lambda row: row["status"] == 200 and wanted(row["sent"]),
        lambda row: alter(row["sent"]),
    )


def in_every_watch(r: Replay, wanted: Callable, replace: Callable) -> list[dict]:
    """Changes one entry for every subscriber alike, so that no two of them disagree."""
    victim = next((r.log[position] for position in r.positions if wanted(r.log[position])), None)
    rows = []
    for row in r.of("watch"):
        if victim in row["entries"]:
            at = row["entries"].index(victim)
            rows.append(
                {**row, "entries": row["entries"][:at] + replace(victim) + row["entries"][at + 1 :]}
            )
    return rows
