"""The checks and the plants for a record of calls through the libraries, gRPC and SQL.

testing/interop/recorded.py writes it. It has no errors' texts, times or pages, so the checks of
those are left out. Each check yields as those of checks.py do, and each plant as in planted.py.
"""

from collections.abc import Callable, Iterator

import checks
from alterations import altered, answer, in_every_watch, request
from order_checks import Breaches
from replay import Replay


def every_caller_commits(r: Replay) -> Breaches:
    """A caller whose every request is turned away would break no other rule."""
    rows = list(r.of("write", "transact"))
    served = {(row["caller"], row["kind"]) for row in rows if row["status"] == 200}
    for idle in {(row["caller"], row["kind"]) for row in rows} - served:
        yield "nothing of this kind committed", idle


LIBRARY_CHECKS = [
    checks.acks_are_durable,
    checks.entries_are_whole,
    checks.resends_run_once,
    checks.doubts_are_settled,
    checks.commits_are_fresh,
    checks.rejections_are_needed,
    checks.rejections_tell_all,
    checks.reads_are_snapshots,
    checks.histories_are_prefixes,
    checks.watches_are_complete,
    checks.positions_are_unique,
    checks.order_follows_real_time,
    checks.bookmarks_are_honoured,
    checks.progress_is_made,
    every_caller_commits,
]


def library_plants(r: Replay) -> Iterator[tuple]:
    def last(kind: str, wanted: Callable, alter: Callable) -> list[dict]:
        return altered(reversed([it for it in r.of(kind) if it["status"] == 200]), wanted, alter)

    def commit(**fields: object) -> list[dict]:
        return last("transact", lambda row: "reads" in row["sent"], lambda row: row.update(fields))

    def link_that_saw(value: str | None) -> list[dict]:
        return last(
            "transact", is_link, lambda row: row["sent"]["conditions"][0].update(equals=value)
        )

    def reject(got: dict) -> None:
        got.update(outcome="rejected", conflicts=[])

    def forget_an_entity(row: dict) -> None:
        next(filter(None, row["got"]["entities"].values())).clear()

    def see_what_nobody_wrote(row: dict) -> None:
        next(iter(row["got"]["entities"].values())).update(by="never")

    def see_the_start(row: dict) -> None:
        row["got"] = {"position": 1, "entities": {key: {} for key in row["got"]["entities"]}}

    def was_written(read: dict) -> bool:
        return bool(r.between(read["entity"], 1, read["position"]))

    is_link = lambda row: row.get("is_link")
    is_latest = lambda row: row["sent"].get("latest") and not is_link(row)
    go_back = lambda row: row["got"].update(position=1)
    whole, fresh = checks.entries_are_whole, checks.commits_are_fresh
    exact, in_order = checks.reads_are_snapshots, checks.order_follows_real_time
    acked = {row["got"]["position"] for row in r.answered("write")}

    rows = in_every_watch(r, lambda entry: entry["position"] in acked, lambda _: [])
    yield "a lost ack", checks.acks_are_durable, rows
    rows = in_every_watch(r, bool, lambda it: [it, {**it, "position": r.positions[-1] + 1}])
    yield "a request that ran twice", checks.resends_run_once, rows
    rows = request(r, bool, lambda sent: sent["id"].update(client="another"))
    yield "an entry that nobody sent", whole, rows
    yield "a refused request that ran", whole, commit(status=503)
    yield "an outcome never settled", checks.doubts_are_settled, commit(status=504)
    yield "a caller that commits nothing", every_caller_commits, commit(caller="idle", status=503)
    has_read_a_write = lambda sent: any(map(was_written, sent.get("reads", [])))
    rows = request(r, has_read_a_write, lambda sent: sent["reads"][0].update(position=1))
    yield "a stale commit", fresh, rows
    rows = answer(r, "transact", lambda row: row["status"] == 200 and not is_link(row), reject)
    yield "a needless rejection", checks.rejections_are_needed, rows

    yield "a read of another position", exact, last("read", is_latest, go_back)
    yield "a stale `latest`", in_order, last("read", is_latest, go_back)
    rows = last("history", lambda row: row["bookmark_row"], go_back)
    yield "a bookmark ignored", checks.bookmarks_are_honoured, rows
    rows = last("history", lambda it: it["got"]["changes"], lambda it: it["got"]["changes"].pop(0))
    yield "a history with a gap", checks.histories_are_prefixes, rows
    rows = altered(r.of("watch"), bool, lambda row: row["entries"].pop(5))
    yield "a watch that skips", checks.watches_are_complete, rows
    rows = last("read", lambda row: row["caller"] == "SQL", forget_an_entity)
    yield "an entity missing from the SQL view", exact, rows
    rows = altered(r.of("expectation"), bool, lambda row: row.update(met=False))
    yield "stores that differ", checks.progress_is_made, rows

    yield "a link on a value that never committed", fresh, link_that_saw("never")
    yield "a link that does not follow what it saw", fresh, link_that_saw(None)
    rows = last("transact", is_link, lambda row: row.update(status=503))
    yield "a refused link that ran", whole, rows
    yield "a result that never committed", exact, last("read", is_link, see_what_nobody_wrote)
    yield "a function that missed an earlier ack", in_order, last("read", is_link, see_the_start)
