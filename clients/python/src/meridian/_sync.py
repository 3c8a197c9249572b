"""The client that blocks."""

import time
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import closing, suppress
from datetime import datetime
from typing import Any, Self

from ._connections import TRANSPORT_ERRORS, Connections
from ._core import Core, page_fields, search_fields
from ._forgotten import StreamSearch
from ._ids import RequestId
from ._resend import Answer, PreparedRequest, Send, StepResult, Steps, Written, make_id, resume
from ._search import EntityPage, Where
from ._transact import BaseAttempt, require_outside_transaction
from ._types import Change, Event, Outcome, Page, Snapshot, T, Transacted, Value
from ._updates import Condition, Update, erase
from ._watch import Cursor


class Client(Core[Connections]):
    """A connection to a cluster, which any number of threads or forked children may share.

    >>> with Client(["10.0.0.1:7400", "10.0.0.2:7400"]) as client:
    ...     client.write(update("shipment/1").set(status="loaded"))
    ...     client.get("shipment/1")
    """

    _connect = Connections

    def close(self) -> None:
        self._state.connections.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def new_id(self, name: str, sequence: int) -> RequestId:
        """Makes an id that can be saved, for the `id` of `write`, `write_many` or `write_if`.

        No other request may have this name and sequence. It asks a gateway for a stamp, and a plain
        write can go only to that one's region. An earlier process may have sent a request that has
        such an id, so the call is like settling it: it gives the first outcome, or `Unknown`.
        """
        return self._run(make_id(self._session, name, sequence, self._timeout))

    def write(self, update: Update, *, id: RequestId | None = None) -> int:
        """Sets or unsets attributes of one entity, whatever they held, unless it has an `as_of`.

        Returns the write's position in the global log, once it is on disk in two regions.
        """
        return self.settle(self.prepare_write(update, id=id))

    def write_regional(self, update: Update, *, id: RequestId | None = None) -> None:
        """Like `write`, but returns as soon as the write is durable in this region.

        That works while the region is cut off. But the write is lost if the whole region is
        destroyed before the write is merged into the global log.
        """
        self.settle(self._write_regional(update, id))

    def write_many(
        self, updates: Iterable[Update], *, regional: bool = False, id: RequestId | None = None
    ) -> list[Written]:
        """Up to 1,000 plain writes, which succeed or fail one by one, in order for each entity.

        It returns each one's position or error. If any is still unknown at the timeout it raises
        `Unknown`, and settling that gives them all.
        """
        return self.settle(self.prepare_write_many(updates, regional=regional, id=id))

    def write_if(
        self,
        conditions: Iterable[Condition],
        updates: Iterable[Update],
        *,
        id: RequestId | None = None,
    ) -> Outcome:
        """Applies all of the updates atomically, if all of the conditions hold at the commit.

        It cannot conflict, however busy the entities are, so prefer it to `transact` where it will
        do. The outcome is true only if it committed.
        """
        return self.settle(self.prepare_write_if(conditions, updates, id=id))

    def erase(self, entity: str) -> int:
        """Removes an entity, hides its history, and returns the position. It cannot be undone.

        A purge later removes its values from the cluster's files. A token needs the right to erase.
        """
        return self.transact(lambda attempt: attempt.write(erase(entity))).position

    def transact(
        self, body: Callable[["Attempt"], T], *, recent: bool = False, pipelined: bool = False
    ) -> Transacted[T]:
        """Runs `body`, and atomically commits what it wrote if nothing it read has changed since.

        After a conflict it is run again on fresh values, so it should have no other side effects.
        If it raises, nothing is written. Raises `Contended` if it runs out of attempts or of time,
        and `TypeError` if `body` returns an awaitable, a future or an iterator, whose work may not
        be done. A wrong argument or a failed read fails the run, even if `body` catches the error.

        A run that only reads, or that raises, is checked too: it is run again if it has missed a
        write that was acked before this call. With `recent` it is not, and so waits for no other
        region.

        Pass `pipelined` if `body` writes an attribute that many others write too. That then takes
        many commits in each round trip between regions, and not one. If `body` reads it by name,
        it may be shown what the transaction before it has written but not yet committed, and is
        run again if that one fails. What it returns or raises is kept back until all that it saw
        is known to be true. This is not the default, because meanwhile `body` may see a state that
        never existed, and must not loop on that. `journal/chains.md` has the measurements. On such
        an attribute `body` is first run as a rehearsal, whose values others may be shown.
        """
        attempt = Attempt(self, recent, pipelined)
        while True:
            try:
                with attempt._running():
                    value = body(attempt)
            except Exception as error:
                attempt = attempt._end_run()
                if not self._run(attempt._recover(error)):
                    raise
            else:
                attempt = attempt._end_run()
                if done := self._run(attempt._finish(value)):
                    return done

    def settle(self, prepared: PreparedRequest[T]) -> T:
        """Sends a prepared request until it is answered. It takes effect at most once.

        Raises `TooOld` if its id has been forgotten. It may then have taken effect, which
        `find_in_stream` tells.
        """
        with closing(prepared._deliver(self._timeout)) as steps:
            return self._run(steps)

    def find_in_stream(self, prepared: PreparedRequest[Any]) -> list[int | None]:
        """Settles a request that got `TooOld`, and so can no longer run.

        Gives the position at which it took effect, or `None` if it never did: one for each of many
        writes, or else just one. The token must be able to read what the request writes. Raises
        `TooOld` if the stream no longer goes back to when the request was made, and `Unknown` if
        the request, or any of its writes, may yet run.
        """
        search = StreamSearch(prepared)
        search.last = self.settle(search.latest)
        while search.has_more:
            if read := search.next_read:
                self.settle(read)
            with search.next_watch() as watch, closing(self.watch(**watch, marks=True)) as events:
                while not search.is_over:
                    search.take(next(events))
        return search.positions

    def get(self, entity: str) -> dict[str, Value]:
        """Reads one whole entity, at a recent position that includes this client's own writes."""
        return self.read(entity)[entity]

    def read(
        self,
        entities: str | Iterable[str],
        attributes: str | Iterable[str] | None = None,
        *,
        at: int | None = None,
        at_time: datetime | str | None = None,
        at_least: int | None = None,
        latest: bool = False,
    ) -> Snapshot:
        """Reads up to 1,000 entities from one snapshot: all their attributes, or those named.

        The snapshot is a recent one, unless it is exactly `at` a position, `at_least` at one, or
        the `latest`, which includes everything globally acked anywhere before the call. `at_time`
        is exactly the last position at or before a time, which needs a zone, or is RFC 3339.
        """
        snapshot = page_fields(at, at_time, at_least, latest, None)
        return self.settle(self._read(entities, attributes, snapshot))

    def search(
        self,
        where: Where | None = None,
        text: str = "",
        *,
        sort: str | None = None,
        descending: bool = False,
        attributes: str | Iterable[str] = (),
        count: bool = False,
        limit: int = 100,
        page: str | None = None,
        at: int | None = None,
        at_time: datetime | str | None = None,
        at_least: int | None = None,
        latest: bool = False,
        unchecked: bool = False,
    ) -> Iterator[EntityPage]:
        """The keys that match, `limit` at a time. Every page is from the first one's position.

        Nothing checks a search at a commit, so in a transaction's function it must be `unchecked`.
        """
        question, total = search_fields(where, text, sort, descending, attributes, count), None
        while True:
            if not unchecked:
                require_outside_transaction()
            fields = {"limit": limit, **page_fields(at, at_time, at_least, latest, page)}
            found = self.settle(self._search(question | fields, total))
            total = found.count
            yield found
            if (page := found.next) is None:
                return

    def scan(
        self,
        prefix: str = "",
        *,
        marks: bool = False,
        limit: int = 100,
        page: str | None = None,
        at: int | None = None,
        at_time: datetime | str | None = None,
        at_least: int | None = None,
        latest: bool = False,
        unchecked: bool = False,
    ) -> Iterator[EntityPage]:
        """The entities whose keys start with `prefix`, in key order, in pages like a search's.

        One that is larger than a page comes in parts: last on one page, and first on the next.
        With `marks` it also gives those of removed attributes, and entities that have only those.
        """
        while True:
            if not unchecked:
                require_outside_transaction()
            fields = {"limit": limit, **page_fields(at, at_time, at_least, latest, page)}
            found = self.settle(self._scan(prefix, marks, fields))
            yield found
            if (page := found.next) is None:
                return

    def history(
        self,
        entity: str,
        *,
        limit: int = 100,
        page: str | None = None,
        at: int | None = None,
        at_time: datetime | str | None = None,
        at_least: int | None = None,
        latest: bool = False,
    ) -> Iterator[Page[Change]]:
        """An entity's writes, oldest first, in pages like those of a search."""
        while True:
            fields = {"limit": limit, **page_fields(at, at_time, at_least, latest, page)}
            found = self.settle(self._history(entity, fields))
            yield found
            if (page := found.next) is None:
                return

    def watch(
        self,
        *,
        after: int | None = None,
        snapshot: bool = False,
        entity: str | None = None,
        prefix: str | None = None,
        share: tuple[int, int] | None = None,
        marks: bool = False,
        values: bool = False,
    ) -> Generator[Event, None, None]:
        """Follows the log from `after`, from a snapshot, or from the present.

        The present is found when it is first iterated, and is the position of its first event.

        It waits out failures for as long as they last, and goes on exactly where it was. An error
        means that it is invalid, or cannot go on without a gap. `share=(0, 8)` is the first eighth.

        A write with an `as_of` may have lost, so a watch raises `Invalid` at the first one, unless
        it has one of two options. With `values`, each write comes with its entity's new state. With
        `marks`, the caller says that it knows the rule, which `Change.apply` follows; a snapshot
        then also has the marks of removed attributes.
        """
        cursor = Cursor(self._session, after, snapshot, entity, prefix, share, marks, values)
        if after is None and not snapshot:
            self._run(cursor.find_present(self))
        while True:
            request, borrowed = self._run(cursor.open(self)), self._state.connections.borrow()
            with (
                suppress(*TRANSPORT_ERRORS),
                borrowed as http,
                http.stream("GET", **request) as stream,
            ):
                if stream.status_code != 200:
                    cursor.refused(Answer(stream.status_code, stream.read()))
                else:
                    for chunk in stream.iter_bytes():
                        yield from cursor.feed(chunk)
                        self._run(cursor.learn_gateways())
            time.sleep(cursor.ended())

    def _run(self, steps: Steps[T]) -> T:
        result: StepResult = None
        while True:
            try:
                step = resume(steps, result)
            except StopIteration as end:
                value: T = end.value
                return value
            try:
                if isinstance(step, Send):
                    result = self._state.connections.send(step, self._run)
                else:
                    result = None
                    time.sleep(step)
            except Exception as error:
                result = error


class Attempt(BaseAttempt):
    """One run of a transaction's function.

    Its reads are all from one snapshot, and are checked when it commits. Its writes are buffered
    until then. Each read, condition and write sees the writes before it. Threads may share it, and
    their calls then run one at a time.
    """

    _client: Client

    def get(self, entity: str, attribute: str) -> Value | None:
        """Reads one attribute, or `None` if it is absent."""
        return self.read(*self._one_field(entity, attribute))[entity].get(attribute)

    def read(
        self, entities: str | Iterable[str], attributes: str | Iterable[str] | None = None
    ) -> Snapshot:
        """A write to any attribute read is a conflict, so name only those that matter."""
        # Listing them may wait for another thread's read.
        keys, names = self._selection(entities, attributes)
        with self._lock:
            return self._client._run(self._or_fail_run(self._read(keys, names)))

    def search(self, where: Where | None = None, text: str = "") -> list[str]:
        """The keys of all the entities that have one value of one attribute, in order.

        That must be both indexed and transactional, and any other search is `Invalid`. It is a
        conflict if another transaction adds an entity to the result, or takes one out.
        """
        with self._lock:
            return self._client._run(self._or_fail_run(self._search(self._question(where, text))))
