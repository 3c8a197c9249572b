"""The promises. Each check yields what is wrong, and the row or entry that shows it."""

import json
import unicodedata
from bisect import bisect_left, bisect_right
from collections import defaultdict
from functools import cache
from itertools import accumulate

from authorization_clients import HOLDERS
from clients import FINAL
from replay import Replay, id_of, net
from semantics import ORDERINGS, effects, first_objection, is_number, objections, own_value
from wire import SUFFIX_LETTERS

QUERIES = ("read", "search", "history")
CALLS = ("write", "transact", *QUERIES)
NO_EFFECT = (0, 400, 401, 403, 410, 429, 503)


def acks_are_durable(r):
    for row in r.answered("write", "transact"):
        if row["status"] == 200 and not r.loss_of(row):
            logged = r.logged.get(id_of(row["sent"]))
            if logged is None or row["got"]["position"] not in (None, logged):
                yield f"acked, but the log has it at {logged}", row
            if row["got"]["position"] is None and row["sent"].get("ack") != "regional":
                yield "a global ack has no position", row


def entries_are_whole(r):
    for position, entry in r.log.items():
        sends = r.sends.get(id_of(entry))
        if not sends:
            yield "nobody sent this", entry
        elif all(row["status"] in NO_EFFECT for row in sends):
            yield "every send of this was refused", entry
        elif any(row["status"] == 409 for row in sends):
            yield "its client was told that this did not commit", entry
        elif net(entry["writes"]) != net(effects(r, sends[0]["sent"], position - 1)):
            yield "these are not the request's writes", (entry, sends[0])


def essentials(got, without_values):
    """What every answer to one request must have in common."""
    got = {**got, "bookmark": None, "read_again": None, "values_omitted": None}
    for part in got.keys() & {"conflicts", "found"} if without_values else ():
        got[part] = [{**it, "value": None} for it in got[part]]
    return got


def is_past_quota(r: Replay, row: dict) -> bool:
    """Whether its token had filled its quota, and had no larger one when the request was new."""

    def came_before(notes: list[dict], time: float) -> bool:
        return any(it["holder"] == row["holder"] and it["end"] < time for it in notes)

    first = min(it["start"] for it in r.sends[id_of(row["sent"])])
    return came_before(r.full_quotas, row["end"]) and not came_before(r.larger_quotas, first)


def resends_run_once(r):
    for position, entry in r.log.items():
        if r.logged[id_of(entry)] != position:
            yield f"it also ran at {r.logged[id_of(entry)]}", entry
    for sends in r.sends.values():
        answers = [row for row in sends if row["status"] in FINAL]
        omits = any(row["got"].get("values_omitted") for row in answers)
        # Only a global ack names its position.
        firsts = {}
        for row in answers:
            outcome = essentials(row["got"], omits)
            if firsts.setdefault(row["sent"].get("ack", "global"), outcome) != outcome:
                yield "one request had two outcomes", answers
                break
    claims = defaultdict(list)
    for (client, _), sends in r.sends.items():
        if floor := sends[0]["sent"]["id"].get("settled_below"):
            claims[client].append((min(row["start"] for row in sends), floor))
    settled = {client: newest_before(floors) for client, floors in claims.items()}
    for (client, sequence), sends in r.sends.items():
        for row in (row for row in sends if row["status"] == 410 and not is_past_quota(r, row)):
            if client not in settled or settled[client](row["end"]) <= sequence:
                yield "its id was forgotten, though its client had not settled it", row


def used_ids_are_refused(r):
    """These are sent only once the first has been answered, and to where it is remembered."""
    for row in r.of("write", "transact"):
        if row.get("reuses") and row["status"] in FINAL:
            yield "a different request under a used id was answered", row


def twins_are_told_apart(r):
    """Twins are different requests sent at once under one id. At most one runs per dedup table."""
    families = defaultdict(list)
    for request, sends in r.sends.items():
        if sends[-1].get("is_twin"):
            families[tuple(sends[-1]["sent"]["id"].values())].append(sends[-1])
            if sends[-1]["status"] == 400 and request in r.logged:
                yield "it took effect, and was called invalid", sends
    for lasts in families.values():
        ran = [row for row in lasts if row["status"] in FINAL]
        tables = [row["kind"] == "write" and (row["region"], row["sent"]["entity"]) for row in ran]
        if len(set(tables)) < len(tables):
            yield "two ran, though the second could see the first", lasts
        for row in (row for row in lasts if row["status"] == 400):
            is_near = lambda it, row=row: row["kind"] == "transact" or it["region"] == row["region"]
            if not any(it["kind"] == row["kind"] and is_near(it) for it in ran):
                yield "it was called invalid, though nothing had its id", lasts


