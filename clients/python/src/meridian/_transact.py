"""Optimistic transactions, as a function that is run until it commits.

A rejection at position C lists every attribute that was read and has since been written, with its
value at C. So what the function read, corrected by that list, is exactly the snapshot at C. The
next attempt starts from that without asking a store, which leaves less time for another conflict.

The next attempt reads afresh if the list is truncated or has no values, or if the cluster held the
rejection until the caller's turn and others have committed meanwhile.

A run that has nothing to commit is checked by reading the same again, at the latest position. If
anything differs, the next attempt starts from there, and needs no check. So a reader needs no right
to write, adds nothing to the log, and cannot be starved by writers.

A pipelined run may be given values that have yet to commit. It sees them in place of the
snapshot's, and commits on condition that they are there. However such a run ends, it is checked by
a transaction. That follows their writers into the log, and lets their chain go on.

The first pipelined run on a hot attribute is a rehearsal. What it writes is not sent, but is
announced with the next run's reads, so that other callers need not wait for that run.
"""

import copy
import threading
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field, replace
from functools import wraps
from multiprocessing.pool import AsyncResult
from typing import Any, Concatenate, ParamSpec, Self

from ._core import Core, given, listed
from ._errors import (
    Contended,
    DeclinedError,
    Denied,
    Error,
    Invalid,
    Refused,
    TooOld,
    Unknown,
)
from ._own_writes import OwnWrites
from ._resend import PreparedRequest, Steps
from ._search import Where, encode_where
from ._types import (
    Committed,
    Conflict,
    Declined,
    Expired,
    Json,
    Outcome,
    Rejected,
    Snapshot,
    T,
    Transacted,
    Value,
    decode,
    encode,
    expect,
    parse_outcome,
)
from ._updates import Condition, Update

_PIPELINED_RUNS = 6
"""Later runs take no pending values, so that others' failures cannot use up the attempts."""

_MOST_HITS = 1_000
"""The cluster takes no more with one transaction."""

_UNDER_WAY = (Awaitable, Future, AsyncResult, threading.Thread)
"""These stand for work that may be going on, or may have failed."""

_Arguments = ParamSpec("_Arguments")

_ATTEMPT: ContextVar["BaseAttempt | None"] = ContextVar("attempt", default=None)


def require_outside_transaction() -> None:
    """A search's hits are not checked at the commit, so a function must not trust them."""
    if (attempt := _ATTEMPT.get()) and attempt._is_running:
        raise Invalid(
            "a transaction does not protect the client's search or scan, so its hits may have "
            "changed by the commit; use the attempt's own `search`, or pass unchecked=True"
        )


def _require_finished(value: object) -> None:
    """Calling a coroutine or a generator runs none of it, so its writes would be left out."""
    items = [*value.values()] if isinstance(value, dict) else value
    inside = items if isinstance(items, list | tuple | set) else ()
    unfinished: list[object] = [it for it in inside if isinstance(it, _UNDER_WAY)]
    if isinstance(value, (*_UNDER_WAY, Iterator, AsyncIterator)):
        unfinished = [value]
    for it in unfinished:
        if isinstance(it, Coroutine):
            it.close()
    if unfinished:
        raise TypeError(
            f"the transaction's function returned an object of type {type(unfinished[0]).__name__}"
            ", which has yet to run or to be waited for, so nothing was written; wait for its "
            "result, await it with an `AsyncClient`, or return a list in place of an iterator"
        )


def _fails_the_run(
    method: Callable[Concatenate["BaseAttempt", _Arguments], T],
) -> Callable[Concatenate["BaseAttempt", _Arguments], T]:
    """A run that has been refused an argument commits nothing, even if its function goes on."""

    @wraps(method)
    def checked(attempt: "BaseAttempt", /, *args: _Arguments.args, **named: _Arguments.kwargs) -> T:
        try:
            return method(attempt, *args, **named)
        except Exception as error:
            with attempt._lock:
                attempt._failure = attempt._failure or error
            raise

    return checked


