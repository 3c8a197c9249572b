"""What calls answer with, and how each is read from its JSON."""

import base64
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any, Generic, Self, TypeAlias, TypeVar

T = TypeVar("T")
Json: TypeAlias = dict[str, Any]
Value: TypeAlias = str | int | float | bool | bytes
Marks: TypeAlias = dict[str, int]
"""By attribute: the `as_of` or `set_as_of` of the write that set it, if that had one."""


def expect(given: T, kind: type, what: str) -> T:
    """Type hints bind nobody, and JSON would turn a wrong argument into another request."""
    if not isinstance(given, kind):
        raise TypeError(f"{what} must be one {kind.__name__}, and not {type(given).__name__}")
    return given


def encode(value: Value | None) -> Any:
    return {"base64": base64.b64encode(value).decode()} if isinstance(value, bytes) else value


def decode(json: Any) -> Any:
    return base64.b64decode(json["base64"]) if isinstance(json, dict) else json


def encode_time(name: str, time: datetime) -> str:
    if time.utcoffset() is None:
        raise ValueError(f"`{name}` needs a time zone")
    return time.astimezone(UTC).isoformat()


@dataclass(frozen=True)
class Snapshot:
    """Entities as they were at one position. An absent entity is `{}`."""

    position: int
    entities: dict[str, dict[str, Value]]
    marks: dict[str, Marks] = field(default_factory=dict, kw_only=True)
    """By key, for the entities that have any. A transaction's reads have none."""
    redacted: bool = field(default=False, kw_only=True)
    """It is from before a purge, so entities that have been erased since may be missing."""

    def __getitem__(self, entity: str) -> dict[str, Value]:
        return self.entities[entity]


def parse_entities(json: Json) -> dict[str, dict[str, Value]]:
    return {key: _values_of(cells) for key, cells in json["entities"].items()}


def parse_marks(json: Json) -> dict[str, Marks]:
    return {key: marks for key, cells in json["entities"].items() if (marks := _marks_of(cells))}


def _values_of(cells: Json) -> dict[str, Value]:
    return {name: decode(it["value"]) for name, it in cells.items() if it["value"] is not None}


def _marks_of(cells: Json) -> Marks:
    return {name: it["as_of"] for name, it in cells.items() if "as_of" in it}


def parse_time(entry: Json) -> datetime | None:
    return datetime.fromisoformat(time) if (time := entry.get("time")) else None


@dataclass(frozen=True)
class Change:
    """What happened to one entity at one position. A value of `None` removed its attribute.

    With an `as_of`, `set` is only what was asked for, and may have lost on any attribute.
    """

    entity: str
    position: int
    set: dict[str, Value | None]
    removed: bool = False
    """The whole entity was removed first."""
    time: datetime | None = field(default=None, compare=False)
    """As in `Entry`. An import has none. Like `origin`, it follows from the position."""
    origin: str | None = field(default=None, compare=False)
    """The region that took it. A history gives none for a change with no time."""
    forgotten: bool = False
    """This is no change. Any changes through its position are past the retention."""
    as_of: int | None = None
    """A plain write's, as a number."""
    set_as_of: int | None = None
    """A transaction's, as a number."""
    values: dict[str, Value] | None = None
    """The whole entity just after the entry, in a watch with `values`."""
    marks: Marks | None = None
    """Those of `values`."""
    erased: bool = False
    """The removal was an erasure, so forget whatever you have kept of the entity's past."""

    def apply(self, values: dict[str, Value], marks: Marks) -> None:
        """Makes this change to a whole entity, which a watch with `marks` has given so far."""
        if self.removed:
            values.clear()
            marks.clear()
        for name, value in self.set.items():
            if self.as_of is None or self.as_of >= marks.get(name, 0):
                values.pop(name, None)
                marks.pop(name, None)
                if value is not None:
                    values[name] = value
                if mark := self.as_of or self.set_as_of:
                    marks[name] = mark

    @classmethod
    def parse(cls, entity: str, entry: Json, json: Json) -> Self:
        values = {name: decode(value) for name, value in json["set"].items()}
        removed, origin = json.get("remove", False), entry.get("origin")
        time, forgotten = parse_time(entry), entry.get("forgotten", False)
        given, cells = (json.get("as_of"), json.get("set_as_of")), json.get("values")
        state, marks = (None, None) if cells is None else (_values_of(cells), _marks_of(cells))
        position, rest = entry["position"], (*given, state, marks, json.get("erased", False))
        return cls(entity, position, values, removed, time, origin, forgotten, *rest)