def doubts_are_settled(r):
    for sends in r.sends.values():
        statuses = {row["status"] for row in sends}
        if (sends[-1].get("is_twin") or r.guess_of(sends[-1])) and 400 in statuses:
            continue
        if 410 in statuses and is_past_quota(r, sends[-1]):
            continue
        if sends[-1].get("is_never_resent"):
            continue
        if statuses & {None, 504} and not statuses & set(FINAL):
            yield "still unknown", sends[-1]


def overtakers(r, reads, position):
    """The entity, attribute and position of each write that overtook a read. A removal has none."""
    for read in reads:
        for at, removed, values in r.between(read["entity"], read["position"], position - 1):
            names = [name for name in values if name in read.get("attributes", values)]
            if removed:
                names += read.get("attributes") or [None, *r.state(read["entity"], at - 1)]
            yield from ((read["entity"], name, at) for name in names)


def commits_are_fresh(r):
    for position, entry in r.log.items():
        for row in r.sends.get(id_of(entry), [])[:1]:
            if stale := list(overtakers(r, row["sent"].get("reads", []), position)):
                yield f"it committed at {position}, after {stale[0]}", row
            if reasons := objections(r, row, position - 1):
                yield f"it committed at {position}, in spite of {reasons}", row


def size_on_the_wire(value):
    text = json.dumps(value)
    return len(text) + SUFFIX_LETTERS * text.count("audit")


def rejections_are_needed(r):
    for row in r.answered("transact"):
        sent, got, before = row["sent"], row["got"], row["got"]["position"] - 1
        if got["outcome"] == "rejected":
            named = {(it["entity"], it["attribute"], it["overtaken_at"]) for it in got["conflicts"]}
            if not named or not named <= set(overtakers(r, sent.get("reads", []), before + 1)):
                yield "it names no write that overtook it", row
        reason = (got.get("reason"), got.get("condition"))
        if got["outcome"] == "declined" and reason not in objections(r, row, before):
            yield f"it could be declined only for {objections(r, row, before)}", row
        told = got.get("conflicts", got.get("found", []))
        made = first_objection(r, row, before)[1] if "found" in got else ()
        values = [own_value(r, it, before, made) for it in told]
        if got.get("values_omitted"):
            overtaking = (r.log.get(it["overtaken_at"], {}) for it in got.get("conflicts", []))
            may_have_lost = any("as_of" in it for at in overtaking for it in at.get("writes", []))
            if sum(size_on_the_wire(value) + 8 for value in values) <= 1024 and not may_have_lost:
                yield "it leaves out values that are small", row
        elif [it.get("value") for it in told] != values:
            yield "it was told a value that the attribute did not have", row


def rejections_tell_all(r):
    """A caller retries from the values in a rejection, so it must have every one that changed."""
    for row in r.answered("transact"):
        if row["got"].get("truncated"):
            told, before = row["got"]["conflicts"], row["got"]["position"] - 1
            # The values that a resend leaves out may be what cut the list.
            if row["got"].get("values_omitted"):
                told = [{**it, "value": r.value(it, before)} for it in told]
            if len(json.dumps(told)) <= 4096:
                yield "it was cut short within its limit", row
        elif row["got"]["outcome"] == "rejected":
            told = {
                (it["entity"], it["attribute"]): it["overtaken_at"]
                for it in row["got"]["conflicts"]
            }
            for entity, name, at in overtakers(r, row["sent"]["reads"], row["got"]["position"]):
                is_absent = name not in r.state(entity, row["got"]["position"])
                is_removed = is_absent and told.get((entity, None), 0) >= at
                if told.get((entity, name), 0) < at and not is_removed:
                    yield f"it leaves out {entity}.{name}, written at {at}", row
                    break


