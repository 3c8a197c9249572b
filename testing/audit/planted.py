"""Breaches planted in a copy of a real record, each of which one named check must catch.

A plant gives the rows that it has altered. If it finds none to alter, the audit fails. The plants in
`conditional_plants` are tried only if the run was set up to reach them, as by tokens or a hung disk.
"""

import itertools
import math
import multiprocessing
import os
from collections.abc import Callable, Iterator

import api_checks
import checks
import order_checks
from adversarial_clients import CRATES
from alterations import altered, answer, in_every_watch, request
from conformance_clients import LEDGER
from demo import REGIONS
from feature_plants import copy_plants, query_plants
from mark_checks import mark_plants
from order_clients import LEAST_GAP, TALLIES
from replay import Replay, id_of

# By this far into a run, an archive has saved an object.
FIRST_OBJECT_SECONDS = 30
WORKERS = min(4, os.cpu_count())
# The workers inherit these when they fork, since the record is too large to send to them.
TRIALS = []


def acked_as(r, ack):
    def wanted(entry):
        row = r.sends[id_of(entry)][0]
        return row["status"] == 200 and row["sent"].get("ack") == ack

    return wanted


def acked_after_the_last_gap(r: Replay) -> Callable[[dict], bool]:
    """The log begins with a gap, so every run has one."""
    steps = zip([0, *r.positions], r.positions)
    resumed = max(position for before, position in steps if position - before > LEAST_GAP)
    is_acked = acked_as(r, "global")
    return lambda entry: entry["position"] >= resumed and is_acked(entry)


def outcome(name):
    return lambda row: row["got"]["outcome"] == name


def rejected_ticket(r: Replay) -> str:
    """What a rejected transaction would have left in a contended attribute."""
    rejected = filter(outcome("rejected"), r.answered("transact"))
    sets = (write.get("set", {}) for row in rejected for write in row["sent"].get("writes", []))
    return next(values["ticket"] for values in sets if "ticket" in values)


def has_a_bookmark_past_zero(r: Replay, row: dict) -> bool:
    """A read at position 0 gives a bookmark that every answer honours."""
    sources = (r.rows[n] for n in row.get("parts", [row.get("bookmark_row")]) if n is not None)
    return any(
        has_a_bookmark_past_zero(r, it) if it["kind"] == "join" else it["got"].get("position")
        for it in sources
    )


def needs_each_conflict(row: dict) -> bool:
    """A list that was cut short may lack any, and an entity's removal stands for its attributes."""
    names = [it["attribute"] for it in row["got"].get("conflicts", [])]
    return len(names) > 1 and None not in names and not row["got"].get("truncated")


