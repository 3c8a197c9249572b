"""Lays a transaction's buffered writes over its snapshot.

What a write leaves may depend on stored values: the one that it adds to, copies, or is pointed by.
Each that is looked at is noted, and the caller must read it for the answer to hold.
"""

import math
from collections.abc import Callable
from enum import Enum
from typing import Any

from ._errors import DeclinedError, Invalid
from ._types import Declined, Json, Value, decode, encode
from ._updates import Update

INTEGERS = range(-(2**63), 2**63)


class Unchanged(Enum):
    UNCHANGED = 0


UNCHANGED = Unchanged.UNCHANGED


def _edits_of(attribute: str, write: Json) -> list[str]:
    return [kind for kind in ("set", "add", "copy") if attribute in write.get(kind, ())]


class OwnWrites:
    def __init__(
        self, writes: list[Json], stored: Callable[[str, str], Value | None], snapshot: int
    ) -> None:
        """`stored` gives `None` if the attribute is absent, or has yet to be fetched."""
        self._writes, self._stored, self._snapshot = writes, stored, snapshot
        self.used: dict[str, dict[str, None]] = {}
        """The stored attributes that the answers so far depend on, by entity."""

    def entity(
        self, entity: str, names: list[str] | None, stored: dict[str, Value]
    ) -> dict[str, Value]:
        """The named attributes of an entity whose values in the snapshot are `stored`."""
        kinds = (write.get(kind, ()) for write in self._writes for kind in ("set", "add", "copy"))
        found = {}
        for name in names or dict.fromkeys([*stored, *(name for kind in kinds for name in kind)]):
            value = self._written(entity, name)
            if value is UNCHANGED:
                value = self._look_up(entity, name) if names else stored.get(name)
            if value is not None:
                found[name] = value
        return found

    def hits(self, search: Json) -> list[str]:
        """The result of a search of the snapshot, as the writes leave it, in key order."""
        attribute, wanted, hits = search["attribute"], decode(search["equals"]), {*search["hits"]}
        for write in self._writes:
            may_change = write.get("remove") or _edits_of(attribute, write)
            if may_change and isinstance(entity := self._target(write), str):
                value = self._written(entity, attribute)
                if value == wanted and isinstance(value, bool) == isinstance(wanted, bool):
                    hits.add(entity)
                else:
                    hits.discard(entity)
        return sorted(hits)

    def resolve(self, update: Update) -> list[Json]:
        """The writes to send for the next update.

        The cluster takes pointers and copies from the state before the transaction, so this fills
        in those that earlier writes have changed.
        """
        target = update.json["entity"]
        if isinstance(target, dict):
            match self._written(**target["from"]):
                case None:
                    return []
                case str(key):
                    target = key
                case found if found is not UNCHANGED:
                    raise self._declined("wrong_type", found, **target["from"])
        writes = []
        for write in update._writes():
            values, copies = dict(write.get("set", {})), {}
            for name, source in write.get("copy", {}).items():
                if (value := self._written(**source)) is UNCHANGED:
                    copies[name] = source
                else:
                    values[name] = encode(value)
            changed = {"set": values, "copy": copies} if "copy" in write else {}
            writes.append({**write, "entity": target, **changed})
        return writes

    def _written(self, entity: str, attribute: str) -> Value | Unchanged | None:
        """What the writes leave in an attribute."""
        value: Value | Unchanged | None = UNCHANGED
        amounts = []
        for write in reversed(self._writes):
            kinds = _edits_of(attribute, write)
            if not (kinds or write.get("remove")) or self._target(write) != entity:
                continue
            if kinds == ["set"]:
                value = decode(write["set"][attribute])
            elif kinds == ["copy"]:
                value = self._look_up(**write["copy"][attribute])
            else:
                amounts += [write["add"][attribute]] if kinds else []
                value = None if write.get("remove") else UNCHANGED
            if value is not UNCHANGED:
                break
        for amount in reversed(amounts):
            found = self._look_up(entity, attribute) if value is UNCHANGED else value
            value = self._sum(found, amount, entity, attribute)
        return value

    def _target(self, write: Json) -> Value | None:
        target = write["entity"]
        return self._look_up(**target["from"]) if isinstance(target, dict) else target

    def _look_up(self, entity: str, attribute: str) -> Value | None:
        self.used.setdefault(entity, {})[attribute] = None
        return self._stored(entity, attribute)

    def _sum(self, found: Value | None, amount: Any, entity: str, attribute: str) -> Value:
        """As the cluster adds: two integers make an integer, and anything else a float."""
        if isinstance(amount, bool) or not isinstance(amount, int | float):
            raise Invalid("only a number can be added")
        if isinstance(found, bool | str | bytes):
            raise self._declined("wrong_type", found, entity, attribute)
        total: int | float = (0 if found is None else found) + amount
        if not (total in INTEGERS if isinstance(total, int) else math.isfinite(total)):
            raise self._declined("overflow", found, entity, attribute)
        return total

    def _declined(
        self, reason: str, found: Value | None, entity: str, attribute: str
    ) -> DeclinedError:
        return DeclinedError(Declined(self._snapshot, reason, None, {(entity, attribute): found}))