def reads_are_snapshots(r):
    for row in r.answered("read"):
        if row["got"]["entities"] != (expected := r.read(row)):
            yield f"expected {expected}", row
    for row in r.of(*QUERIES):
        position, at = row["got"].get("position"), row["sent"].get("at")
        if row["status"] == 200 and (
            at not in (None, position) or position < row["sent"].get("at_least", 0)
        ):
            yield "it is not the position that was asked for", row
        is_by_time = "at_time" in row["sent"]
        if row["status"] == 410 and "kept" not in row["got"]["error"] and not is_by_time:
            yield "too old, with no range", row


def with_earlier_pages(r, row, part):
    """Everything listed so far, and the positions that the pages named."""
    earlier = r.rows.get(row.get("after_page"))
    listed, positions = with_earlier_pages(r, earlier, part) if earlier else ([], set())
    return listed + row["got"][part], positions | {row["got"]["position"]}


@cache
def words(text: str) -> set[str]:
    """Whatever their case, form or accents. The audit's are all Latin, with spaces between."""
    letters = unicodedata.normalize("NFKD", text.casefold())
    return set("".join(it for it in letters if not unicodedata.combining(it)).split())


def meets(value: object, test: object) -> bool:
    if not isinstance(test, dict):
        return value == test
    if "any_of" in test:
        return value in test["any_of"]
    return all(
        (is_number(value) if is_number(bound) else isinstance(value, str))
        and ORDERINGS[name](value, bound)
        for name, bound in test.items()
    )


def matches(state, search):
    values = {name: field["value"] for name, field in state.items()}
    own_words = words(values.get("description", "")) | words(values.get("remark", ""))
    return words(search.get("text", "")) <= own_words and all(
        meets(values.get(name), test) for name, test in search.get("where", {}).items()
    )


def hits(r: Replay, row: dict) -> dict[str, dict]:
    """What a search should find in all its pages, in key order."""
    prefixes = tuple(HOLDERS[row["holder"]]["read"])
    visible = (key for key in r.searchable if key.startswith(prefixes))
    states = ((key, r.state(key, row["got"]["position"])) for key in visible)
    return {key: state for key, state in states if matches(state, row["sent"])}


def searches_are_snapshots(r):
    for row in r.answered("search"):
        if r.may_lack_its_words(row):
            continue
        found, positions = with_earlier_pages(r, row, "entities")
        expected = set(hits(r, row))
        missing = set() if row["got"]["next_page"] else expected - set(found)
        if len(positions) > 1 or len(found) > len(set(found)) or missing or set(found) - expected:
            yield f"pages at {positions} lack {missing} and add {set(found) - expected}", row


def histories_are_prefixes(r):
    for row in r.answered("history"):
        listed, positions = with_earlier_pages(r, row, "changes")
        changes = [(it["position"], *net([{**it, "entity": ""}])[""]) for it in listed]
        expected = r.between(row["sent"]["entity"], 0, row["got"]["position"])
        if len(positions) > 1 or changes != (
            expected[: len(changes)] if row["got"]["next_page"] else expected
        ):
            yield f"{len(changes)} changes are not the log's {len(expected)}", row


def is_watched(key, watch):
    return key.startswith(watch.get("prefix", "")) and key == watch.get("entity", key)


def begins_with_an_entry(watch):
    return any(entry["position"] == watch["first"] for entry in watch["entries"][:1])


def joined(pages):
    """An entity may go on in the next page only if its page says so."""
    given, unfinished = {}, None
    for page in pages:
        for key, state in page["entities"].items():
            if key in given and (key != unfinished or given[key].keys() & state.keys()):
                return None
            given[key] = given.get(key, {}) | state
        unfinished = next(reversed(page["entities"]), None) if page.get("partial") else None
    return given


def watches_are_complete(r):
    for row in r.of("watch"):
        sent, where = row["sent"], {**row, "entries": "..."}
        if row["through"] is None or "share" in sent:
            continue
        after = sent["after"] if "after" in sent else row["first"] - begins_with_an_entry(row)
        if row["snapshot"]:
            after = row["snapshot"][0]["position"]
            given = joined(row["snapshot"])
            state_of = r.state_with_marks if row.get("marks") else r.state
            states = {key: state_of(key, after) for key in r.changed if is_watched(key, sent)}
            if given != {key: state for key, state in states.items() if state}:
                yield f"the snapshot is not the state at {after}", where
        expected = []
        for at in r.positions[
            bisect_right(r.positions, after) : bisect_right(r.positions, row["through"])
        ]:
            if writes := [
                write for write in r.log[at]["writes"] if is_watched(write["entity"], sent)
            ]:
                if "values" in sent:
                    writes = [it | {"values": r.state(it["entity"], at)} for it in writes]
                expected.append({**r.log[at], "writes": writes})
        if row["entries"] != expected:
            yield f"its {len(row['entries'])} entries are not the log's {len(expected)}", where


