"""Parses a watch's server-sent events, and knows where to resume when a stream breaks."""

import json
import time
from collections.abc import Iterator
from typing import Any

from ._core import Core, given
from ._errors import Denied, Invalid, Refused, TooOld, final_error
from ._resend import PROBE_TIMEOUT, Answer, Steps, list_gateways, pause, read_json, retry_after_of
from ._session import Session
from ._types import (
    Change,
    Entry,
    Event,
    Json,
    Progress,
    SnapshotPage,
    parse_entities,
    parse_marks,
    parse_time,
)

REFUSALS_MS = 2000
"""How long a gateway may wait out refusals before it ends the stream."""
READ_TIMEOUT = 5.0
"""The read timeout. A healthy gateway sends something about every second."""
SNAPSHOT_DOUBLINGS = 5
"""Both of those double whenever a snapshot or a watch with values fails, this often at most."""
LONGEST_BOOKMARK = 2000
"""The most that goes in a URL. Proxies refuse one of a few times this."""


class Cursor:
    def __init__(
        self,
        session: Session,
        after: int | None,
        snapshot: bool,
        entity: str | None,
        prefix: str | None,
        share: tuple[int, int] | None,
        marks: bool = False,
        values: bool = False,
    ) -> None:
        if snapshot and after is not None:
            raise ValueError("give at most one of `after` and `snapshot`")
        self._session, self._after, self._snapshot = session, after, snapshot
        # A URL gets `str()` of each, which for a member of an enum is its name.
        entity, prefix = (it if it is None else str.__str__(it) for it in (entity, prefix))
        self._filter = given(entity=entity, prefix=prefix, share=share and f"{share[0]}/{share[1]}")
        self._filter |= given(marks=bool(marks) or None, values=bool(values) or None)
        self._failover, self._failures = session.failover(), 0
        self._anchor = ""
        self._closure: Json | None = None
        """What ended the stream, if that was the whole region and no fault of its gateway."""
        self._page: str | None = None
        """Where an unfinished snapshot goes on."""
        self._start: Progress | None = None
        """The present, until it has been reported."""

    @property
    def _patience(self) -> int:
        is_slow = (self._snapshot and self._after is None) or "values" in self._filter
        return 1 << min(self._failures, SNAPSHOT_DOUBLINGS) if is_slow else 1

    def find_present(self, client: Core[Any]) -> Steps[None]:
        """Fixes the start before any stream, which may be lost before its first event."""
        self._after, self._anchor = yield from self._read_present(client)
        self._start = Progress(self._after)

    def _read_present(self, client: Core[Any]) -> Steps[tuple[int, str]]:
        """A recent position, and one bookmark that covers all of the client's and the anchor.

        Whoever may follow these keys may read this one.
        """
        key = self._filter.get("entity") or self._filter.get("prefix") or "-"
        while True:
            prepared = client._read(key, "-", {"at_least": 0})
            prepared._anchor = self._anchor
            try:
                snapshot = yield from prepared._deliver(READ_TIMEOUT)
            except Refused:
                yield pause(0)
            else:
                assert prepared._answer
                return snapshot.position, prepared._answer["bookmark"]

    def open(self, client: Core[Any]) -> Steps[Json]:
        """The request for the next stream."""
        self._bookmark = self._session.bookmark_with(self._anchor)
        if len(self._bookmark) > LONGEST_BOOKMARK:
            _, self._bookmark = yield from self._read_present(client)
        self._route, self._credentials = self._failover.route(), self._session.credentials
        self._gateway, self._is_first, self._unread = self._route.gateways[0], True, bytearray()
        start = {"snapshot": self._snapshot} if self._after is None else {"after": self._after}
        options = {"bookmark": self._bookmark, "timeout_ms": REFUSALS_MS * self._patience}
        return {
            "url": f"{self._gateway}/v1/watch",
            "params": self._filter | start | given(page=self._page) | options,
            "headers": self._credentials.headers,
            "timeout": READ_TIMEOUT * self._patience,
        }

    def learn_gateways(self) -> Steps[None]:
        """A client may make no other call."""
        if self._route.claim_listing():
            yield from list_gateways(self._session, self._gateway, time.monotonic() + PROBE_TIMEOUT)

    def refused(self, answer: Answer) -> None:
        """Raises the error that a stream began with, if it is one that will not pass."""
        if (body := read_json(answer)) and "error" in body:
            self._raise_if_final(body["error"])

    def _raise_if_final(self, described: Json) -> None:
        self._closure = described if described.get("region_wide") else None
        error, has_new_token = (
            final_error(described),
            self._session.credentials != self._credentials,
        )
        if self._page and self._is_first and isinstance(error, TooOld | Invalid):
            # Its position has been dropped, or this gateway cannot resume a snapshot. The anchor
            # stays, so that the watch fails if the cluster has lost what the earlier pages showed.
            self._page = None
        elif error and not (isinstance(error, Denied) and has_new_token):
            raise error

    def ended(self) -> float:
        """How long to wait before the next stream."""
        closure, self._closure = self._closure, None
        if closure:
            self._failover.skip(self._route)
        else:
            self._failover.failed(self._route, self._gateway, silent=False)
        self._failures += 1
        return pause(self._failures - 1, retry_after_of(closure or {}))

    def feed(self, chunk: bytes) -> Iterator[Event]:
        """Yields only whole events, since a stream may break anywhere."""
        if start := self._start:
            self._start = None
            yield start
        unread = self._unread
        searched = max(0, len(unread) - 1)
        unread += chunk
        while (end := unread.find(b"\n\n", searched)) >= 0:
            fields = dict(line.partition(b": ")[::2] for line in bytes(unread[:end]).split(b"\n"))
            del unread[: end + 2]
            searched = 0
            if b"data" in fields and (event := self._take(fields)):
                yield event
                self._session.check_process()

    def _take(self, fields: dict[bytes, bytes]) -> Event | None:
        kind, data = fields.get(b"event"), json.loads(fields[b"data"])
        if kind == b"error":
            self._raise_if_final(data["error"])
            return None
        if self._is_first:
            self._failover = self._session.failover()
        self._is_first, self._failures = False, 0
        if data["bookmark"] != self._bookmark:
            self._session.absorb(data["bookmark"], sent=self._bookmark)
            self._bookmark = data["bookmark"]
        if b"id" in fields:
            self._after, self._anchor = int(fields[b"id"]), data["bookmark"]
        position = data["position"]
        match kind:
            case None:
                writes = [Change.parse(it["entity"], data, it) for it in data["writes"]]
                id = data["id"] and (data["id"]["client"], data["id"]["sequence"])
                return Entry(position, data["origin"], id, writes, parse_time(data))
            case b"snapshot":
                is_first = self._page is None
                self._page, self._anchor = data["next_page"], data["bookmark"]
                entities, marks = parse_entities(data), parse_marks(data)
                return SnapshotPage(
                    position, entities, is_first, data["more"], data["partial"], marks=marks
                )
            case b"progress":
                return Progress(position)
            case _:
                return None
