"""Optimistic transactions, as a function that is run until it commits.

A rejection at position C lists every attribute that was read and has since been written, with its
value at C. So what the function read, corrected by that list, is exactly the snapshot at C. The
next attempt starts from that without asking a store, which leaves less time for another conflict.

The next attempt reads afresh if the list is truncated or has no values, or if the cluster held the
rejection until the caller's turn and others have committed meanwhile.
"""

import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from ._core import Core, given, listed
from ._errors import Contended, DeclinedError, TooOld
from ._resend import PreparedRequest, Steps
from ._types import Committed, Conflict, Declined, Rejected, Snapshot, T, Transacted, Value
from ._updates import Condition, Update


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

    def correct(self, conflict: Conflict) -> None:
        if conflict.attribute is None:
            self.values = dict.fromkeys(self.values)
        elif self.covers([conflict.attribute]):
            self.values[conflict.attribute] = conflict.value


class BaseAttempt:
    def __init__(self, client: Core[Any, Any]) -> None:
        self._client = client
        self._deadline = time.monotonic() + client._timeout
        self._runs = 1
        self._anchor = ""
        self._start(None, {})

    def require(self, condition: Condition) -> None:
        """The transaction is declined, and not run again, unless this holds where it commits."""
        self._conditions.append(condition)

    def write(self, update: Update) -> None:
        """Adds a write. Where two touch the same attribute, the later one wins."""
        self._updates.append(update)

    def _start(self, snapshot: int | None, known: dict[str, _View]) -> None:
        self._snapshot, self._known = snapshot, known
        self._seen: dict[str, _View] = {}
        self._conditions: list[Condition] = []
        self._updates: list[Update] = []

    def _time_left(self) -> float:
        return self._deadline - time.monotonic()

    def _is_exhausted(self) -> bool:
        return self._runs >= self._client._attempts or self._time_left() <= 0

    def _deliver(self, prepared: PreparedRequest[T]) -> Steps[T]:
        prepared._anchor = self._anchor
        result = yield from prepared._deliver(self._time_left())
        assert prepared._answer is not None
        self._anchor = prepared._answer["bookmark"]
        return result

    def _read(
        self, entities: str | Iterable[str], attributes: str | Iterable[str] | None
    ) -> Steps[Snapshot]:
        keys, names = listed(entities), None if attributes is None else listed(attributes)
        unknown = [key for key in keys if not self._known.get(key, _View()).covers(names)]
        # The first read to be answered chooses the snapshot. One that raced it is asked again.
        while unknown or self._snapshot is None:
            prepared = self._client._read(unknown, names, given(at=self._snapshot))
            found = yield from self._deliver(prepared)
            if self._snapshot in (None, found.position):
                self._snapshot, unknown = found.position, []
                for key, values in found.entities.items():
                    self._known.setdefault(key, _View()).learn(names, values)
        selected = {key: self._known[key].select(names) for key in keys}
        for key, values in selected.items():
            self._seen.setdefault(key, _View()).learn(names, values)
        return Snapshot(self._snapshot, selected)

    def _lost_its_snapshot(self, error: TooOld) -> bool:
        """Whether to run again, because the snapshot was dropped before the run had read it all."""
        if error.kept is None or self._snapshot is None or self._is_exhausted():
            return False
        self._runs += 1
        self._start(None, {})
        return True

    def _finish(self, value: T) -> Steps[Transacted[T] | None]:
        """Commits the run that returned `value`. `None` if there is to be another."""
        if not self._updates and not self._conditions:
            return Transacted(value, self._snapshot or 0, self._runs)
        reads = [
            given(entity=key, attributes=None if view.whole else [*view.values])
            | {"position": self._snapshot}
            for key, view in self._seen.items()
        ]
        prepared = self._client._commit(reads, self._conditions, self._updates)
        outcome = yield from self._deliver(prepared)
        if isinstance(outcome, Committed):
            return Transacted(value, outcome.position, self._runs)
        if isinstance(outcome, Declined):
            raise DeclinedError(outcome)
        if self._is_exhausted():
            raise Contended(self._runs, outcome)
        self._runs += 1
        if isinstance(outcome, Rejected) and _lists_every_change(outcome):
            # The list covers only what this run read. An entity's removal comes first in it.
            for conflict in outcome.conflicts:
                self._seen[conflict.entity].correct(conflict)
            self._start(outcome.position, self._seen)
        else:
            self._start(None, {})
        return None


def _lists_every_change(rejected: Rejected) -> bool:
    return not (rejected.read_again or rejected.truncated or rejected.values_omitted)
