"""Backups, restores and exports against the log. Each check yields as those of checks.py do."""

import math

from api_checks import exact_json
from order_checks import LEAD_SECONDS, Breaches, time_of
from replay import Replay, net


def copies_have_every_ack(r: Replay) -> Breaches:
    for copy in r.of("backup", "export"):
        acks = (it for it in r.answered("write", "transact") if it["status"] == 200)
        earlier = (it["got"]["position"] or 0 for it in acks if it["end"] < copy["start"])
        if copy.get("at") not in (None, copy["position"]):
            yield f"it was asked for at {copy['at']}", copy["position"]
        elif copy.get("at") is None and (acked := max(earlier, default=0)) > copy["position"]:
            yield f"{acked} was acked before this {copy['kind']} began", copy["position"]


def exports_are_snapshots(r: Replay) -> Breaches:
    for export in r.of("export"):
        for key in {*r.changed, *export["rows"]}:
            values = {name: it["value"] for name, it in r.state(key, export["position"]).items()}
            rows = export["rows"].get(key, [])
            if exact_json(rows) != exact_json([values] if values else []):
                yield f"at {export['position']}, {key} is {values}", rows


def first_kept(r: Replay, restore: dict) -> float:
    """The first entry that is too young to have been trimmed."""
    if not restore["is_trimmed"]:
        return 0
    (date,) = (
        it["keeps_after"] for it in r.of("retention") if it["position"] == restore["position"]
    )
    young = (at for at in r.positions if time_of(r.log[at]).timestamp() > date + LEAD_SECONDS)
    return next(young, math.inf)


def restores_are_exact(r: Replay) -> Breaches:
    for restore in r.of("restore"):
        at, kept = restore["position"], first_kept(r, restore)
        for key in list(r.changed):
            if exact_json(restore["present"].get(key)) != exact_json(r.state(key, at)):
                yield f"at {at}, {key} is {r.state(key, at)}", restore["present"].get(key)
        for number, got in restore["past"]:
            before, error = r.rows[number]["got"], got.get("error", {})
            is_gone = (
                error.get("code") == "too_old" and "kept" in error and before["position"] < kept
            )
            if not is_gone and exact_json(got.get("entities")) != exact_json(before["entities"]):
                yield f"the restored cluster answers {got}", r.rows[number]


def restored_histories_are_whole(r: Replay) -> Breaches:
    for restore in r.of("restore"):
        at, kept = restore["position"], first_kept(r, restore)
        for key in list(r.changed):
            listed, after = restore["histories"].get(key, []), 0
            if listed and listed[0].get("forgotten"):
                after, listed = listed[0]["position"], listed[1:]
                if after >= kept:
                    yield f"{key} is forgotten through {after}, though {kept} is young", listed
            changes = [(it["position"], *net([{**it, "entity": ""}])[""]) for it in listed]
            if changes != (expected := r.between(key, after, at)):
                yield f"after {after} and through {at}, {key} has {len(expected)} changes", listed
            elif any(
                it[k] != r.log[it["position"]][k] for it in listed for k in ("time", "origin")
            ):
                yield f"a change to {key} has another time or origin", listed


COPY_CHECKS = [
    copies_have_every_ack,
    exports_are_snapshots,
    restores_are_exact,
    restored_histories_are_whole,
]
