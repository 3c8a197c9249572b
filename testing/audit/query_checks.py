"""New indexes, sorts, counts, scans and pending values. Each check yields as those of checks.py do."""

from api_checks import exact_json
from checks import hits, with_earlier_pages
from order_checks import Breaches
from replay import Replay
from shard_clients import PARCELS

RANKS = {int: 0, float: 0, str: 1, bool: 2}


def indexes_serve_when_ready(r: Replay) -> Breaches:
    """A search by word names no attribute, so without the index it finds nothing."""
    for row in r.of("search"):
        if "needs" not in row:
            continue
        if "after_page" in row:
            if row["status"] == 400:
                yield "a later page was called invalid", row
        elif row["status"] == 400:
            if "text" in row["sent"] or r.index_state(row) == "serving":
                yield "it was called invalid, though its index serves", row
        elif row["status"] == 200 and r.index_state(row) == "absent":
            if "text" not in row["sent"] or row["got"]["entities"]:
                yield "it was answered with no index", row


def hits_are_sorted(r: Replay) -> Breaches:
    for row in r.answered("search"):
        if sort := row["sent"].get("sort"):
            states, name = hits(r, row), sort["attribute"]
            values = {key: it[name]["value"] for key, it in states.items() if name in it}
            ranks = {key: (RANKS[type(value)], value) for key, value in values.items()}
            expected = sorted(ranks, key=ranks.__getitem__, reverse=sort["descending"])
            expected += [key for key in states if key not in ranks]
            found, _ = with_earlier_pages(r, row, "entities")
            if found != expected[: len(found)]:
                yield f"the order is {expected}", row


def counts_and_values_are_exact(r: Replay) -> Breaches:
    for row in r.answered("search"):
        sent, got = row["sent"], row["got"]
        if sent.get("count") and not r.may_lack_its_words(row):
            if got["count"] != len(hits(r, row)):
                yield f"there are {len(hits(r, row))} hits", row
        if "attributes" in sent:
            expected = r.read({**row, "sent": sent | {"entities": got["entities"]}})
            if exact_json(got.get("values", {})) != exact_json(expected):
                yield f"expected {expected}", row


def scans_are_snapshots(r: Replay) -> Breaches:
    for row in r.of("scan"):
        got, earlier = row["got"], r.rows.get(row.get("after_page"))
        if row["status"] == 400:
            yield "a good request was called invalid", row
        if row["status"] != 200:
            continue
        at = earlier["got"]["position"] if earlier else row["sent"].get("at", got["position"])
        after = ""
        while earlier and not (after := max(earlier["got"]["entities"], default="")):
            earlier = r.rows.get(earlier.get("after_page"))
        states = ((key, r.state(key, at)) for key in sorted(PARCELS) if key > after)
        rest, listed = [it for it in states if it[1]], list(got["entities"].items())
        expected = rest[: len(listed)] if got["next_page"] else rest
        if got["position"] != at or exact_json(listed) != exact_json(expected):
            yield f"at {at}, expected {expected}", row


def pending_values_were_sent(r: Replay) -> Breaches:
    first_sent: dict[tuple, float] = {}
    for row in r.of("transact"):
        for write in row["sent"].get("writes", []):
            for name, value in write.get("set", {}).items():
                key = str(write["entity"]), name, repr(value)
                first_sent[key] = min(row["start"], first_sent.get(key, row["start"]))
    for row in r.answered("read"):
        for it in row["got"].get("pending", []):
            key = it["entity"], it["attribute"], repr(it["value"])
            if not row["sent"].get("pipelined") or it["entity"] not in row["sent"]["entities"]:
                yield "it did not ask for this pending value", row
            elif first_sent.get(key, row["end"]) >= row["end"]:
                yield "no transaction had sent this pending value", row


QUERY_CHECKS = [
    indexes_serve_when_ready,
    hits_are_sorted,
    counts_and_values_are_exact,
    scans_are_snapshots,
    pending_values_were_sent,
]
