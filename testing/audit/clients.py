"""The ordinary clients. They share few keys, so that they collide, and never write a value twice."""

import itertools
import random
import threading
import time
from bisect import bisect_right, insort

from wire import HttpClient

PREFIX = "audit/"
HOT = [f"{PREFIX}hot/{n}" for n in range(6)]
SHIPMENTS = [f"{PREFIX}shipment/{n}" for n in range(240)]
CONTAINERS = [f"{PREFIX}container/{n}" for n in range(8)]
SLOTS = [f"{PREFIX}slot/{n}" for n in range(16)]
# No imported entity has any of these, so a search finds only what the audit wrote.
STATUSES, CARRIERS = ["audit-a", "audit-b", "audit-c"], ["audit-x", "audit-y"]
WORDS = ["auditone", "audittwo", "auditthree", "auditfour"]
# Every log leaps over this position before its first write.
SKIPPED = 10**12
FOREIGN_BOOKMARK = "0192f3cca9b6adfb1502004160866c"
FINAL = (200, 409)
# Of the 30 minutes that are promised, this leaves some for a resend that is refused at first.
RESEND_SECONDS = 25 * 60


class Client:
    """`bookmark_row` is the recorded answer whose bookmark it sends, so the checks know what that covers."""

    def __init__(self, name, home, cluster, record, shared, seed):
        self.name, self.home, self.cluster, self.shared = f"audit-{name}", home, cluster, shared
        self.http, self.random = HttpClient(cluster, record), random.Random(f"{seed}/{name}")
        self.sends_stamps = random.Random(f"{seed}/{name}/stamps").random() < 0.75
        self.sequences, self.values = itertools.count(1), itertools.count()
        self.bookmark_row, self.last_written, self.first_sends, self.in_doubt = None, HOT[0], [], []

    def call(self, kind, sent, region=None, bookmarked=True, **notes):
        bookmark_row = self.bookmark_row if bookmarked else None
        if bookmark_row:
            sent = {**sent, "bookmark": bookmark_row["got"]["bookmark"]}
        node = self.random.choice(self.cluster.answering(region or self.home))
        row = self.http.call(
            node, kind, sent, bookmark_row=bookmark_row and bookmark_row["n"], **notes
        )
        if row["status"] not in FINAL:
            time.sleep(0.05)
        if bookmarked and row["status"] in (*FINAL, 400):
            self.bookmark_row = row if row["status"] in FINAL else None
        return row

    def next_id(self):
        request_id = {"client": self.name, "sequence": next(self.sequences)}
        stamp = self.http.stamps.get(self.home)
        return request_id | {"stamp": stamp} if stamp and self.sends_stamps else request_id

    def submit(self, kind, sent, **notes):
        """Sends a new request. Some race a copy of themselves, and some are sent again later."""
        sent = {**sent, "id": self.next_id()}
        if "ack" in sent:
            sent["ack"] = self.allowed_ack(sent["ack"])
        twin = self.random.random() < 0.05 and self.race(kind, sent)
        row = self.call(kind, sent, **notes)
        self.first_sends.append({**row, "sent": sent})
        if twin:
            twin.join()
        if twin or row["status"] in (None, 504):
            self.in_doubt.append(self.first_sends[-1])
        return row

    def allowed_ack(self, ack):
        is_dropped = ack == "regional" and self.random.random() >= self.shared.regional_share
        return "global" if is_dropped else ack

    def race(self, kind, sent):
        node = self.random.choice(self.cluster.nodes(self.resend_region(kind)))
        http = HttpClient(self.cluster, self.http.record)
        twin = threading.Thread(
            target=http.call, args=(node, kind, sent), kwargs={"bookmark_row": None}
        )
        twin.start()
        return twin

    def resend_region(self, kind):
        return self.random.choice(self.cluster.regions) if kind == "transact" else self.home

    def resend(self, first):
        region = self.resend_region(first["kind"])
        sent = {name: part for name, part in first["sent"].items() if name != "timeout_ms"}
        status = self.call(first["kind"], sent, region, bookmarked=False)["status"]
        return status in (*FINAL, 410) or (status == 400 and "guess" in first)

    def settle_one(self):
        if self.in_doubt and self.resend(self.in_doubt[-1]):
            self.in_doubt.pop()

    def repeat_one(self):
        """Resends an earlier request that got a final answer, usually a recent one."""
        if self.first_sends:
            first = self.random.choice(self.first_sends[-self.random.choice([5, 200, 10**9]) :])
            if self.may_repeat(first) and not self.resend(first):
                self.in_doubt.append(first)

    def may_repeat(self, first):
        return first["status"] in FINAL and self.http.record.now() < first["start"] + RESEND_SECONDS

    def oldest(self):
        return list(itertools.islice(filter(self.may_repeat, self.first_sends), 2))

    def verify(self, request):
        """Runs one step of a verify. Returns the answer, and the next step's request if any."""
        got = self.call("verify", request, bookmarked=False, holder="admin")["got"]
        return got, {"resume": got["unfinished"]["resume"]} if "unfinished" in got else {}

    def fresh(self):
        return f"{self.name}:{next(self.values)}"

    def shipment(self):
        choice, sample = self.random.choice, self.random.sample
        values = {"status": choice(STATUSES + [None]), "carrier": choice(CARRIERS)}
        values["description"] = " ".join(sample(WORDS, 2))
        return {
            **dict(sample(list(values.items()), self.random.randint(1, 3))),
            "note": self.fresh(),
        }

    def write(self, ack):
        if self.random.random() < 0.03:
            entity, values = self.random.choice(HOT), {self.random.choice("abc"): self.fresh()}
        else:
            entity, values = self.random.choice(SHIPMENTS), self.shipment()
        self.last_written = entity
        return self.submit("write", {"entity": entity, "set": values, "ack": ack})

    def write_globally(self):
        return self.write("global")

    def write_regionally(self):
        return self.write("regional")

    def write_many(self):
        """One call to `/v1/writes`. Its writes are later resent alone, and sometimes together."""
        self.write_to(self.random.choices(SHIPMENTS, k=self.random.randint(2, 12)))

    def write_to(self, keys: list[str]) -> None:
        writes = [{"entity": key, "set": self.shipment(), "id": self.next_id()} for key in keys]
        options = {"ack": self.allowed_ack(self.random.choice(["global", "regional"]))}
        # A plain write to a transactional attribute must fail, and take no other with it.
        bad = [{"entity": SLOTS[0], "set": {"holder": "nobody"}}] * (self.random.random() < 0.2)
        rows = self.send_many(writes, bad, options, self.bookmark_row)
        for write, row in zip(writes, rows):
            self.first_sends.append({**row, "sent": write | options})
            if row["status"] in (None, 504):
                self.in_doubt.append(self.first_sends[-1])
        if acked := [row for row in rows if row["status"] == 200]:
            parts, self.last_written = [row["n"] for row in acked], acked[-1]["sent"]["entity"]
            self.bookmark_row = self.http.record.add("join", parts=parts, got=acked[0]["got"])
        elif rows[0]["status"] == 400:
            self.bookmark_row = None
        if len(acked) < len(rows):
            time.sleep(0.05)
        elif self.random.random() < 0.2:
            self.send_many(writes[::-1], [], options, None)

    def send_many(self, writes, bad, options, bookmark_row):
        options = options | ({"bookmark": bookmark_row["got"]["bookmark"]} if bookmark_row else {})
        node = self.random.choice(self.cluster.answering(self.home))
        rows = self.http.write_many(
            node, writes + bad, options, bookmark_row=bookmark_row and bookmark_row["n"]
        )
        for row in rows[len(writes) :]:
            row["bad"] = True
        return rows[: len(writes)]

    def read_then_commit(self, entities=None):
        entities = entities or self.random.sample(self.random.choice([HOT, SHIPMENTS]), 2)
        seen = self.call("read", {"entities": entities})
        if seen["status"] != 200:
            return seen
        named = self.random.choice([{}, {"attributes": ["a"]}, {"attributes": ["truck", "status"]}])
        reads = [{"entity": key, "position": seen["got"]["position"], **named} for key in entities]
        if self.random.random() < 0.01:
            time.sleep(6)
        write = {"entity": entities[0], "set": {self.random.choice(["a", "truck"]): self.fresh()}}
        if self.random.random() < 0.1:
            write["remove"] = True
        return self.submit("transact", {"reads": reads, "writes": [write]})

    def reassign(self):
        container, slot = self.random.choice(CONTAINERS), self.random.choice(SLOTS)
        old_slot = {"from": {"entity": container, "attribute": "slot"}}
        writes = [{"entity": old_slot, "set": {"holder": None}}]
        writes += [{"entity": slot, "set": {"holder": container}}]
        writes += [{"entity": container, "set": {"slot": slot}, "add": {"moves": 1}}]
        free = {"entity": slot, "attribute": "holder", "equals": None}
        return self.submit("transact", {"conditions": [free], "writes": writes})

    def copy_if(self):
        """Its conditions and its source are attributes that plain writes keep changing."""
        source, target = self.random.sample(SHIPMENTS, 2)
        tests = [("status", "not_equals", STATUSES[0]), ("carrier", "equals", CARRIERS[0])]
        conditions = [
            {"entity": source, "attribute": name, test: value} for name, test, value in tests
        ]
        write = {"entity": target, "copy": {"copied": {"entity": source, "attribute": "note"}}}
        return self.submit("transact", {"conditions": conditions, "writes": [write]})

    def commit_widely(self):
        if self.random.random() < 0.5:
            return self.read_then_commit(self.random.sample(SHIPMENTS, 100))
        writes = [
            {"entity": key, "set": self.shipment()} for key in self.random.sample(SHIPMENTS, 120)
        ]
        writes[0] = {"entity": writes[0]["entity"], "remove": True}
        return self.submit("transact", {"writes": writes})

    def snapshot(self):
        """Picks a region to query, and a snapshot to ask for."""
        known = self.shared.position
        back = int(self.random.expovariate(1 / self.random.choice([20, 5000])))
        past = self.shared.seen_by(known - back)
        which = self.random.choice(
            [{}, {}, {}, {"latest": True}, {"at": past}, {"at_least": known}]
        )
        return self.random.choice([self.home] * 4 + self.cluster.regions), which

    def read(self):
        region, which = self.snapshot()
        others = self.random.sample(
            HOT + SHIPMENTS + CONTAINERS + SLOTS, self.random.choice([2, 2, 30])
        )
        sent = {"entities": list(dict.fromkeys([self.last_written, *others])), **which}
        return self.call("read", sent, region, bookmarked=self.random.random() < 0.8)

    def search(self):
        terms = {"status": self.random.choice(STATUSES), "carrier": self.random.choice(CARRIERS)}
        sent = {"where": dict(self.random.sample(list(terms.items()), self.random.randint(1, 2)))}
        if self.random.random() < 0.5:
            sent["text"] = self.random.choice(WORDS)
        self.page_through("search", {**sent, "limit": self.random.choice([7, 30])})

    def history(self):
        entity = self.random.choice([self.last_written, self.random.choice(HOT + SLOTS)])
        self.page_through("history", {"entity": entity, "limit": self.random.choice([10, 200])})

    def page_through(self, kind, sent):
        """Each page may come from another region."""
        region, which = self.snapshot()
        row = self.call(kind, {**sent, **which}, region)
        for _ in range(5):
            if not row["got"].get("next_page"):
                return
            again = {**sent, **which, "page": row["got"]["next_page"]}
            row = self.call(
                kind, again, self.random.choice(self.cluster.regions), False, after_page=row["n"]
            )

    def swap_bookmarks(self):
        if self.bookmark_row and self.bookmark_row["kind"] != "join":
            self.shared.bookmarks[self.name] = self.bookmark_row
            self.shared.see(self.bookmark_row["got"].get("position") or 0)
        self.bookmark_row = self.random.choice([*self.shared.bookmarks.values(), None])

    def misbehave(self):
        key = self.random.choice(SLOTS)
        writes = [{"entity": key, "set": {"holder": "nobody"}}]
        wrong = [("write", writes[0]), ("write", {"entity": key, "set": {"a": [1]}})]
        wrong += [("write", {"entity": key, "set": {"a": 1}, "bookmark": FOREIGN_BOOKMARK})]
        wrong += [("read", {"entities": [key], "bookmark": FOREIGN_BOOKMARK})]
        wrong += [
            ("transact", {"reads": [{"entity": key, "position": 2**53 - 1}], "writes": writes})
        ]
        skipped = {"entity": key, "position": SKIPPED}
        wrong += [("transact", {"reads": [skipped], "writes": writes})]
        wrong += [("read", {"entities": [key], self.random.choice(["at", "at_least"]): SKIPPED})]
        self.call(*self.random.choice(wrong), bookmarked=False, bad=True)

    def work(self, mix):
        jobs, weights = zip(*mix.items())
        while not self.shared.closed.wait(0.02):
            self.random.choices(jobs, weights)[0](self)

    def subscribe(self, prefix):
        """Disconnects every few seconds and resumes at any gateway, sometimes from a snapshot."""
        after, record = self.shared.opened_at, self.http.record
        while not self.shared.closed.wait(0.05):
            node, until = (
                self.random.choice(self.cluster.nodes()),
                record.now() + self.random.uniform(0, 4),
            )
            begin = {"snapshot": "true"} if self.random.random() < 0.1 else {"after": after}
            row = self.http.watch(node, {**begin, "prefix": prefix}, lambda _: record.now() > until)
            after = row["through"] if "after" in begin else after


