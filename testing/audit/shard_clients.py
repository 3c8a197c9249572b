"""Clients whose watches and listings outlast a store's switch, and whose searches need new indexes."""

import time
from collections.abc import Callable
from typing import Any

from clients import CARRIERS, PREFIX, Client

PARCEL = f"{PREFIX}parcel/"
PARCELS = [f"{PARCEL}{n}" for n in range(80)]
# Written about once in two seconds, so that a watch of it is usually idle.
QUIET = f"{PREFIX}quiet"
CARRIER, LANES = "audit-parcels", ["audit-north", "audit-south", "audit-coast"]
REMARKS = ["auditfragile", "auditheavy"]
# No demo has these until they are added.
NEW_INDEXES = {"lane": "exact", "remark": "text", "due": "ordered"}
# Neighbours that a double cannot tell apart, equal numbers of two types, and a long common prefix.
BOUNDS: list[Any] = [-(2**63), -1.5, 0, -0.0, 1, 1.0, 2**53, 2.0**53, 2**53 + 1, 2**63 - 1, 1e300]
BOUNDS += ["", "10", "9", "z", "é", "2027-01-05T14:30:00Z", "2027-01-05T14:30:01Z"]
MOST_PAGES = 60


class ShardClient(Client):
    through = 0
    """How far its watch has come."""

    def change_a_parcel(self) -> None:
        choice = self.random.choice
        values: dict[str, list[Any]] = {
            "lane": LANES,
            "remark": REMARKS,
            "due": [*BOUNDS, False, True],
        }
        names = self.random.sample(list(values), self.random.randint(1, 3))
        chosen = {name: choice([*values[name], None]) for name in names}
        write = {"entity": choice(PARCELS), "set": chosen | {"carrier": CARRIER}}
        if (luck := self.random.random()) < 0.03:
            self.submit("write", {"entity": QUIET, "set": {"note": self.fresh()}})
        elif luck < 0.08:
            self.submit("transact", {"writes": [{"entity": write["entity"], "remove": True}]})
        else:
            self.submit("write", write | {"ack": choice(["global", "regional"])})
        self.settle_one()

    def search_new_indexes(self) -> None:
        choice, needs = self.random.choice, self.random.choice(list(NEW_INDEXES))
        if needs == "remark":
            sent = {"text": choice(REMARKS)}
        elif needs == "lane":
            sent = {"where": {"lane": choice([*LANES, {"any_of": self.random.sample(LANES, 2)}])}}
        else:
            tests = [choice(["less_than", "at_most"]), choice(["greater_than", "at_least"])]
            bounds = {it: choice(BOUNDS) for it in self.random.sample(tests, choice([0, 1, 1, 2]))}
            sent = {"where": {"carrier": CARRIER} | ({"due": bounds} if bounds else {})}
            if not bounds or choice([False, True]):
                sent["sort"] = {"attribute": "due", "descending": choice([False, True])}
        sent |= choice([{}, {"count": True}, {"count": True, "attributes": ["due", "lane"]}])
        self.list_slowly("search", sent | {"limit": choice([3, 20, 100])}, needs=needs)

    def count_shipments(self) -> None:
        """A token that may read only some of them must not learn how many others there are."""
        holder = "restricted" if "restricted" in self.cluster.tokens else "workload"
        sent = {"where": {"carrier": {"any_of": CARRIERS}}, "count": True, "attributes": ["note"]}
        self.list_slowly("search", sent | {"limit": 50}, holder=holder)

    def list_parcels(self) -> None:
        if self.random.random() < 0.5:
            self.list_slowly("scan", {"prefix": PARCEL, "limit": self.random.choice([5, 30])})
        else:
            self.list_slowly("history", {"entity": self.random.choice(PARCELS), "limit": 2})

    def list_slowly(self, kind: str, sent: dict, **notes: str) -> None:
        """Waits out refusals, and takes each page from any region."""
        (region, which), pause = self.snapshot(), self.random.choice([0, 0, 0.5])
        row = last = self.call(kind, sent | which, region, False, **notes)
        for _ in range(MOST_PAGES):
            if not last["got"].get("next_page") or row["status"] in (400, 410):
                return
            self.shared.closed.wait(pause)
            again = sent | which | {"page": last["got"]["next_page"]}
            region = self.random.choice(self.cluster.regions)
            row = self.call(kind, again, region, False, after_page=last["n"], **notes)
            last = row if row["status"] == 200 else last

    def watch_until(self, is_over: Callable[[], bool], part: dict, pause: float) -> None:
        """Keeps each connection for as long as it lasts, and pauses after every event."""

        def is_done(through: int) -> bool:
            self.through = through
            time.sleep(pause)
            return is_over()

        after = self.shared.opened_at
        while not is_over():
            node = self.random.choice(self.cluster.nodes(self.home))
            after = self.http.watch(node, {"after": after, **part}, is_done)["through"]
            time.sleep(0.1)
