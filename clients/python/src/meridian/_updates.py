"""Builders for writes and conditions. They are immutable: each method returns a new object."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from datetime import datetime
from typing import Any

from ._errors import Invalid
from ._types import Json, Value, encode, encode_time, expect


@dataclass(frozen=True)
class Update:
    """Changes to one entity. Only `set` and `unset`, of a named entity, make a plain write.

    Several changes to one attribute apply in turn.
    """

    json: Json
    _earlier: tuple[Json, ...] = ()
    """The writes before `json`. The cluster takes each attribute once in a write."""
    _as_of: Json = field(default_factory=dict)
    _set_as_of: Json = field(default_factory=dict)

    def set(
        self, values: Mapping[str, Value | None] | None = None, /, **named: Value | None
    ) -> "Update":
        """`None` removes an attribute."""
        given = {**(values or {}), **named}
        return self._with("set", {name: encode(value) for name, value in given.items()})

    def unset(self, *attributes: str) -> "Update":
        return self.set(dict.fromkeys(attributes))

    def add(self, amounts: Mapping[str, float] | None = None, /, **named: float) -> "Update":
        """Adds to numbers, where the transaction commits. An absent one counts as 0."""
        return self._with("add", {**(amounts or {}), **named})

    def copy(self, attribute: str, *, source: tuple[str, str]) -> "Update":
        """Gives `attribute` the value of an entity's attribute, just before the commit.

        In a transaction's function, that is after the function's earlier writes.
        """
        if isinstance(source, str):
            raise TypeError("`source` must be an entity and an attribute, and not one str")
        return self._with("copy", {attribute: _field(*source)})

    def as_of(self, mark: int | datetime) -> "Update":
        """Makes it a plain write that changes an attribute only if this is at least its mark.

        A write with no `as_of` always wins, and clears the mark. A number is from 1 to 2**53 - 1.
        A time counts as microseconds since 1970, and is invalid if it is over ten minutes ahead.
        """
        return replace(self, _as_of=_mark("as_of", mark))

    def set_as_of(self, mark: int | datetime) -> "Update":
        """Has a transaction leave this mark on every attribute that it writes in the entity.

        A transaction always wins. Without a mark, any late write with an `as_of` overwrites it.
        """
        return replace(self, _set_as_of=_mark("set_as_of", mark))

    def _with(self, kind: str, edits: Json) -> "Update":
        for name in edits:
            expect(name, str, "an attribute's name")
        others = ("set", "add", "copy") if kind == "add" else {"set", "add", "copy"} - {kind}
        if any(name in self.json.get(other, ()) for other in others for name in edits):
            json = {"entity": self.json["entity"], kind: edits}
            return replace(self, json=json, _earlier=(*self._earlier, self.json))
        return replace(self, json={**self.json, kind: {**self.json.get(kind, {}), **edits}})

    def _writes(self) -> list[Json]:
        if self._as_of:
            raise Invalid("a transaction always wins, and has no `as_of`; use `set_as_of`")
        return [*self._earlier, self.json | self._set_as_of]

    def _plain(self) -> Json:
        if self._earlier:
            raise Invalid("only a transaction can add or copy")
        if self._set_as_of:
            raise Invalid("only a transaction has a `set_as_of`; use `as_of`")
        return self.json | self._as_of


def _mark(name: str, mark: int | datetime) -> Json:
    if isinstance(mark, datetime):
        return {f"{name}_time": encode_time(name, mark)}
    # The cluster would take a null for no mark, and the write would then always win.
    if not isinstance(mark, int):
        raise TypeError(f"`{name}` takes an int or a datetime, and not {mark!r}")
    return {name: mark}


def update(entity: str) -> Update:
    """Starts an update of the entity with this key. The entity need not exist."""
    return Update({"entity": expect(entity, str, "a key")})


def update_from(entity: str, attribute: str) -> Update:
    """Updates the entity whose key this attribute holds just before the commit, if it holds one.

    In a transaction's function, that is after the function's earlier writes.
    """
    return Update({"entity": {"from": _field(entity, attribute)}})


def remove(entity: str) -> Update:
    """Removes the whole entity, before any other change in the same update."""
    return Update(update(entity).json | {"remove": True})


def erase(entity: str) -> Update:
    """Like `remove`, but the entity's history so far goes too. See `Client.erase`."""
    return Update(remove(entity).json | {"erase": True})


@dataclass(frozen=True)
class Condition:
    json: Json

    def __bool__(self) -> bool:
        raise TypeError("`and` and `or` would drop a condition; use all_of and any_of")


@dataclass(frozen=True)
class When:
    """An attribute that is about to be tested."""

    entity: str
    attribute: str

    def equals(self, value: Value | None) -> Condition:
        return self._test("equals", encode(value))

    def not_equals(self, value: Value | None) -> Condition:
        return self._test("not_equals", encode(value))

    def is_absent(self) -> Condition:
        return self._test("present", False)

    def is_present(self) -> Condition:
        return self._test("present", True)

    def less_than(self, bound: float) -> Condition:
        return self._test("less_than", bound)

    def at_most(self, bound: float) -> Condition:
        return self._test("at_most", bound)

    def greater_than(self, bound: float) -> Condition:
        return self._test("greater_than", bound)

    def at_least(self, bound: float) -> Condition:
        return self._test("at_least", bound)

    def _test(self, test: str, operand: Any) -> Condition:
        return Condition({**_field(self.entity, self.attribute), test: operand})


def when(entity: str, attribute: str) -> When:
    """Starts a condition, as in `when("slot/8", "holder").is_absent()`."""
    return When(entity, attribute)


def all_of(*conditions: Condition) -> Condition:
    return Condition({"all": conditions_json(conditions)})


def any_of(*conditions: Condition) -> Condition:
    return Condition({"any": conditions_json(conditions)})


def conditions_json(conditions: Iterable[Condition]) -> list[Json]:
    return [expect(it, Condition, "a condition").json for it in conditions]


def _field(entity: str, attribute: str) -> Json:
    expect(attribute, str, "an attribute's name")
    return {"entity": expect(entity, str, "a key"), "attribute": attribute}
