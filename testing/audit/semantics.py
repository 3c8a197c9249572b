"""What a request means, given the state just before it. Written from docs/guide/api.md."""

import math
import operator
from collections.abc import Sequence
from typing import TYPE_CHECKING

from authorization_clients import OWN

if TYPE_CHECKING:
    from replay import Replay

ORDERINGS = {
    "less_than": operator.lt,
    "at_most": operator.le,
    "greater_than": operator.gt,
    "at_least": operator.ge,
}
INTEGERS = range(-(2**63), 2**63)


class Declined(Exception):
    made: Sequence[dict] = ()
    """The transaction's own effects that the failing step saw."""


def is_number(value):
    return type(value) in (int, float)


def are_equal(a, b):
    return a == b and is_number(a) == is_number(b)


def own_value(r, field, before, made):
    """A field's value, after the effects that the transaction has `made` so far."""
    for write in reversed(made):
        if write["entity"] == field["entity"] and (
            field["attribute"] in write["set"] or write["remove"]
        ):
            return write["set"].get(field["attribute"])
    return r.value(field, before)


def holds(r, condition, before, made=()):
    if "all" in condition:
        return all(holds(r, part, before, made) for part in condition["all"])
    if "any" in condition:
        return any(holds(r, part, before, made) for part in condition["any"])
    value = own_value(r, condition, before, made)
    if "equals" in condition:
        return are_equal(value, condition["equals"])
    if "not_equals" in condition:
        return not are_equal(value, condition["not_equals"])
    if "pending" in condition:
        return repr(value) == repr(condition["pending"])
    if "present" in condition:
        return (value is not None) == condition["present"]
    if value is not None and not is_number(value):
        raise Declined("wrong_type")
    (name,) = ORDERINGS.keys() & condition.keys()
    return value is not None and ORDERINGS[name](value, condition[name])


def added(value, amount):
    if value is None:
        value = 0
    if not is_number(value):
        raise Declined("wrong_type")
    total = value + amount
    if not (total in INTEGERS if type(total) is int else math.isfinite(total)):
        raise Declined("overflow")
    return total


def effect(r, write, before, made, prefix):
    """What one write does, if anything. Its token may write only the keys that start with `prefix`."""
    entity = write["entity"]
    entity = entity if isinstance(entity, str) else r.value(entity["from"], before)
    if entity is None:
        return None
    if not isinstance(entity, str) or not entity.startswith(prefix):
        raise Declined("wrong_type")
    values = dict(write.get("set", {}))
    for name, amount in write.get("add", {}).items():
        found = own_value(r, {"entity": entity, "attribute": name}, before, made)
        try:
            values[name] = added(None if write.get("remove") else found, amount)
        except Declined as reason:
            reason.made = made
            raise
    for name, source in write.get("copy", {}).items():
        values[name] = r.value(source, before)
    return {"entity": entity, "set": values, "remove": write.get("remove")}


def in_turn(r, writes, before, prefix=""):
    made = []
    for write in writes:
        if done := effect(r, write, before, made, prefix):
            made.append(done)
    return made


def effects(r, request, before):
    """Nothing, if it should have been declined."""
    try:
        return in_turn(r, request.get("writes", [request]), before)
    except Declined:
        return []


def first_objection(r: "Replay", row: dict, before: int) -> tuple[tuple | None, Sequence[dict]]:
    """Why a transaction must be declined, if it must, and its own effects that the failing step saw."""
    writes, prefix = row["sent"].get("writes", []), OWN if row["holder"] == "restricted" else ""
    try:
        for index, condition in enumerate(row["sent"].get("conditions", [])):
            made = in_turn(r, writes[: condition.get("after_writes", 0)], before, prefix)
            try:
                if not holds(r, condition, before, made):
                    return ("condition", index), made
            except Declined as reason:
                return (str(reason), None), made
        in_turn(r, writes, before, prefix)
    except Declined as reason:
        return (str(reason), None), reason.made
    return None, ()


def objections(r, row, before):
    """Each reason for which a transaction may be declined, with the index of its condition."""
    return {first_objection(r, row, before)[0]} - {None}