def shares_divide_the_log(r):
    """Each entity is in one share, which has all of its changes in order."""
    owners, heard, reached = {}, defaultdict(list), {}
    for row in r.of("watch"):
        if share := row["sent"].get("share"):
            reached[share] = row["through"]
            for entry in row["entries"]:
                for entity, change in net(entry["writes"]).items():
                    heard[entity].append((entry["position"], *change))
                    if owners.setdefault(entity, share) != share:
                        yield f"it is in {share} and in {owners[entity]}", entity
    through = min(reached.values(), default=0)
    for entity in {*r.changed, *heard}:
        if [it for it in heard[entity] if it[0] <= through] != r.between(entity, 0, through):
            yield "its share's changes are not the log's", entity


def positions_are_unique(r):
    owners = {position: id_of(entry) for position, entry in r.log.items()}
    for row in r.answered("write", "transact"):
        position, request = row["got"]["position"], id_of(row["sent"])
        if position is not None and owners.setdefault(position, request) != request:
            yield f"its position belongs to {owners[position]}", row


def newest_before(acks):
    """Given times and positions, a function from a time to the highest position acked before it."""
    acks = sorted(acks)
    highest = [0, *accumulate((position for _, position in acks), max)]
    return lambda time: highest[bisect_left(acks, (time,))]


def may_withhold(r, row, position):
    """Whether this send may have got the verdict at `position`, and been told of an expiry instead.

    Its token must have been good when it came, and the verdict given before it ended.
    """
    message = (row["got"].get("error") or {}).get("message", "")
    if row["status"] not in (401, 503) or not message.startswith("the token has expired"):
        return False
    dates = [it for it in r.faults("wrong date") if it["is_ahead"] and it["end"] < row["end"]]
    # When a node hears of the others' dates is not known. Its own must have moved during the call.
    if "by most nodes' date" not in message:
        own = (it for it in dates if row["node"] in it["nodes"])
        dates = [it for it in own if row["start"] < it.get("moved_by", row["end"])]
    earlier = (r.sends.get(id_of(r.log[at])) for at in r.positions if at <= position)
    first_sent = (min(it["start"] for it in sends) for sends in earlier if sends)
    return bool(dates) and all(start < row["end"] for start in first_sent)


def order_follows_real_time(r):
    acks = [
        (row, r.position_of(row)) for row in r.answered("write", "transact") if row["status"] == 200
    ]
    everywhere = newest_before((row["end"], at) for row, at in acks if row["got"]["position"])
    regional = [(row, at) for row, at in acks if at and not row["got"]["position"]]
    within = {
        region: newest_before((row["end"], at) for row, at in regional if row["region"] == region)
        for region in {row["region"] for row, _ in regional}
    }

    def floor_of(start, origins):
        floors = [within[origin](start) if origin in within else 0 for origin in origins]
        return max(everywhere(start), min(floors, default=0))

    for request, sends in r.sends.items():
        position = r.logged.get(request) or max(row["got"].get("position") or 0 for row in sends)
        start = min((row["start"] for row in sends if row["status"] not in NO_EFFECT), default=0)
        # A verdict that is no commit names no origin, but it is one of the regions that were asked.
        origins = {row["region"] for row in sends if row["status"] not in NO_EFFECT}
        origins = {r.log[position]["origin"]} if request in r.logged else origins
        floor = floor_of(start, origins)
        if position and position <= floor:
            in_order = (row for row in sends if position > floor_of(row["start"], {row["region"]}))
            if request in r.logged or not any(may_withhold(r, row, position) for row in in_order):
                yield f"it is at {position}, though {floor} was acked before it was sent", sends
    for row in r.answered(*QUERIES):
        is_latest = row["sent"].get("latest") and "page" not in row["sent"]
        if is_latest and row["got"]["position"] < everywhere(row["start"]):
            # A function that only reads names where its reads held. They must also hold this late.
            then = {**row, "got": {"position": everywhere(row["start"])}}
            if not row.get("is_link") or r.read(then) != row["got"]["entities"]:
                yield f"it misses {everywhere(row['start'])}", row