@dataclass(frozen=True)
class Page(Generic[T]):
    """One page of a search or a history."""

    position: int
    items: list[T]
    next: str | None
    """The `page` that goes on from here, in this client or another. `None` on the last."""
    redacted: bool = field(default=False, kw_only=True)
    """As in `Snapshot`."""


@dataclass(frozen=True)
class Transacted(Generic[T]):
    """What a transaction's function returned on its last run."""

    value: T
    position: int
    """Where it committed; or, if it only read, where that held; or 0 if it did nothing."""
    attempts: int


@dataclass(frozen=True)
class Conflict:
    """A write, at `overtaken_at`, to something that the transaction had read."""

    entity: str
    attribute: str | None
    """`None` if the whole entity was removed."""
    overtaken_at: int
    value: Value | None


@dataclass(frozen=True)
class _Verdict:
    position: int

    def __bool__(self) -> bool:
        """Only a commit is true, so that `if client.write_if(...)` means what it says."""
        return isinstance(self, Committed)


@dataclass(frozen=True)
class Committed(_Verdict):
    """All of its writes took effect."""


@dataclass(frozen=True)
class Rejected(_Verdict):
    """Something that it read was written since."""

    conflicts: list[Conflict]
    read_again: bool = False
    """It was held until the caller's turn, and others have committed since these conflicts."""
    truncated: bool = False
    """The list was cut short at its size limit, so there may be more conflicts."""
    values_omitted: bool = False
    """Each value is `None`: they were too large to remember, or a write had an `as_of`."""


@dataclass(frozen=True)
class Declined(_Verdict):
    """A condition was false, or a write could not be applied."""

    reason: str
    """`condition`, `wrong_type` or `overflow`."""
    condition: int | None
    """The first that was false, from 0."""
    found: dict[tuple[str, str], Value | None]
    """By entity and attribute."""
    values_omitted: bool = False
    """It answers a resend, and `found` was too large to remember. Each value is given as `None`."""


@dataclass(frozen=True)
class Expired(_Verdict):
    """It reached the log too late to be certified, and had no effect."""


Outcome: TypeAlias = Committed | Rejected | Declined | Expired


def parse_outcome(json: Json) -> Outcome:
    position, omitted = json["position"], json.get("values_omitted", False)

    def value(it: Json) -> Any:
        return None if omitted else decode(it["value"])

    match json["outcome"]:
        case "committed":
            return Committed(position)
        case "expired":
            return Expired(position)
        case "rejected":
            conflicts = [
                Conflict(it["entity"], it["attribute"], it["overtaken_at"], value(it))
                for it in json["conflicts"]
            ]
            read_again, truncated = json.get("read_again", False), json.get("truncated", False)
            return Rejected(position, conflicts, read_again, truncated, omitted)
        case _:
            found = {(it["entity"], it["attribute"]): value(it) for it in json["found"]}
            return Declined(position, json["reason"], json["condition"], found, omitted)


@dataclass(frozen=True)
class Entry:
    """A committed write or transaction, with all of its writes that the watch matches."""

    position: int
    origin: str
    id: tuple[str, int] | None
    writes: list[Change]
    time: datetime | None = field(default=None, compare=False)
    """When it was merged, in UTC. `None` if that was by a release that kept no times."""


@dataclass(frozen=True)
class Progress:
    """Nothing else matched through this position. An idle watch has one about every second."""

    position: int


@dataclass(frozen=True)
class SnapshotPage(Snapshot):
    """One page of a watch's starting snapshot. Entries after `position` follow the last."""

    first: bool
    """Drop any earlier pages: a snapshot that cannot be resumed starts again."""
    more: bool
    partial: bool
    """The last entity is larger than a page, and the next page has more of its attributes."""


Event: TypeAlias = Entry | Progress | SnapshotPage
