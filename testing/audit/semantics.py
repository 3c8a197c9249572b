"""What a request means, given the state just before it. Written from docs/guide/api.md."""

import math
import operator

from authorization_clients import OWN

ORDERINGS = {
    "less_than": operator.lt,
    "at_most": operator.le,
    "greater_than": operator.gt,
    "at_least": operator.ge,
}
INTEGERS = range(-(2**63), 2**63)


class Declined(Exception):
    pass


def is_number(value):
    return type(value) in (int, float)


def are_equal(a, b):
    return a == b and is_number(a) == is_number(b)


def holds(r, condition, before):
    if "all" in condition:
        return all(holds(r, part, before) for part in condition["all"])
    if "any" in condition:
        return any(holds(r, part, before) for part in condition["any"])
    value = r.value(condition, before)
    if "equals" in condition:
        return are_equal(value, condition["equals"])
    if "not_equals" in condition:
        return not are_equal(value, condition["not_equals"])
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


def effect(r, write, before, prefix=""):
    """What one write does, if anything. Its token may write only the keys that start with `prefix`."""
    entity = write["entity"]
    entity = entity if isinstance(entity, str) else r.value(entity["from"], before)
    if entity is None:
        return None
    if not isinstance(entity, str) or not entity.startswith(prefix):
        raise Declined("wrong_type")
    values = dict(write.get("set", {}))
    for name, amount in write.get("add", {}).items():
        values[name] = added(r.value({"entity": entity, "attribute": name}, before), amount)
    for name, source in write.get("copy", {}).items():
        values[name] = r.value(source, before)
    return {"entity": entity, "set": values, "remove": write.get("remove")}


def effects(r, request, before):
    """Nothing, if it should have been declined."""
    try:
        made = [effect(r, write, before) for write in request.get("writes", [request])]
    except Declined:
        return []
    return [write for write in made if write]


def objections(r, row, before):
    """Each reason for which a transaction may be declined, with the index of its condition."""
    for index, condition in enumerate(row["sent"].get("conditions", [])):
        try:
            if not holds(r, condition, before):
                return {("condition", index)}
        except Declined as reason:
            return {(str(reason), None)}
    reasons = set()
    for write in row["sent"].get("writes", []):
        try:
            effect(r, write, before, OWN if row["holder"] == "restricted" else "")
        except Declined as reason:
            reasons.add((str(reason), None))
    return reasons
