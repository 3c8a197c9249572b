"""The log as subscribers received it, the states that it implies, and the record indexed by request."""

import copy
from bisect import bisect_right
from collections import defaultdict

from adversarial_clients import TWINS, VARIANT
from clients import FINAL, PREFIX


def id_of(request):
    """Different requests that were sent under one id on purpose count as having one each."""
    if not request.get("id"):
        return None
    client = request["id"]["client"]
    if client.endswith(TWINS):
        client += f"/{request.get('writes', [request])[0]['set'][VARIANT]}"
    return client, request["id"]["sequence"]


def net(writes):
    """The net effect of writes, however they are written: for each entity, whether it is removed, and its values."""
    effects = {}
    for write in writes:
        removed, values = effects.get(write["entity"], (False, {}))
        if write.get("remove"):
            removed, values = True, {}
        values = {**values, **write.get("set", {})}
        kept = {name: value for name, value in values.items() if not removed or value is not None}
        effects[write["entity"]] = (removed, kept)
    return effects


def cell_after(cell: dict, write: dict, value: object, position: int) -> dict:
    """A write with an `as_of` loses to a greater mark, and then sets only the version."""
    if "as_of" in write and write["as_of"] < cell.get("as_of", 0):
        return cell | {"version": position}
    mark = write.get("as_of") or write.get("set_as_of")
    return {"value": value, "version": position} | ({"as_of": mark} if mark else {})


class Replay:
    def __init__(self, rows):
        self.rows = {row["n"]: row for row in sorted(rows, key=lambda row: row["n"])}
        self.log = {}
        for watch in self.of("watch"):
            if watch["sent"].get("prefix") == PREFIX and "share" not in watch["sent"]:
                for entry in watch["entries"]:
                    self.log.setdefault(entry["position"], entry)
        self.positions = sorted(self.log)
        self.logged = {id_of(self.log[position]): position for position in reversed(self.positions)}
        self._index()
        self._apply()
        has_index = lambda state: {"status", "carrier", "description"} & state.keys()
        self.searchable = sorted(key for key, it in self.states.items() if any(map(has_index, it)))

    def altered(self, rows):
        """The replay of a record with these rows in place of its own."""
        merged = {**self.rows, **{row["n"]: row for row in rows}}
        if any(row["kind"] == "watch" for row in rows):
            return Replay(merged.values())
        twin = copy.copy(self)
        twin.rows = merged
        twin._index()
        return twin

    def _index(self):
        self.sends = defaultdict(list)
        for row in self.of("write", "transact"):
            if "id" in row["sent"] and not row.get("reuses"):
                self.sends[id_of(row["sent"])].append(row)
        self.index_notes = list(self.of("index"))
        self.full_quotas = list(self.of("full quota"))
        self.larger_quotas = list(self.of("larger quota"))
        self.destructions = [
            {**it, "since": self._last_merged(it)} for it in self.of("destruction")
        ]

    def _last_merged(self, loss):
        """When the region's last merged request was first sent. Every earlier ack is ahead of it."""
        entries = (self.log[position] for position in self.positions if position <= loss["head"])
        own = (self.sends.get(id_of(it)) for it in entries if it["origin"] == loss["region"])
        return max((min(row["start"] for row in sends) for sends in own if sends), default=0)

    def _apply(self):
        """Keeps every change to each entity, and the state after it."""
        self.changed, self.changes, self.states = (defaultdict(list) for _ in range(3))
        # The removed attributes that have a mark, after each change.
        self.marked_removals = defaultdict(list)
        for position in self.positions:
            writes = {write["entity"]: write for write in self.log[position]["writes"]}
            for entity, (removed, values) in net(self.log[position]["writes"]).items():
                state = {} if removed else self.state_with_marks(entity, position)
                # A null beside the entity's removal has no net effect, unless it leaves a mark.
                for name, value in (values | writes[entity].get("set", {})).items():
                    state[name] = cell_after(state.get(name, {}), writes[entity], value, position)
                self.marked_removals[entity].append(
                    {k: v for k, v in state.items() if v["value"] is None and "as_of" in v}
                )
                self.changed[entity].append(position)
                self.changes[entity].append((position, removed, values))
                self.states[entity].append(
                    {k: v for k, v in state.items() if v["value"] is not None}
                )

    def of(self, *kinds):
        return (row for row in self.rows.values() if row["kind"] in kinds)

    def answered(self, *kinds):
        return (row for row in self.of(*kinds) if row["status"] in FINAL)

    def faults(self, *kinds):
        return (row for row in self.of("fault") if row["fault"] in kinds)

    def healing_of(self, fault):
        return next((it["end"] for it in self.of("heal") if it["n"] > fault["n"]), float("inf"))

    def read(self, row):
        """What a read should have found, at the position that it names."""
        states = {key: self.state(key, row["got"]["position"]) for key in row["sent"]["entities"]}
        if row.get("lacks_versions"):
            return {key: {k: v["value"] for k, v in it.items()} for key, it in states.items()}
        if names := row["sent"].get("attributes"):
            return {key: {k: it[k] for k in names if k in it} for key, it in states.items()}
        return states

    def state(self, entity, position):
        count = bisect_right(self.changed.get(entity, []), position)
        return self.states[entity][count - 1] if count else {}

    def state_with_marks(self, entity: str, position: int) -> dict:
        """It also has the removed attributes that have a mark."""
        count = bisect_right(self.changed.get(entity, []), position)
        removals = self.marked_removals[entity][count - 1] if count else {}
        return self.state(entity, position) | removals

    def value(self, field, position):
        return self.state(field["entity"], position).get(field["attribute"], {}).get("value")

    def between(self, entity, after, through):
        changed = self.changed.get(entity, [])
        return self.changes[entity][bisect_right(changed, after) : bisect_right(changed, through)]

    def guess_of(self, row: dict) -> int | None:
        """The position that this request made up, if it did. Only its first send says so."""
        sends = self.sends.get(id_of(row["sent"]), [row])
        return next((it["guess"] for it in sends if "guess" in it), None)

    def index_state(self, row: dict) -> str:
        """Whether the index that a search needs was `serving` or `absent` throughout, or `changing`."""
        notes = (it for it in self.index_notes if row["needs"] in it["names"])
        earlier = [it for it in notes if it["end"] < row["end"]]
        if not earlier:
            return "absent"
        return earlier[-1]["state"] if earlier[-1]["end"] < row["start"] else "changing"

    def may_lack_its_words(self, row: dict) -> bool:
        """Whether a search by word found nothing, at a time when its attribute may not have been text."""
        is_first = "needs" in row and "text" in row["sent"] and "after_page" not in row
        is_empty = not any(map(row["got"].get, ("entities", "next_page", "count")))
        return is_first and is_empty and self.index_state(row) != "serving"

    def position_of(self, row):
        """Where an answer stands in the log, if anywhere. Only the log can say for a regional ack."""
        if row["got"].get("position") is not None:
            return row["got"]["position"]
        return None if self.loss_of(row) else self.logged.get(id_of(row["sent"]))

    def loss_of(self, row):
        """The destruction that may have taken this regional ack before it was merged."""
        if row["kind"] != "write" or row["got"].get("position") is not None:
            return None
        position = self.logged.get(id_of(row["sent"]), float("inf"))
        for loss in self.destructions:
            if loss["region"] == row["region"] and row["start"] < loss["at"]:
                return loss if position > loss["head"] and row["end"] > loss["since"] else None
        return None