def plants(r):
    late = r.positions[len(r.positions) // 2]
    is_late = lambda row: (row["got"]["position"] or 0) > late
    is_alone = lambda row: len(r.sends[id_of(row["sent"])]) == 1
    has_bookmark = lambda row: (
        row["bookmark_row"]
        and "sent" in r.rows[row["bookmark_row"]]
        and r.position_of(r.rows[row["bookmark_row"]])
        and "at" not in row["sent"]
    )
    go_back = lambda got: got.update(position=1)
    has_entries = lambda row: len(row["entries"]) > 1
    has_small_values = lambda got: "values_omitted" not in got and len(str(got["conflicts"])) < 512
    writes = list(r.answered("write"))

    def is_acked_in_bulk(entry):
        row = r.sends[id_of(entry)][0]
        return row["status"] == 200 and "in_bulk" in row and not r.loss_of(row)

    yield (
        "a lost global ack",
        checks.acks_are_durable,
        in_every_watch(r, acked_as(r, "global"), lambda _: []),
    )
    yield (
        "a lost ack just after a gap in the positions",
        checks.acks_are_durable,
        in_every_watch(r, acked_after_the_last_gap(r), lambda _: []),
    )
    yield (
        "a lost regional ack",
        checks.acks_are_durable,
        in_every_watch(r, acked_as(r, "regional"), lambda _: []),
    )
    yield (
        "a lost write from `/v1/writes`",
        checks.acks_are_durable,
        in_every_watch(r, is_acked_in_bulk, lambda _: []),
    )
    yield (
        "a partial commit",
        checks.entries_are_whole,
        in_every_watch(
            r,
            lambda entry: len(entry["writes"]) > 1,
            lambda entry: [{**entry, "writes": entry["writes"][1:]}],
        ),
    )
    yield (
        "a refused write that ran",
        checks.entries_are_whole,
        altered(writes, is_alone, lambda row: row.update(status=503)),
    )
    yield (
        "a write that ran twice",
        checks.resends_run_once,
        in_every_watch(r, bool, lambda entry: [entry, {**entry, "position": r.positions[-1] + 1}]),
    )
    yield (
        "a resend with a new outcome",
        checks.resends_run_once,
        answer(
            r,
            "transact",
            lambda row: sum(it["status"] == 200 for it in r.sends[id_of(row["sent"])]) > 1,
            go_back,
        ),
    )
    yield (
        "a different request answered as the first",
        checks.used_ids_are_refused,
        altered(r.of("write"), lambda row: row.get("reuses"), lambda row: row.update(status=200)),
    )
    yield (
        "small values left out of a rejection",
        checks.rejections_are_needed,
        answer(
            r,
            "transact",
            lambda row: "conflicts" in row["got"] and has_small_values(row["got"]),
            lambda got: got.update(values_omitted=True),
        ),
    )
    yield (
        "an outcome never settled",
        checks.doubts_are_settled,
        altered(writes, is_alone, lambda row: row.update(status=504)),
    )
    yield (
        "a stale commit",
        checks.commits_are_fresh,
        request(
            r,
            lambda sent: (
                sent.get("reads")
                and r.between(sent["reads"][0]["entity"], 1, sent["reads"][0]["position"])
            ),
            lambda sent: sent.update(reads=[{"entity": sent["reads"][0]["entity"], "position": 1}]),
        ),
    )
    yield (
        "a commit on a false condition",
        checks.commits_are_fresh,
        request(
            r,
            lambda sent: "equals" in sent.get("conditions", [{}])[-1],
            lambda sent: sent["conditions"][-1].update(equals="never"),
        ),
    )
    yield (
        "a commit on a predecessor that failed",
        checks.commits_are_fresh,
        request(
            r,
            lambda sent: "pending" in sent.get("conditions", [{}])[0],
            lambda sent: sent["conditions"][0].update(pending=rejected_ticket(r)),
        ),
    )
    yield (
        "a needless rejection",
        checks.rejections_are_needed,
        answer(
            r,
            "transact",
            outcome("rejected"),
            lambda got: got["conflicts"][0].update(overtaken_at=1),
        ),
    )
    yield (
        "a rejection that leaves out a write",
        checks.rejections_tell_all,
        answer(r, "transact", needs_each_conflict, lambda got: got["conflicts"].pop()),
    )
    yield (
        "a share that skips",
        checks.shares_divide_the_log,
        altered(
            r.of("watch"),
            lambda row: has_entries(row) and "share" in row["sent"],
            lambda row: row["entries"].pop(0),
        ),
    )
    yield (
        "a needless decline",
        checks.rejections_are_needed,
        altered(
            r.answered("transact"),
            lambda row: outcome("committed")(row) and "conditions" in row["sent"],
            lambda row: row["got"].update(outcome="declined", reason="condition", condition=0),
        ),
    )
    yield (
        "a mixed read",
        checks.reads_are_snapshots,
        answer(
            r,
            "read",
            lambda row: all(row["got"]["entities"].values()),
            lambda got: got["entities"].update({min(got["entities"]): {}}),
        ),
    )
    yield (
        "a search that skips",
        checks.searches_are_snapshots,
        answer(
            r,
            "search",
            lambda row: row["got"]["entities"] and not row["got"]["next_page"],
            lambda got: got["entities"].pop(),
        ),
    )
    yield (
        "a page from another position",
        checks.searches_are_snapshots,
        answer(
            r,
            "search",
            lambda row: "page" in row["sent"],
            lambda got: got.update(position=got["position"] + 1),
        ),
    )
    yield (
        "a history with a gap",
        checks.histories_are_prefixes,
        answer(
            r,
            "history",
            lambda row: len(row["got"]["changes"]) > 2,
            lambda got: got["changes"].pop(1),
        ),
    )
    yield (
        "a watch that skips",
        checks.watches_are_complete,
        altered(r.of("watch"), has_entries, lambda row: row["entries"].pop(0)),
    )
    yield (
        "a watch that repeats",
        checks.watches_are_complete,
        altered(r.of("watch"), has_entries, lambda row: row["entries"].append(row["entries"][-1])),
    )
    yield (
        "two verdicts at one position",
        checks.positions_are_unique,
        answer(r, "transact", outcome("declined"), lambda got: got.update(position=late)),
    )
    yield (
        "a write ordered before an earlier ack",
        checks.order_follows_real_time,
        altered(writes, is_alone, lambda row: row.update(start=writes[-1]["end"])),
    )
    yield (
        "a stale `latest`",
        checks.order_follows_real_time,
        answer(r, "read", lambda row: is_late(row) and "latest" in row["sent"], go_back),
    )
    yield (
        "a bookmark ignored",
        checks.bookmarks_are_honoured,
        answer(r, "read", lambda row: is_late(row) and has_bookmark(row), go_back),
    )
    yield (
        "bad input accepted",
        checks.bad_input_is_refused,
        altered(
            r.of(*checks.QUERIES), lambda row: row.get("bad"), lambda row: row.update(status=200)
        ),
    )
    yield (
        "a stall",
        checks.progress_is_made,
        altered(r.of("expectation"), bool, lambda row: row.update(met=False)),
    )


def api_plants(r):
    """For the finer points of the documents."""
    is_ledger = lambda row: row["sent"]["entities"][0].startswith(LEDGER)
    is_join = lambda row: r.rows.get(row["bookmark_row"], {}).get("kind") == "join"
    declined = lambda reason: lambda row: row["got"].get("reason") == reason
    is_first_page = lambda row: "at" in row["sent"] and "page" not in row["sent"]
    began = min(row["start"] for row in r.of("write"))
    is_recent = lambda row: row["sent"].get("at", 0) > r.positions[0] and row["end"] < began + 60
    too_old = lambda row: row.update(
        status=410, got={"error": {"kept": {"oldest": 10**15, "newest": 10**15}}}
    )

    def integers(row):
        cells = (cell for state in row["got"]["entities"].values() for cell in state.values())
        return [it for it in cells if type(it["value"]) is int and abs(it["value"]) < 3]

    def blur(row):
        cell = integers(row)[0]
        cell["value"] = float(cell["value"])

    yield (
        "an integer that became a float",
        api_checks.values_keep_their_types,
        altered(r.answered("read"), lambda row: is_ledger(row) and integers(row), blur),
    )
    yield (
        "a decline for the wrong reason",
        checks.rejections_are_needed,
        answer(r, "transact", declined("wrong_type"), lambda got: got.update(reason="overflow")),
    )
    yield (
        "a commit that overflowed",
        checks.commits_are_fresh,
        request(
            r,
            lambda sent: "add" in sent["writes"][0],
            lambda sent: sent["writes"][0].update(add={"unseen": 2**63}),
        ),
    )
    yield (
        "an id forgotten before it was settled",
        checks.resends_run_once,
        altered(
            r.answered("transact"),
            lambda row: row["sent"]["id"].get("settled_below"),
            lambda row: row.update(status=410),
        ),
    )
    yield (
        "a joined bookmark ignored",
        checks.bookmarks_are_honoured,
        answer(
            r,
            "read",
            lambda row: (
                is_join(row) and "at" not in row["sent"] and has_a_bookmark_past_zero(r, row)
            ),
            lambda got: got.update(position=0),
        ),
    )
    yield (
        "a watch's bookmark ignored",
        checks.bookmarks_are_honoured,
        altered(
            r.of("watch"),
            lambda row: has_a_bookmark_past_zero(r, row) and row["snapshot"],
            lambda row: row["snapshot"][0].update(position=0),
        ),
    )
    yield (
        "a watch of the present that skips",
        checks.watches_are_complete,
        altered(
            r.of("watch"),
            lambda row: list(row["sent"]) == ["prefix"] and len(row["entries"]) > 2,
            lambda row: row["entries"].pop(1),
        ),
    )
    yield (
        "a false origin",
        api_checks.origins_are_true,
        in_every_watch(r, bool, lambda entry: [{**entry, "origin": "elsewhere"}]),
    )
    yield (
        "a refusal with no hint",
        api_checks.errors_are_typed,
        altered(
            r.of("transact"),
            lambda row: row["status"] in (429, 503),
            lambda row: row["got"]["error"].pop("retry_after_ms"),
        ),
    )
    yield (
        "a page past its limit",
        api_checks.pages_keep_to_their_limits,
        answer(r, "search", bool, lambda got: got["entities"].extend(range(101))),
    )
    yield (
        "a past read refused",
        api_checks.the_past_is_kept,
        altered(r.answered("read"), is_first_page, too_old),
    )
    yield (
        "a recent search refused",
        api_checks.the_past_is_kept,
        altered(r.answered("search"), is_recent, too_old),
    )
    yield (
        "stores that differed for a while",
        api_checks.stores_agree,
        answer(r, "verify", lambda row: "agree" in row["got"], lambda got: got.update(agree=False)),
    )


def adversarial_plants(r):
    """For what the adversarial clients are there to find."""
    twins = [row for row in r.of("write", "transact") if row.get("is_twin")]
    refused = lambda kind: lambda row: (row["kind"], row["status"]) == (kind, 400)
    succeed = lambda row: row.update(status=200, got={"position": r.positions[0]})
    is_alone = lambda row: len(r.sends[id_of(row["sent"])]) == 1
    crate = lambda sent: next((it for it in sent.get("reads", []) if it["entity"] in CRATES), None)
    history = lambda read: r.between(read["entity"], 0, read["position"])

    def read_before_the_last_write(sent):
        crate(sent).pop("attributes", None)
        crate(sent).update(position=history(crate(sent))[-1][0] - 1)

    def follow_a_later_regional_ack():
        """An ack that really was given later is said to have come just before this was sent."""
        verdict = next(filter(is_alone, filter(outcome("rejected"), r.answered("transact"))))
        is_later = lambda row: (
            (row["region"], row["got"]["position"]) == (verdict["region"], None)
            and (r.position_of(row) or 0) > verdict["got"]["position"]
        )
        hasten = lambda row: row.update(end=verdict["start"] - 1e-6)
        return altered(r.answered("write"), is_later, hasten)

    def splittable(row):
        pages = (
            (at, it) for at, page in enumerate(row["snapshot"]) for it in page["entities"].items()
        )
        return next(((at, key) for at, (key, state) in pages if len(state) > 1), None)

    def split_an_entity(row):
        at, key = splittable(row)
        page = row["snapshot"][at]
        moved = dict([page["entities"][key].popitem()])
        page.pop("partial", None)
        row["snapshot"].insert(at + 1, {**page, "entities": {key: moved}})

    yield (
        "a twin told of another's effect",
        checks.acks_are_durable,
        altered(twins, refused("write"), succeed),
    )
    yield (
        "twins that both ran",
        checks.twins_are_told_apart,
        altered(twins, refused("transact"), succeed),
    )
    yield (
        "a twin that ran and was called invalid",
        checks.twins_are_told_apart,
        altered(twins, lambda row: row["status"] == 200, lambda row: row.update(status=400)),
    )
    yield (
        "a resend taken for another request",
        checks.bookmarks_are_honoured,
        altered(
            r.answered("write"),
            lambda row: next(iter(row["sent"])) == "timeout_ms",
            lambda row: row.update(status=400, bookmark_row=None),
        ),
    )
    yield (
        "values left out in silence",
        api_checks.omissions_are_declared,
        answer(
            r,
            "transact",
            lambda row: row["got"].get("values_omitted"),
            lambda got: got.pop("values_omitted"),
        ),
    )
    yield (
        "a page token taken for another query",
        checks.bad_input_is_refused,
        altered(
            r.of("search", "history"),
            lambda row: row.get("bad") and "after_page" in row,
            lambda row: row.update(status=200),
        ),
    )
    yield (
        "a commit past one plain write",
        checks.commits_are_fresh,
        request(
            r,
            lambda sent: crate(sent) and history(crate(sent)),
            read_before_the_last_write,
        ),
    )
    yield (
        "a rejection ahead of a regional ack",
        checks.order_follows_real_time,
        follow_a_later_regional_ack(),
    )
    yield (
        "an entity split between pages in silence",
        checks.watches_are_complete,
        altered(r.of("watch"), lambda row: row["through"] and splittable(row), split_an_entity),
    )


def order_plants(r: Replay) -> Iterator[tuple]:
    """For what the clients of order_clients.py are there to find."""

    def adds_twice(sent: dict) -> bool:
        amounts = [write.get("add", {}).get("n") for write in sent["writes"]]
        return sent["writes"][0]["entity"] in TALLIES and all(amounts) and sum(amounts[:-1]) != 0

    def swap_a_repeat() -> list[dict]:
        pairs = order_checks.repeats_in_one_call(r)
        return next(
            ([{**a, "n": b["n"]}, {**b, "n": a["n"]}] for a, b in pairs if is_sole(a, b)), []
        )

    def is_sole(*rows: dict) -> bool:
        return all(it["status"] == 200 and len(r.sends[id_of(it["sent"])]) == 1 for it in rows)

    def is_dated(row: dict) -> bool:
        return "at_time" in row["sent"] and row["got"]["position"] >= r.positions[0]

    first = r.positions[0]
    yield (
        "an add that ignored the one before",
        checks.entries_are_whole,
        request(r, adds_twice, lambda sent: sent.update(writes=sent["writes"][-1:])),
    )
    yield "a call's writes out of order", order_checks.calls_keep_their_order, swap_a_repeat()
    yield (
        "a skipped position served",
        order_checks.gaps_are_invalid,
        altered(r.answered("read"), bool, lambda row: row.update(guess=first // 2)),
    )
    yield (
        "a true position called skipped",
        order_checks.gaps_are_invalid,
        altered(r.answered("read"), bool, lambda row: row.update(guess=first, status=400)),
    )
    reads = [row for row in r.answered("read") if not r.guess_of(row)]
    floor = first // 2 // order_checks.GAPS_END_AT * order_checks.GAPS_END_AT
    yield (
        "a position called skipped, just before a true one",
        order_checks.gaps_are_invalid,
        altered(reads, bool, lambda row: row.update(guess=floor, status=400))
        + altered(reads[1:], bool, lambda row: row["got"].update(position=floor + 1)),
    )
    yield (
        "a time that runs backwards",
        order_checks.times_are_true,
        in_every_watch(r, bool, lambda entry: [{**entry, "time": "2100-01-01T00:00:00Z"}]),
    )
    yield (
        "a time taken for an earlier position",
        order_checks.times_name_positions,
        answer(r, "read", is_dated, lambda got: got.update(position=first - 1)),
    )
    yield (
        "advice to look for a request too late",
        order_checks.forgotten_ids_can_be_looked_up,
        altered(
            r.answered("write"),
            lambda row: "stamp" in row["sent"]["id"] and row["got"]["position"],
            lambda row: row.update(status=410, got={"error": {"look_after": r.positions[-1]}}),
        ),
    )


def conditional_plants(r):
    """Each condition is about how the run was set up, and not about what the cluster answered."""
    if any(row["regions"] for row in r.of("requirement")):
        yield "a stall just past the bound", checks.progress_is_prompt, stall(r)
    if hangs := list(r.faults("hung disk")):
        spared = dict.fromkeys(hangs[0]["spared"], dict.fromkeys(REGIONS, 1))
        rows = [{**hangs[0], "spared": spared, "end": 0}]
        yield "an ack before any sync", api_checks.acks_wait_for_disks, rows
    if any(row["end"] > FIRST_OBJECT_SECONDS for row in list(r.of("objects"))[:-1]):
        yield "an object rewritten", api_checks.objects_never_change, rewritten_objects(r)
    if any(row["holder"] == "restricted" for row in r.of(*checks.CALLS)):
        yield from token_plants(r)
    yield from copy_plants(r)
    yield from query_plants(r)
    yield from mark_plants(r)
    if stop := next(r.faults("terminate"), None):
        times = {"start": stop["end"] - 1, "end": stop["end"] + 0.1}
        dropped = lambda row: row.update(status=None, node=stop["nodes"][0], **times)
        rows = altered(r.answered("transact"), bool, dropped)
        yield "a call dropped by a graceful stop", api_checks.stops_finish_their_calls, rows


def stall(r):
    for requirement, _, sample in checks.stalls(r):
        if sample:
            end = requirement["since"] + requirement["bound"] + 0.01
            return [
                {**requirement, "until": end},
                {**sample, "start": requirement["since"], "end": end},
            ]
    return []


def rewritten_objects(r):
    *earlier, last = r.of("objects")
    names = [name for row in earlier for name in row["digests"]]
    return [{**last, "digests": dict.fromkeys(names, "")}] if names else []


def behind_an_expiry(r, date_moved_at, lasts):
    """A rejection comes too early in the log, and an earlier send was told that its token expired."""
    rejections = filter(outcome("rejected"), r.answered("transact"))
    verdict = next(it for it in rejections if len(r.sends[id_of(it["sent"])]) == 1)
    last = max(it["end"] for it in r.answered("write"))
    error = {"code": "unauthenticated", "message": "the token has expired"}
    n, end = max(r.rows), min(lasts, verdict["end"])
    send = {"status": 401, "got": {"error": error}, "node": "elsewhere", "start": 0, "end": end}
    date = {"kind": "fault", "fault": "wrong date", "nodes": ["elsewhere"], "is_ahead": True}
    return [
        {**verdict, "start": last, "end": last},
        {**verdict, **send, "n": n + 1},
        {**date, "end": date_moved_at, "moved_by": date_moved_at, "n": n + 2},
    ]


def token_plants(r):
    yield (
        "an early verdict beside a send whose token had already expired",
        checks.order_follows_real_time,
        behind_an_expiry(r, date_moved_at=-1, lasts=math.inf),
    )
    yield (
        "an early verdict beside a send that ended before it was given",
        checks.order_follows_real_time,
        behind_an_expiry(r, date_moved_at=1e-6, lasts=2e-6),
    )
    for status, name in ((401, "a bad token let in"), (403, "a token past its rights")):
        wanted = lambda row, status=status: (
            row.get("denied") == status and row["holder"] != "expired"
        )
        yield (
            name,
            api_checks.tokens_are_obeyed,
            altered(r.of("read"), wanted, lambda row: row.update(status=200)),
        )
    yield (
        "a search past its token's prefixes",
        checks.searches_are_snapshots,
        altered(
            r.answered("search"),
            lambda row: (
                row["holder"] == "workload" and any("/2" in it for it in row["got"]["entities"])
            ),
            lambda row: row.update(holder="restricted"),
        ),
    )


HTTP_PLANTS = (plants, api_plants, adversarial_plants, order_plants, conditional_plants)


def try_all(r, groups):
    """Each plant's name, and whether it was caught: None if it had no place."""
    TRIALS[:] = [(r, *plant) for plant in itertools.chain(*(it(r) for it in groups))]
    with multiprocessing.get_context("fork").Pool(WORKERS) as pool:
        return pool.map(try_one, range(len(TRIALS)), chunksize=1)


def try_one(number):
    r, name, check, rows = TRIALS[number]
    return name, any(check(r.altered(rows))) if rows else None
