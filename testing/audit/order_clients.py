"""Clients that lean on order: inside a transaction, inside a call, over gaps in the log, and in time."""

from collections.abc import Callable
from datetime import UTC, datetime, timedelta

from clients import COMMON_ACTIONS, PREFIX, WORDS, Client
from conformance_clients import LEDGER

TALLIES = [f"{LEDGER}tally/{n}" for n in range(4)]
ROUTES = [f"{PREFIX}route/{n}" for n in range(5)]
# No run has this many entries in a row that no answer or watch shows.
LEAST_GAP = 50_000
SPELLINGS = [
    str.upper,
    str.title,
    lambda it: it.replace("o", "ó"),
    lambda it: it.replace("e", "ｅ"),
]


class OrderClient(Client):
    def change_in_turn(self) -> None:
        """Several changes to one attribute, and perhaps a condition on what the first few leave."""
        entity, other = self.random.sample(TALLIES, 2)
        field = {"entity": entity, "attribute": "n"}
        changes: list[dict] = [{"add": {"n": self.random.randint(-3, 3)}} for _ in range(4)]
        changes += [{"set": {"n": self.random.choice([0, 0.5, None])}}, {"remove": True}]
        changes += [{"copy": {"n": {**field, "entity": other}}}]
        chosen = self.random.sample(changes, self.random.randint(2, 5))
        sent: dict = {"writes": [{"entity": entity, **change} for change in chosen]}
        if self.random.random() < 0.5:
            after = self.random.randint(1, len(chosen))
            sent["conditions"] = [{"all": [field | {"at_most": 1}], "after_writes": after}]
        self.submit("transact", sent)

    def write_in_order(self) -> None:
        self.write_to(self.random.choices(ROUTES, k=self.random.randint(2, 6)))

    def look_up_a_change(self) -> None:
        """Reads the state at a change's time, a moment to either side, and just before its position."""
        entity = self.random.choice(ROUTES + TALLIES)
        row = self.call("history", {"entity": entity, "limit": self.random.choice([20, 1000])})
        if changes := row["got"].get("changes"):
            change = self.random.choice(changes)
            offset = timedelta(microseconds=self.random.choice([-1, 0, 0, 1]))
            self.read_at(datetime.fromisoformat(change["time"]) + offset)
            self.read_anywhere({"at": change["position"] - 1})

    def read_about_now(self) -> None:
        self.read_at(datetime.now(UTC) + timedelta(seconds=self.random.uniform(-1, 0.3)))

    def read_at(self, time: datetime) -> None:
        for _ in range(2):
            self.read_anywhere({"at_time": time.isoformat()})

    def read_anywhere(self, which: dict, **notes: object) -> None:
        region = self.random.choice(self.cluster.regions)
        self.call("read", {"entities": ROUTES + TALLIES, **which}, region, False, **notes)

    def guess_a_position(self) -> None:
        """One between two that answers gave. Only the whole record can say whether it was skipped."""
        seen = list(self.shared.seen)
        if gaps := [(a, b) for a, b in zip(seen, seen[1:]) if b - a > 4 * LEAST_GAP]:
            guess = self.random.randint(*self.random.choice(gaps))
            if way := self.random.choice(["at", "at_least", None]):
                self.read_anywhere({way: guess}, guess=guess)
            else:
                reads = [{"entity": f"{PREFIX}unwritten", "position": guess}]
                writes = [{"entity": f"{PREFIX}guessed", "set": {"by": self.fresh()}}]
                self.bookmark_row = None
                self.submit("transact", {"reads": reads, "writes": writes}, guess=guess)

    def search_another_spelling(self) -> None:
        ending = self.random.choice(WORDS).removeprefix("audit")
        text = "audit" + self.random.choice(SPELLINGS)(ending)
        self.page_through("search", {"text": text, "limit": 100})


WRITING: dict[Callable, int] = {OrderClient.change_in_turn: 30, OrderClient.write_in_order: 20}
READING: dict[Callable, int] = {
    OrderClient.look_up_a_change: 20,
    OrderClient.read_about_now: 20,
    OrderClient.guess_a_position: 20,
    OrderClient.search_another_spelling: 5,
}
ORDER_MIXES: list[tuple[int, dict]] = [
    (1, {**WRITING, **COMMON_ACTIONS}),
    (1, {**READING, **COMMON_ACTIONS}),
]
