"""Makes calls through a library, and writes them as rows of the audit's record.

A library hides its ids, resends and bookmarks. So one row stands for all the sends of a request,
its id is the tag that it writes to `by`, and its bookmark is that of its caller's last answer.
"""

import itertools
import random
import time
from collections.abc import Iterator
from typing import Any

from recorded_callers import NO_EFFECT, PREFIX, UNKNOWN, Result, committed, timeout_ms
from servers import Tables
from test_scenarios import Failed

KEYS = [f"{PREFIX}{n}" for n in range(60)]
BATON, END = f"{PREFIX}baton", f"{PREFIX}end"


def id_of(tag: str) -> dict:
    client, _, sequence = tag.rpartition(":")
    return {"client": client, "sequence": int(sequence)}


class Recorder:
    """For one caller, or one driver, which makes a call at a time."""

    def __init__(self, record: Any, name: str, caller: Any = None) -> None:
        self.record, self.name, self.caller = record, name, caller
        self.sequences, self.start = itertools.count(), 0.0
        self.bookmark_row: int | None = None

    def new_tag(self) -> str:
        return f"{self.name}:{next(self.sequences)}"

    def add(self, kind: str, sent: dict, result: Result, **notes: object) -> dict:
        # A library may change regions, so only its own calls are known to follow its regional acks.
        region = getattr(self.caller, "only_region", self.name)
        who = {"caller": self.name, "region": region, "holder": "workload"}
        row = {"start": self.start, "bookmark_row": self.bookmark_row, **who, **notes}
        return self.record.add(kind, sent=sent, status=result[0], got=result[1], **row)

    def add_read(self, sent: dict, position: int, entities: dict, **notes: object) -> dict:
        got = {"position": position, "entities": entities}
        return self.add("read", sent, (200, got), lacks_versions=True, **notes)

    def step(self) -> None:
        """Makes one call of any kind."""
        self.start, keys = self.record.now(), random.sample(KEYS, 4)
        calls = [self.write, self.write, self.transact, self.transact, self.read, self.history]
        self.take_bookmarks([*random.choice(calls)(keys)])
        time.sleep(0.02)

    def take_bookmarks(self, rows: list[dict]) -> None:
        if parts := [row["n"] for row in rows if row["got"]]:
            self.bookmark_row = self.record.add("join", parts=parts)["n"]

    def write(self, keys: list[str]) -> Iterator[dict]:
        ack = "regional" if random.random() < 0.4 else "global"
        return self.write_to(keys[: random.choice([1, 4])], ack)

    def write_to(self, keys: list[str], ack: str) -> Iterator[dict]:
        tags = {key: self.new_tag() for key in keys}
        results = self.caller.write(tags, ack == "regional")
        for (key, tag), result in zip(tags.items(), results, strict=True):
            sent = {"id": id_of(tag), "entity": key, "set": {"by": tag}, "ack": ack}
            yield self.add("write", sent, result)

    def write_globally(self, key: str) -> int | None:
        self.start = self.record.now()
        [row] = self.write_to([key], "global")
        return row["got"].get("position")

    def transact(self, keys: list[str]) -> Iterator[dict]:
        def begin(position: int, entities: dict) -> str:
            # A function's reads are checked when it commits, and may be older than its bookmark.
            self.add_read({"entities": keys[:1]}, position, entities, bookmark_row=None)
            tag, reads = self.new_tag(), [{"entity": keys[0], "position": position}]
            writes = [{"entity": key, "set": {"by": tag}} for key in keys[:2]]
            attempts.append({"id": id_of(tag), "reads": reads, "writes": writes})
            return tag

        attempts: list[dict] = []
        result = self.caller.transact(keys[:2], begin)
        # A function that is run again was turned down the time before.
        for sent in attempts:
            yield self.add("transact", sent, result if sent is attempts[-1] else NO_EFFECT)

    def read(self, keys: list[str]) -> Iterator[dict]:
        if answer := self.caller.read(keys, latest := random.random() < 0.5):
            yield self.add_read({"entities": keys, "latest": latest}, *answer)

    def history(self, keys: list[str]) -> Iterator[dict]:
        if answer := self.caller.history(keys[0]):
            changes = [{"position": position, "set": values} for position, values in answer[1]]
            got = {"position": answer[0], "changes": changes, "next_page": None}
            yield self.add("history", {"entity": keys[0]}, (200, got))

    def pass_the_baton(self) -> None:
        """Runs a driver's function on one hot attribute, mostly as a link of a chain.

        What it saw must hold just before its commit, as a condition does. If it writes nothing,
        that value must be as fresh as a `latest` read's.
        """
        self.start, tag = self.record.now(), self.new_tag() if random.random() < 0.85 else ""
        steps = [["get", BATON, "by"]] + [["set", BATON, "by", tag]] * bool(tag)
        order, conditions = {"steps": steps, "pipelined": random.random() < 0.9}, []
        try:
            done = self.caller.do("transact", timeout_ms() / 1_000, **order)
            result, [seen] = committed(done["position"]), done["seen"]
            conditions = [{"entity": BATON, "attribute": "by", "equals": seen}]
        except Failed as failure:
            result = UNKNOWN if str(failure) == "unknown" else NO_EFFECT
        if tag:
            writes = [{"entity": BATON, "set": {"by": tag}}]
            sent = {"id": id_of(tag), "conditions": conditions, "writes": writes}
            self.add("transact", sent, result, is_link=True, is_never_resent=True)
        elif conditions:
            entities = {BATON: {} if seen is None else {"by": seen}}
            asked = {"entities": [BATON], "latest": True}
            self.add_read(asked, done["position"], entities, is_link=True)
        time.sleep(0.02)

    def look(self, tables: Tables) -> None:
        self.start = self.record.now()
        if (sight := tables.look(PREFIX)) and sight[0]:
            entities = {key: {} for key in [*KEYS, BATON]} | sight[1]
            self.add_read({"entities": [*entities]}, sight[0], entities)
        time.sleep(0.05)

    def watch(self, after: int) -> None:
        """Follows the log through the write to `END`."""
        entries = []
        for position, origin, changes in self.caller.watch(after):
            writes = [{"entity": key, "set": values} for key, values in changes.items()]
            entry = {"position": position, "origin": origin, "writes": writes}
            entries.append(entry | {"id": id_of(writes[0]["set"]["by"])})
            if END in changes:
                break
        received = {"entries": entries, "through": position, "snapshot": []}
        sent = {"after": after, "prefix": PREFIX}
        assert END in changes, f"the watch of {self.name} ended early"
        self.record.add("watch", caller=self.name, sent=sent, **received)