def bookmarks_are_honoured(r):
    """Each answer's bookmark covers a position, and perhaps acks that may be, or are, lost."""
    covers = {None: (0, False, False)}
    for row in r.of(*CALLS, "join"):
        if row["kind"] == "join":
            covers[row["n"]] = tuple(map(max, zip(*(covers[part] for part in row["parts"]))))
            continue
        floor, at_risk, lost = covers[row["bookmark_row"]]
        is_excused = at_risk or row.get("bad") or row.get("is_twin") or "needs" in row
        if row["status"] == 400 and not (is_excused or r.guess_of(row)):
            yield "a good request was called invalid", row
        if row["status"] not in FINAL:
            continue
        position, risked = r.position_of(row), bool(r.loss_of(row))
        is_gone = risked and id_of(row["sent"]) not in r.logged
        covers[row["n"]] = (max(floor, position or 0), at_risk or risked, lost or is_gone)
        if "at" in row["sent"] or position is None:
            continue
        # A copy that raced it carried no bookmark and may be the one that ran.
        sends = r.sends.get(id_of(row["sent"]), [])
        if sum(it["status"] not in NO_EFFECT and it["start"] < row["end"] for it in sends) > 1:
            continue
        if position < floor + (row["kind"] not in QUERIES):
            yield f"it is at {position}, but its bookmark covers {floor}", row
        if lost:
            yield "its bookmark covers a write that was lost", row
    for row in r.of("watch"):
        floor, _, lost = covers[row.get("bookmark_row")]
        if row["snapshot"] and (lost or row["snapshot"][0]["position"] < floor):
            yield f"its bookmark covers {floor}, or a lost write", {**row, "entries": "..."}


def bad_input_is_refused(r):
    for row in r.of(*CALLS):
        if row["status"] not in (None, 504, *FINAL, *NO_EFFECT) or (
            row.get("bad") and row["status"] in FINAL
        ):
            yield "not an answer that it may get", row


def progress_is_made(r):
    for row in r.of("expectation"):
        if not row["met"]:
            yield f"promise {row['promise']}", row
    for row in r.of("crash"):
        yield "a node stopped, or a command failed", row


def stalls(r):
    """For each span in which progress was required, its slowest liveness sample."""
    samples = list(r.of("sample"))
    for requirement in r.of("requirement"):
        since, until = requirement["since"], requirement["until"] or requirement["end"]
        waits = (
            (min(it["end"], until) - max(it["start"], since), it)
            for it in samples
            if it["region"] in requirement["regions"] and it["end"] > since and it["start"] < until
        )
        yield requirement, *max(waits, key=lambda it: it[0], default=(None, None))


def progress_is_prompt(r):
    for requirement, wait, sample in stalls(r):
        if requirement["regions"] and not sample:
            yield "the liveness probe took no sample", requirement
        elif sample and wait > requirement["bound"]:
            start = max(sample["start"], requirement["since"])
            seconds = [it for it in r.of("machine") if start < it["end"] < start + wait + 1]
            starved = sum(it["starved"] for it in seconds)
            load = max((it["load"] for it in seconds), default=0)
            machine = f"load {load:.0f}; the worst threads waited {starved:.2f} s for cores"
            yield (
                f"a stall of {wait:.2f} s, where {requirement['bound']} are allowed ({machine})",
                sample,
            )


CHECKS = [
    acks_are_durable,
    entries_are_whole,
    resends_run_once,
    used_ids_are_refused,
    twins_are_told_apart,
    doubts_are_settled,
    commits_are_fresh,
    rejections_are_needed,
    rejections_tell_all,
    reads_are_snapshots,
    searches_are_snapshots,
    histories_are_prefixes,
    watches_are_complete,
    shares_divide_the_log,
    positions_are_unique,
    order_follows_real_time,
    bookmarks_are_honoured,
    bad_input_is_refused,
    progress_is_made,
    progress_is_prompt,
]