@dataclass
class _View:
    """Some attributes of one entity."""

    whole: bool = False
    values: dict[str, Value | None] = field(default_factory=dict)
    """`None` is known to be absent."""

    def covers(self, names: list[str] | None) -> bool:
        return self.whole or (names is not None and all(name in self.values for name in names))

    def learn(self, names: list[str] | None, found: dict[str, Value]) -> None:
        self.whole |= names is None
        self.values.update(dict.fromkeys(names or ()))
        self.values.update(found)

    def select(self, names: list[str] | None) -> dict[str, Value]:
        pairs = ((name, self.values.get(name)) for name in (names or self.values))
        return {name: value for name, value in pairs if value is not None}

    def is_unchanged_in(self, later: "_View") -> bool:
        """Python would call 1, 1.0 and `True` equal, so values are compared as they print."""
        names = None if self.whole else [*self.values]
        before, after = (sorted(it.select(names).items()) for it in (self, later))
        return repr(before) == repr(after)

    def correct(self, conflict: Conflict) -> None:
        if conflict.attribute is None:
            self.values = dict.fromkeys(self.values)
        elif self.covers([conflict.attribute]):
            self.values[conflict.attribute] = conflict.value


class BaseAttempt:
    def __init__(self, client: Core[Any], recent: bool, pipelined: bool) -> None:
        self._client, self._recent, self._is_running = client, recent, False
        self._deadline = time.monotonic() + client._timeout
        self._runs, self._has_ended = 1, False
        self._anchor, self._is_pipelined = "", pipelined
        self._rehearsal: Json = {"may_rehearse": True}
        """What a pipelined read says of rehearsing."""
        self._lock = threading.RLock()
        """A function may hand its attempt to other threads. Their calls take turns."""
        self._start(None, {})

    @_fails_the_run
    def require(self, condition: Condition) -> None:
        """The transaction is declined, and not run again, unless this holds where it commits.

        It is tested after the writes so far.
        """
        self._add(expect(condition, Condition, "the argument of `require`"))

    @_fails_the_run
    def write(self, update: Update) -> None:
        """Adds a write, which applies after those so far."""
        expect(update, Update, "the argument of `write`")._writes()
        self._add(update)

    @_fails_the_run
    def _selection(
        self, entities: str | Iterable[str], attributes: str | Iterable[str] | None
    ) -> tuple[list[str], list[str] | None]:
        keys, names = listed(entities), None if attributes is None else listed(attributes)
        if names == []:
            raise Invalid("name at least one attribute, or give `None` for all")
        return keys, names

    @_fails_the_run
    def _one_field(self, entity: str, attribute: str) -> tuple[str, str]:
        return expect(entity, str, "a key"), expect(attribute, str, "an attribute's name")

    @_fails_the_run
    def _question(self, where: Where | None, text: str) -> Json:
        return {"where": encode_where(where), "text": expect(text, str, "`text`")}

    def _add(self, step: Condition | Update) -> None:
        with self._lock:
            self._require_unended()
            self._pending.append(step)

    def _end_run(self) -> Self:
        """Returns the attempt that goes on from this run, which the function's tasks do not hold.

        One that outlives the run, as after an exception in `gather`, must not read or write in the
        next, nor choose the snapshot that checks this one.
        """
        with self._lock:
            successor, self._has_ended = copy.copy(self), True
        return successor

    def _require_unended(self) -> None:
        if self._has_ended:
            raise Invalid("this run of the transaction's function has ended")

    @contextmanager
    def _running(self) -> Iterator[None]:
        """A task that the function starts may outlive it, with a copy of its context."""
        token, self._is_running = _ATTEMPT.set(self), True
        try:
            yield
        finally:
            self._is_running = False
            _ATTEMPT.reset(token)

    def _start(self, snapshot: int | None, known: dict[str, _View], rejected: bool = False) -> None:
        """A rejection may have brought the turn, and then there is nobody to wait for."""
        self._snapshot, self._known = snapshot, known
        may_wait = snapshot is None and not rejected and self._runs <= _PIPELINED_RUNS
        self._may_assume, self._is_rehearsal = self._is_pipelined and may_wait, False
        self._assumed: dict[tuple[str, str], Value | None] = {}
        """The pending values that it has been given, by entity and attribute."""
        self._seen: dict[str, _View] = {}
        self._unchecked: list[tuple[list[str], list[str] | None]] | None = (
            [] if snapshot is None else None
        )
        """The calls that read `_known`, if the snapshot may predate the transaction."""
        self._searches: dict[str, Json] = {}
        """As the transaction lists them, by their questions."""
        self._conditions: list[Json] = []
        self._writes: list[Json] = []
        self._pending: deque[Condition | Update] = deque()
        """What has yet to join those two, since that may take a read."""
        self._failure: Exception | None = None
        """The first wrong argument or failed read."""

    def _time_left(self) -> float:
        return self._deadline - time.monotonic()

    def _is_exhausted(self) -> bool:
        return self._runs >= self._client._attempts or self._time_left() <= 0

    def _deliver(self, prepared: PreparedRequest[T]) -> Steps[T]:
        prepared._anchor = self._anchor
        if prepared._call != "transact":
            prepared._stage = "later" if self._anchor else "first"
        result = yield from prepared._deliver(self._time_left())
        assert prepared._answer is not None
        # A later read hands back unmerged writes of the client. If their region were then lost,
        # an anchor that had them would keep the commit from ever being settled.
        if self._snapshot is None or prepared._call == "transact":
            self._anchor = prepared._answer["bookmark"]
        return result

    def _or_fail_run(self, steps: Steps[T]) -> Steps[T]:
        """A function that passes over a failed read would commit what rests on no read at all."""
        try:
            return (yield from steps)
        except Error as error:
            self._failure = self._failure or error
            raise

    def _read(self, keys: list[str], names: list[str] | None) -> Steps[Snapshot]:
        self._require_unended()
        yield from self._take_pending()
        position = yield from self._fetch(keys, names)
        stored = {key: self._known[key].select(names) for key in keys}
        if names is None:
            for key in keys:
                self._depend_on(key, None)

        def lay_over(own: OwnWrites) -> dict[str, dict[str, Value]]:
            return {key: own.entity(key, names, values) for key, values in stored.items()}

        return Snapshot(position, (yield from self._with_own_writes(lay_over)))

    def _fetch(self, keys: list[str], names: list[str] | None, latest: bool = False) -> Steps[int]:
        """Reads whatever is not yet known, and returns the snapshot's position."""
        unknown = [key for key in keys if not self._knows(key, names)]
        # The first read to be answered chooses the snapshot. One that raced it is asked again.
        while unknown or self._snapshot is None:
            pipelined = {"pipelined": True, **self._rehearsal} if self._may_assume else {}
            prepared = self._client._read(unknown, names, self._at(latest) | pipelined)
            try:
                found = yield from self._deliver(prepared)
            except Invalid:
                # An older gateway knows no rehearsals, and an announcement may be too large.
                if len(pipelined) <= 1:
                    raise
                self._rehearsal = {}
                continue
            self._require_unended()
            if self._snapshot in (None, found.position):
                if self._unchecked is not None:
                    self._unchecked.append((unknown, names))
                self._snapshot, unknown = found.position, []
                assert prepared._answer is not None
                if prepared._answer.get("rehearse"):
                    self._may_assume, self._is_rehearsal = False, True
                self._learn(found, names, prepared._answer.get("pending", []))
        return self._snapshot

    def _search(self, question: Json) -> Steps[list[str]]:
        self._require_unended()
        if self._is_pipelined:
            raise Invalid(
                "a pipelined transaction cannot search, since the index has no pending values"
            )
        yield from self._take_pending()
        if (key := repr(question)) not in self._searches:
            # The cluster refuses any question that is not for one value of one attribute.
            hits = yield from self._fetch_hits(question)
            [(name, value)] = question["where"].items()
            found = {"position": self._snapshot, "hits": hits}
            self._searches[key] = {"attribute": name, "equals": value, **found}
        return (yield from self._with_own_writes(lambda own: own.hits(self._searches[key])))

    def _fetch_hits(self, question: Json, latest: bool = False) -> Steps[list[str]]:
        """All of them, in order. If a read chooses another snapshot meanwhile, it starts again."""
        hits: list[str] = []
        page = None
        while True:
            fields = given(for_transaction=True, limit=_MOST_HITS + 1, page=page)
            body = question | fields | self._at(latest)
            found = yield from self._deliver(self._client._search(body, None))
            self._require_unended()
            if self._snapshot in (None, found.position):
                self._snapshot, hits, page = found.position, hits + found.items, found.next
                if len(hits) > _MOST_HITS:
                    raise Invalid(f"a transaction's search may have at most {_MOST_HITS} hits")
                if page is None:
                    return sorted(hits)

    def _at(self, latest: bool) -> Json:
        return given(latest=latest or None) if self._snapshot is None else {"at": self._snapshot}

    def _learn(self, found: Snapshot, names: list[str] | None, pending: list[Json]) -> None:
        """What the run has read already must not change under it."""
        if pending and self._may_assume:
            self._may_assume = False
            self._assumed = {
                (it["entity"], it["attribute"]): decode(it["value"])
                for it in pending
                if not self._knows(it["entity"], [it["attribute"]])
            }
        for key, values in found.entities.items():
            self._known.setdefault(key, _View()).learn(names, values)
        for (key, name), value in self._assumed.items():
            self._known[key].values[name] = value

    def _knows(self, key: str, names: list[str] | None) -> bool:
        return self._known.get(key, _View()).covers(names)

    def _depend_on(self, key: str, names: list[str] | None) -> None:
        self._seen.setdefault(key, _View()).learn(names, self._known[key].select(names))

    def _with_own_writes(self, ask: Callable[[OwnWrites], T]) -> Steps[T]:
        """Asks a question of the writes so far, and reads what its answer depends on."""

        def stored(key: str, name: str) -> Value | None:
            return self._known.get(key, _View()).values.get(name)

        while True:
            own = OwnWrites(self._writes, stored, self._snapshot or 0)
            answer: T | DeclinedError
            try:
                answer = ask(own)
            except DeclinedError as error:
                answer = error
            used = [(key, [*names]) for key, names in own.used.items()]
            if all(self._knows(key, names) for key, names in used):
                break
            for key, names in used:
                yield from self._fetch([key], names)
        for key, names in used:
            self._depend_on(key, names)
        if isinstance(answer, DeclinedError):
            raise answer
        return answer

    def _take_pending(self) -> Steps[None]:
        """Concurrent reads may each do this, so a step is looked at again after any fetch."""

        def resolve_next(own: OwnWrites) -> list[Json]:
            step = self._pending[0] if self._pending else None
            return own.resolve(step) if isinstance(step, Update) else []

        while self._pending:
            writes = yield from self._with_own_writes(resolve_next)
            self._writes.extend(writes)
            if self._pending and isinstance(step := self._pending.popleft(), Condition):
                after = {"all": [step.json], "after_writes": len(self._writes)}
                self._conditions.append(after if self._writes else step.json)

    def _recover(self, error: Exception) -> Steps[bool]:
        """Whether to run again, after a run that raised this."""
        if self._assumptions():
            if (yield from self._confirm()) is None:
                return True
        elif isinstance(error, DeclinedError | Invalid | Denied) or not isinstance(error, Error):
            return not (yield from self._check())
        # The snapshot may have been dropped before the run had read it all.
        if not isinstance(error, TooOld) or error.kept is None:
            return False
        if self._snapshot is None or self._is_exhausted():
            return False
        self._runs += 1
        self._start(None, {})
        return True

    def _check(self) -> Steps[bool]:
        """Whether a run with nothing to commit stands. If it does not, the next is ready."""
        calls, self._unchecked = self._unchecked, None
        if self._recent or calls is None or not (calls or self._searches):
            return True
        self._snapshot, self._known, self._may_assume, self._assumed = None, {}, False, {}
        for keys, names in calls:
            yield from self._fetch(keys, names, latest=True)
        stands = all(view.is_unchanged_in(self._known[key]) for key, view in self._seen.items())
        for search in self._searches.values():
            question = {"where": {search["attribute"]: search["equals"]}}
            stands = stands and search["hits"] == (yield from self._fetch_hits(question, True))
        if stands:
            return True
        position = self._snapshot or 0
        if self._is_exhausted():
            raise Contended(self._runs, Expired(position))
        self._runs += 1
        self._start(position, self._known)
        return False

    def _finish(self, value: T) -> Steps[Transacted[T] | None]:
        """Commits the run that returned `value`. `None` if there is to be another."""
        _require_finished(value)
        if failure := self._failure:
            if (yield from self._recover(failure)):
                return None
            raise failure
        try:
            yield from self._take_pending()
        except Error as error:
            if (yield from self._recover(error)):
                return None
            raise
        if self._writes or self._conditions:
            if self._is_rehearsal and not self._is_exhausted():
                self._end_rehearsal()
                return None
            position = yield from self._commit()
        elif self._assumptions():
            position = yield from self._confirm()
        else:
            position = (self._snapshot or 0) if (yield from self._check()) else None
        return None if position is None else Transacted(value, position, self._runs)

    def _end_rehearsal(self) -> None:
        """Readies a run that announces what this one has set of the attributes that it read."""
        left = {
            (key, name): value
            for write in self._writes
            if isinstance(key := write["entity"], str) and key in self._seen
            for name, value in write.get("set", {}).items()
            if not self._seen[key].whole and self._seen[key].covers([name])
        }
        announced = [{"entity": k, "attribute": name, "value": v} for (k, name), v in left.items()]
        self._rehearsal = given(announced=announced or None)
        self._runs += 1
        self._start(None, {})

    def _assumptions(self) -> list[Json]:
        """A test for each pending value that the run has read."""
        return [
            {"entity": key, "attribute": name, "pending": encode(value)}
            for (key, name), value in self._assumed.items()
            if self._seen.get(key, _View()).covers([name])
        ]

    def _reads(self) -> Iterator[Json]:
        for key, view in self._seen.items():
            names = [name for name in view.values if (key, name) not in self._assumed]
            if view.whole or names:
                selection = None if view.whole else names
                yield given(entity=key, attributes=selection, position=self._snapshot)

    def _confirm(self) -> Steps[int | None]:
        """Commits only what the run has read. It writes nothing, so there is nothing to settle."""
        self._conditions, self._writes = [], []
        try:
            return (yield from self._commit())
        except Unknown as error:
            raise Refused("no gateway answered in time") from error

    def _commit(self) -> Steps[int | None]:
        """Returns the position; or `None`, with the next run ready."""
        own = [{"all": tests}] if (tests := self._assumptions()) else []
        reads, searches = [*self._reads()], [*self._searches.values()]
        prepared = self._client._commit(reads, own + self._conditions, self._writes, searches)
        if own:
            prepared._parse = _parse_hiding_assumption
        try:
            outcome = yield from self._deliver(prepared)
        except (Invalid, Denied) as error:
            # A proxy may have repeated it, and a check would take its own commit for a conflict.
            if not (prepared._is_direct or error._in_every_send):
                raise
            # A pending value may be why, or a stale one.
            if own and (self._conditions or self._writes) and (yield from self._confirm()) is None:
                return None
            if not own and not (yield from self._check()):
                return None
            raise
        if isinstance(outcome, Committed):
            return outcome.position
        if isinstance(outcome, Declined):
            raise DeclinedError(outcome)
        if self._is_exhausted():
            raise Contended(self._runs, outcome)
        self._runs += 1
        is_offering = self._may_assume and "may_rehearse" in self._rehearsal
        if isinstance(outcome, Rejected) and is_offering and not outcome.read_again:
            # What it read may be turning hot, and a retry with no read would miss its chain.
            self._start(None, {})
        elif isinstance(outcome, Rejected) and _lists_every_change(outcome) and not self._assumed:
            # The list covers only what this run read. An entity's removal comes first in it.
            for conflict in outcome.conflicts:
                self._seen.get(conflict.entity, _View()).correct(conflict)
            self._start(outcome.position, self._seen)
        else:
            self._start(None, {}, isinstance(outcome, Rejected))
        return None


def _parse_hiding_assumption(json: Json) -> Outcome:
    """The first condition tests pending values, and whoever settles the run knows nothing of it."""
    outcome = parse_outcome(json)
    if not isinstance(outcome, Declined) or outcome.condition is None:
        return outcome
    if outcome.condition == 0:
        return Expired(outcome.position)
    return replace(outcome, condition=outcome.condition - 1)


def _lists_every_change(rejected: Rejected) -> bool:
    return not (rejected.read_again or rejected.truncated or rejected.values_omitted)