class SharedState:
    """What the clients tell each other outside Meridian."""

    def __init__(self, regions, opened_at):
        self.opened_at = self.position = opened_at
        # Positions that answers gave, in order. Any other may have been skipped.
        self.seen = [opened_at]
        # The fraction of would-be regional acks that are asked for. The rest become global.
        self.regional_share = 1
        self.bookmarks, self.closed, self.served_at = (
            {},
            threading.Event(),
            dict.fromkeys(regions, 0),
        )

    def see(self, position: int) -> None:
        if position > self.opened_at:
            insort(self.seen, position)
            self.position = max(self.position, position)

    def seen_by(self, position: int) -> int:
        """The latest position that is known to exist at or before this one."""
        count = bisect_right(self.seen, position)
        return self.seen[count - 1] if count else 0


COMMON_ACTIONS = {
    Client.settle_one: 8,
    Client.repeat_one: 6,
    Client.swap_bookmarks: 3,
    Client.misbehave: 0.3,
}
ORDINARY_MIXES = {
    "depot": {Client.write_regionally: 80, Client.write_many: 5, Client.read: 3},
    "scanner": {
        Client.write_regionally: 30,
        Client.write_globally: 30,
        Client.write_many: 5,
        Client.read: 20,
        Client.history: 4,
    },
    "dispatcher": {
        Client.read_then_commit: 50,
        Client.write_regionally: 5,
        Client.commit_widely: 1,
    },
    "planner": {Client.reassign: 40, Client.copy_if: 30, Client.write_globally: 10},
    "clerk": {Client.read: 30, Client.search: 25, Client.history: 5, Client.write_globally: 15},
}
