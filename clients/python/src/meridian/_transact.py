"""Read-then-commit, as a function that is run until it commits.

A rejection at C lists every attribute that was overtaken, with its value there. So what the
function read, corrected by that list, is exactly the snapshot at C, and the rerun starts from it
without asking a store. On a busy entity that saves the time in which it would be overtaken again.
On a hot one the cluster holds the rejection until the caller's turn, and may say to read again.
A list that is cut short, or has no values, is of no use for this, and the rerun reads afresh.
"""

import time
from collections.abc import Iterable
from dataclasses import dataclass, field

from ._core import Core, given, listed
from ._errors import Contended, DeclinedError, TooOld
from ._resend import Steps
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
    def __init__(self, client: Core) -> None:
        self._client = client
        self._deadline = time.monotonic() + client._timeout
        self._runs = 1
        self._start(None, {})

    def require(self, condition: Condition) -> None:
        """The transaction is declined, and not run again, unless this holds where it commits."""
        self._conditions.append(condition)

    def write(self, update: Update) -> None:
        self._updates.append(update)

    def _start(self, snapshot: int | None, known: dict[str, _View]) -> None:
        self._snapshot, self._known = snapshot, known
        self._seen: dict[str, _View] = {}
        self._conditions: list[Condition] = []
        self._updates: list[Update] = []

    def _time_left(self) -> float:
        return self._deadline - time.monotonic()

    def _is_spent(self) -> bool:
        return self._runs >= self._client._attempts or self._time_left() <= 0

    def _read(
        self, entities: str | Iterable[str], attributes: str | Iterable[str] | None
    ) -> Steps[Snapshot]:
        keys, names = listed(entities), None if attributes is None else listed(attributes)
        unknown = [key for key in keys if not self._known.get(key, _View()).covers(names)]
        # The first read to be answered chooses the snapshot. One that raced it is asked again.
        while unknown or self._snapshot is None:
            ticket = self._client._read(unknown, names, given(at=self._snapshot))
            found = yield from ticket._deliver(self._time_left())
            if self._snapshot in (None, found.position):
                self._snapshot, unknown = found.position, []
                for key, values in found.entities.items():
                    self._known.setdefault(key, _View()).learn(names, values)
        selected = {key: self._known[key].select(names) for key in keys}
        for key, values in selected.items():
            self._seen.setdefault(key, _View()).learn(names, values)
        return Snapshot(self._snapshot, selected)

    def _outlived(self, error: TooOld) -> bool:
        """Whether to run again, because the snapshot was dropped before the run had read it all."""
        if error.kept is None or self._snapshot is None or self._is_spent():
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
        ticket = self._client._commit(reads, self._conditions, self._updates)
        outcome = yield from ticket._deliver(self._time_left())
        if isinstance(outcome, Committed):
            return Transacted(value, outcome.position, self._runs)
        if isinstance(outcome, Declined):
            raise DeclinedError(outcome)
        if self._is_spent():
            raise Contended(self._runs, outcome)
        self._runs += 1
        if isinstance(outcome, Rejected) and _tells_all(outcome):
            # It vouches only for what this run read. An entity's removal comes first in the list.
            for conflict in outcome.conflicts:
                self._seen[conflict.entity].correct(conflict)
            self._start(outcome.position, self._seen)
        else:
            self._start(None, {})
        return None


def _tells_all(rejected: Rejected) -> bool:
    return not (rejected.read_again or rejected.truncated or rejected.values_omitted)
