"""What the documents promise beyond the list. Each check yields as those of checks.py do."""

import json
from bisect import bisect_right
from collections.abc import Iterator

from checks import CALLS, QUERIES
from clients import FINAL
from cluster import SOCKET_TIMEOUT
from conformance_clients import LEDGER
from replay import Replay, id_of, net
from semantics import effects

CODES = {
    400: "invalid",
    401: "unauthenticated",
    403: "forbidden",
    410: "too_old",
    429: "refused",
    503: "refused",
    504: "unknown",
}
SEARCH_SECONDS = 90
# A stopping node gives its calls this long. A call that began just before may not have reached it.
DRAIN_SECONDS, SENDING_SECONDS = 1.5, 0.05
STORES = {"kv", "index", "archive", "stream"}


def exact_json(value):
    """Python takes 1, 1.0 and true for the same, and 0.0 for -0.0."""
    return json.dumps(value, sort_keys=True)


def values_keep_their_types(r):
    for position, entry in r.log.items():
        if entry["writes"][0]["entity"].startswith(LEDGER) and id_of(entry) in r.sends:
            meant = effects(r, r.sends[id_of(entry)][0]["sent"], position - 1)
            if exact_json(net(entry["writes"])) != exact_json(net(meant)):
                yield f"expected {meant}", entry
    for row in r.answered("read"):
        if row["sent"]["entities"][0].startswith(LEDGER):
            if exact_json(row["got"]["entities"]) != exact_json(r.read(row)):
                yield f"expected {r.read(row)}", row


def origins_are_true(r):
    for entry in r.log.values():
        if entry["origin"] not in {row["region"] for row in r.sends.get(id_of(entry), [])}:
            yield "it was never sent there", entry


def errors_are_typed(r):
    for row in r.of(*CALLS):
        if row["status"] in CODES:
            error = row["got"]["error"]
            if error["code"] != CODES[row["status"]] or not error["message"]:
                yield "its code is not its status", row
            if error["code"] == "refused" and "retry_after_ms" not in error:
                yield "it does not say when to try again", row
        elif row["status"] not in (*FINAL, 0, None):
            yield "no error has its status", row
    for row in r.of("watch"):
        if any(it["error"]["code"] is None for it in row["errors"]):
            yield "its error has no code", {**row, "entries": "..."}


def omissions_are_declared(r):
    for row in r.answered("transact"):
        told = row["got"].get("conflicts", row["got"].get("found", []))
        if any(("value" in it) == row["got"].get("values_omitted", False) for it in told):
            yield "it must have every value, or say so and have none", row


def pages_keep_to_their_limits(r):
    for row in r.answered("search", "history"):
        if len(row["got"].get("entities") or row["got"].get("changes", [])) > row["sent"]["limit"]:
            yield "it is too long", row


def the_past_is_kept(r):
    """All of it for reads, histories and these watches; and 90 s of it, by a true clock, for searches."""
    leapt_at = min((row["end"] for row in r.faults("leap", "racing clock")), default=float("inf"))
    for row in r.of(*QUERIES):
        if row["status"] != 410 or "at_time" in row["sent"]:
            continue
        earlier, kept = r.rows.get(row.get("after_page")), row["got"]["error"].get("kept")
        position = earlier["got"]["position"] if earlier else row["sent"].get("at")
        if row["kind"] != "search" or position is None:
            yield "nothing is too old for this", row
        elif kept and kept["oldest"] <= position <= kept["newest"]:
            yield "its position is among those kept", row
        elif count := bisect_right(r.positions, position):
            sends = r.sends.get(id_of(r.log[r.positions[count - 1]]), [row])
            if row["end"] < min(leapt_at, sends[0]["start"] + SEARCH_SECONDS):
                yield f"its position is {row['end'] - sends[0]['start']:.0f} s old at most", row
    for row in r.of("watch"):
        if any(it["error"]["code"] == "too_old" for it in row["errors"]):
            yield "the stream has dropped this", {**row, "entries": "..."}


def stores_agree(r):
    regions = {row["region"] for row in r.of("write")}
    for row in r.answered("verify"):
        if "agree" in row["got"]:
            heard = {(it["region"], it["store"]) for it in row["got"]["copies"]}
            if not row["got"]["agree"]:
                yield f"they differ in {row['got']['differing']}", row
            elif len(heard) < len(regions) * len(STORES):
                yield "it says that they agree, and has not heard them all", row


def objects_never_change(r):
    damaged = {name for row in r.faults("damage") for name in row["files"]}
    digests = {}
    for row in r.of("objects"):
        for name, digest in row["digests"].items():
            if name not in damaged and digests.setdefault(name, digest) != digest:
                yield f"its bytes had changed by {row['end']:.0f} s", name


def acks_wait_for_disks(r):
    """An ack takes syncs on two nodes of its region, and a global one in another region as well."""
    for hang in r.faults("hung disk"):
        until, spared = r.healing_of(hang), hang["spared"]
        for sends in r.sends.values():
            if min(row["start"] for row in sends) > hang["end"]:
                for row in (it for it in sends if it["status"] == 200 and it["end"] < until):
                    able = {spared[it["kind"]][it["region"]] >= 2 for it in sends}
                    is_alone = sum(count > 0 for count in spared[row["kind"]].values()) < 2
                    if not any(able) or (row["got"]["position"] and is_alone):
                        yield f"it was acked while {hang['nodes']} could sync nothing", row


def tokens_are_obeyed(r):
    """Only a node with the wrong date may misjudge a token's expiry, and only the way it errs."""
    dates = [(it, it["end"], r.healing_of(it)) for it in r.faults("wrong date")]
    for row in r.of(*CALLS, "verify"):
        if row["status"] in (*FINAL, 401, 403) and row.get("denied") != (
            None if row["status"] in FINAL else row["status"]
        ):
            if not any(
                row["status"] == 401 if date["is_ahead"] else row["holder"] == "expired"
                for date, start, end in dates
                if row["node"] in date["nodes"]
                if start - 1 < row["end"] and row["start"] < end + 1
            ):
                yield f"it should have got {row.get('denied', 'in')}", row
    for row in r.of("watch"):
        if row.get("denied") and (row["through"] is not None or row["snapshot"]):
            yield "it was let in", row


def stops_finish_their_calls(r: Replay) -> Iterator[tuple]:
    for stop in r.faults("terminate"):
        for row in r.of(*CALLS):
            if row["status"] is None and row["node"] in stop["nodes"]:
                was_sent = row["start"] + SENDING_SECONDS < stop["end"]
                has_timed_out = row["end"] - row["start"] >= SOCKET_TIMEOUT
                if was_sent and not has_timed_out and 0 < row["end"] - stop["end"] < DRAIN_SECONDS:
                    yield "a graceful stop dropped it", row


API_CHECKS = [
    stops_finish_their_calls,
    values_keep_their_types,
    origins_are_true,
    errors_are_typed,
    omissions_are_declared,
    pages_keep_to_their_limits,
    the_past_is_kept,
    stores_agree,
    objects_never_change,
    acks_wait_for_disks,
    tokens_are_obeyed,
]
