"""Builders for writes and conditions. They are immutable: each method returns a new object."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from ._errors import Invalid
from ._types import Json, Value, encode


@dataclass(frozen=True)
class Update:
    """Changes to one entity. Only `set` and `unset`, of a named entity, make a plain write.

    Several changes to one attribute apply in turn.
    """

    json: Json
    _earlier: tuple[Json, ...] = ()
    """The writes before `json`. The cluster takes each attribute once in a write."""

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
        return self._with("copy", {attribute: _field(*source)})

    def _with(self, kind: str, edits: Json) -> "Update":
        others = ("set", "add", "copy") if kind == "add" else {"set", "add", "copy"} - {kind}
        if any(name in self.json.get(other, ()) for other in others for name in edits):
            return Update({"entity": self.json["entity"], kind: edits}, (*self._earlier, self.json))
        return Update({**self.json, kind: {**self.json.get(kind, {}), **edits}}, self._earlier)

    def _writes(self) -> list[Json]:
        return [*self._earlier, self.json]

    def _plain(self) -> Json:
        if self._earlier:
            raise Invalid("only a transaction can add or copy")
        return self.json


def update(entity: str) -> Update:
    """Starts an update of the entity with this key. The entity need not exist."""
    return Update({"entity": entity})


def update_from(entity: str, attribute: str) -> Update:
    """Updates the entity whose key this attribute holds just before the commit, if it holds one.

    In a transaction's function, that is after the function's earlier writes.
    """
    return Update({"entity": {"from": _field(entity, attribute)}})


def remove(entity: str) -> Update:
    """Removes the whole entity, before any other change in the same update."""
    return Update({"entity": entity, "remove": True})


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
    return Condition({"all": [condition.json for condition in conditions]})


def any_of(*conditions: Condition) -> Condition:
    return Condition({"any": [condition.json for condition in conditions]})


def _field(entity: str, attribute: str) -> Json:
    return {"entity": entity, "attribute": attribute}
