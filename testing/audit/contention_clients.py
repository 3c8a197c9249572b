"""Clients that aim at race windows: turns, screens, fresh bookmarks, and the widest requests.

They do not pause between the calls of one job, because the gaps that they look for last milliseconds.
"""

import time

from clients import COMMON_ACTIONS, PREFIX, STATUSES, Client

# About half of the transactions that read one of these fields are overtaken, mostly by a single
# write. So a screen that misses one write, or invents one, changes a verdict.
YARDS = [f"{PREFIX}yard/{n}" for n in range(20)]
GAUGES = ["g0", "g1", "g2", "g3"]
HOTTEST = f"{PREFIX}hottest"
CHAINED = f"{PREFIX}chained"
PALLETS = [f"{PREFIX}pallet/{n}" for n in range(1000)]
# Only `latest` reads, global writes and transactions touch these. See porcupine/.
PAIRS = [[f"{PREFIX}pair/{n}/{side}" for side in "ab"] for n in range(2)]
ATTEMPTS = 8
PAGE_TIMEOUT = 100


class ContentionClient(Client):
    def write_noise(self):
        for _ in range(10):
            entity, name = self.random.choice(YARDS), self.random.choice(GAUGES)
            if self.random.random() < 0.004:
                entity, name = self.random.choice([HOTTEST, self.random.choice(PALLETS)]), "ticket"
            value = self.fresh() * self.random.choice([1, 1, 1, 20])
            self.submit("write", {"entity": entity, "set": {name: value}, "ack": "regional"})

    def commit_amid_writes(self):
        """It writes elsewhere, so it takes no turn and only the screens can reject it."""
        yard, name = self.random.choice(YARDS), self.random.choice(GAUGES)
        seen = self.call("read", {"entities": [yard]})
        if seen["status"] != 200:
            return
        read = {"entity": yard, "attributes": [name], "position": seen["got"]["position"]}
        write = {"entity": self.random.choice(YARDS), "set": {"seen": self.fresh()}}
        if self.random.random() < 0.3:
            write["copy"] = {"copied": {"entity": yard, "attribute": self.random.choice(GAUGES)}}
        self.submit("transact", {"reads": [read], "writes": [write]})

    def contend_for_hottest(self):
        """Retries as the documents say. With a short timeout, it is refused entry to the queue."""
        timeout, got = self.random.choice([250, 2000, 2000]), {"read_again": True}
        for _ in range(ATTEMPTS):
            if got.get("read_again"):
                got = self.call("read", {"entities": [HOTTEST]})["got"]
            if "position" not in got:
                return
            read = {"entity": HOTTEST, "attributes": ["ticket"], "position": got["position"]}
            write = {"entity": HOTTEST, "set": {"ticket": self.fresh()}}
            sent = {"reads": [read], "writes": [write], "timeout_ms": timeout}
            got = self.submit("transact", sent)["got"]
            if got.get("outcome") == "committed":
                self.shared.served_at[self.home] = self.http.record.now()
            if got.get("outcome") != "rejected":
                return

    def extend_a_chain(self) -> None:
        """Some links vanish or fail. With no pending value, some assume the snapshot's."""
        field = {"entity": CHAINED, "attribute": "ticket"}
        sent = {"entities": [CHAINED], "attributes": ["ticket"], "pipelined": True}
        got, luck = self.call("read", sent)["got"], self.random.random()
        if "position" not in got or luck < 0.05:
            return
        stored = got["entities"][CHAINED].get("ticket", {"value": None})
        link = {"writes": [{"entity": CHAINED, "set": {"ticket": self.fresh()}}]}
        if pending := got.get("pending", [stored] if luck > 0.8 else []):
            link["conditions"] = [field | {"pending": pending[0]["value"]}]
            link["conditions"] += [field | {"equals": "never"}] if luck < 0.15 else []
        else:
            read = {"entity": CHAINED, "attributes": ["ticket"], "position": got["position"]}
            link["reads"] = [read]
        if self.submit("transact", link)["got"].get("outcome") == "rejected":
            got = self.call("read", {"entities": [CHAINED]})["got"]
            if "position" in got:
                write = {"entity": CHAINED, "set": {"ticket": self.fresh()}}
                reads = [read | {"position": got["position"]}]
                self.submit("transact", {"reads": reads, "writes": [write]})

    def chase_a_write(self):
        """Takes a bookmark to other gateways and regions faster than the log gets there."""
        self.write(self.random.choice(["global", "regional"]))
        for region in self.random.choices([self.home, *self.cluster.regions], k=3):
            self.call("read", {"entities": [self.last_written, self.random.choice(YARDS)]}, region)

    def commit_at_the_limit(self):
        """A thousand reads and a thousand writes, of which one plain write may overtake one."""
        self.shared.closed.wait(self.random.uniform(0, 20))
        seen = self.call("read", {"entities": PALLETS})
        if seen["status"] == 200:
            reads = [{"entity": key, "position": seen["got"]["position"]} for key in PALLETS]
            writes = [{"entity": key, "add": {"counted": 1}} for key in PALLETS]
            self.submit("transact", {"reads": reads, "writes": writes})

    def page_slowly(self):
        """Waits out refusals, so that one search spans faults and hundreds of changes to its hits."""
        sent = {"where": {"status": self.random.choice(STATUSES)}, "limit": 4}
        row = last = self.call("search", sent)
        for _ in range(PAGE_TIMEOUT):
            if not last["got"].get("next_page") or row["status"] in (400, 410):
                return
            time.sleep(self.random.uniform(0, 0.5))
            again = {**sent, "page": last["got"]["next_page"]}
            row = self.call(
                "search",
                again,
                self.random.choice(self.cluster.regions),
                False,
                after_page=last["n"],
            )
            last = row if row["status"] == 200 else last

    def read_a_pair(self):
        self.call("read", {"entities": self.random.choice(PAIRS), "latest": True}, bookmarked=False)

    def change_a_pair(self):
        """Leaves nothing in doubt, since the search for an order is exponential in what overlaps."""
        pair, value = self.random.choice(PAIRS), self.fresh()
        first, way = self.random.choice(pair), self.random.choice(["write", "reads", "conditions"])
        seen = self.call("read", {"entities": pair})
        if seen["status"] != 200:
            return
        saw = seen["got"]["entities"][first].get("v", {}).get("value")
        writes = [{"entity": key, "set": {"v": value}} for key in pair]
        # A bookmark would order the request after the read, which is what is to be shown without it.
        self.bookmark_row = None
        if way == "write":
            self.submit("write", {"entity": first, "set": {"v": value}})
        elif way == "reads":
            read = {"entity": first, "attributes": ["v"], "position": seen["got"]["position"]}
            self.submit("transact", {"reads": [read], "writes": writes}, saw=saw)
        else:
            condition = {"entity": first, "attribute": "v", "equals": saw}
            self.submit("transact", {"conditions": [condition], "writes": writes})
        while self.in_doubt and not self.shared.closed.is_set():
            self.settle_one()


# How many of each there are in a region, and how often each does what.
CONTENTION_MIXES = [
    (2, {ContentionClient.write_noise: 30, **COMMON_ACTIONS}),
    (6, {ContentionClient.commit_amid_writes: 100, **COMMON_ACTIONS}),
    (5, {ContentionClient.contend_for_hottest: 30, **COMMON_ACTIONS}),
    (2, {ContentionClient.chase_a_write: 100, **COMMON_ACTIONS}),
    (1, {ContentionClient.commit_at_the_limit: 1, ContentionClient.settle_one: 1}),
    (1, {ContentionClient.page_slowly: 1}),
    (3, {ContentionClient.read_a_pair: 1, ContentionClient.change_a_pair: 1}),
    (3, {ContentionClient.extend_a_chain: 30, **COMMON_ACTIONS}),
]
