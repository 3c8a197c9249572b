"""Clients whose writes have an `as_of`, among plain writes and transactions on the same attributes."""

from collections.abc import Callable
from datetime import UTC, datetime, timedelta

from clients import COMMON_ACTIONS, PREFIX, STATUSES, Client

SCANNED_PREFIX = f"{PREFIX}scanned/"
SCANNED = [f"{SCANNED_PREFIX}{n}" for n in range(12)]
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
MICROSECOND = timedelta(microseconds=1)


class MarkClient(Client):
    def mark(self, name: str) -> dict:
        """The run's seconds, often late, so that many lose or tie. No clock finds 1970 too far ahead."""
        lateness = self.random.choice([0, 0, 1, 3, 30])
        number = 100 + int(self.http.record.now()) - lateness
        if self.random.random() < 0.3:
            return {f"{name}_time": (EPOCH + number * MICROSECOND).isoformat()}
        return {name: number}

    def scan(self) -> None:
        self.last_written = self.random.choice(SCANNED)
        sent = {"entity": self.last_written, "set": self.shipment()}
        sent |= self.mark("as_of") if self.random.random() < 0.9 else {}
        self.submit("write", sent | {"ack": self.random.choice(["global", "regional"])})

    def correct(self) -> None:
        """A transaction that a scan may overtake, or whose condition and source a scan may change."""
        entity, other = self.random.sample(SCANNED, 2)
        seen = self.call("read", {"entities": [entity]})
        if seen["status"] != 200:
            return
        write = {"entity": entity, "set": self.shipment(), "remove": self.random.random() < 0.1}
        write |= self.mark("set_as_of") if self.random.random() < 0.7 else {}
        if self.random.random() < 0.5:
            sent = {"reads": [{"entity": entity, "position": seen["got"]["position"]}]}
        else:
            write["copy"] = {"copied": {"entity": other, "attribute": "note"}}
            test = {"entity": other, "attribute": "status", "not_equals": STATUSES[0]}
            sent = {"conditions": [test]}
        self.submit("transact", sent | {"writes": [write]})

    def read_scans(self) -> None:
        region, which = self.snapshot()
        self.call("read", {"entities": SCANNED, **which}, region)

    def follow_scans(self) -> None:
        """With values, from a snapshot with marks, or with neither."""
        after = self.shared.seen_by(self.shared.position - 500) or self.shared.opened_at
        ways: list[tuple[dict, bool]] = [({"after": after, "values": "true"}, False)]
        ways += [({"snapshot": "true"}, True), ({"after": after}, False)]
        (sent, marks), record = self.random.choice(ways), self.http.record
        node, until = self.random.choice(self.cluster.nodes()), record.now() + 1
        sent = sent | {"prefix": SCANNED_PREFIX}
        self.http.watch(node, sent, lambda _: record.now() > until, marks=marks)
        self.shared.closed.wait(0.5)


SCANNING: dict[Callable, int] = {
    MarkClient.scan: 50,
    MarkClient.correct: 15,
    MarkClient.read_scans: 15,
    Client.history: 3,
}
MARK_MIXES: list[tuple[int, dict]] = [
    (2, {**SCANNING, **COMMON_ACTIONS}),
    (1, {MarkClient.follow_scans: 1}),
]
