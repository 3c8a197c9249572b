"""Clients that try to get one answer taken for another: under a used id, on a page, or past a filter."""

import copy
import threading
import time

from clients import COMMON_ACTIONS, FINAL, HOT, PREFIX, STATUSES, Client
from wire import HttpClient

# Each is written seldom, so a certifier that overlooks one plain write has no other reason to ask about it.
CRATES = [f"{PREFIX}crate/{n}" for n in range(400)]
DOCKS = [f"{PREFIX}dock/{n}" for n in range(6)]
# A client with this ending sends different requests under one id. The attribute tells them apart.
TWINS, VARIANT = "-twins", "variant"
ACKS = ["global", "regional"]
NOT_THE_REQUEST = {"id", "ack", "bookmark", "timeout_ms"}


def leaves(part):
    """Each container in a request, with the key of a plain value in it."""
    for key, it in part.items() if isinstance(part, dict) else enumerate(part):
        if key not in NOT_THE_REQUEST:
            yield from leaves(it) if isinstance(it, dict | list) else [(part, key)]


def nudged(key, value):
    """The smallest change to a value."""
    if key == "position":
        return value - 1 if value else 1
    if isinstance(value, bool):
        return not value
    if isinstance(value, int) and key in ("c0", "c1", "c2", "c3"):
        return float(value)
    return f"{value}x" if isinstance(value, str) else 7 + (value == 7)


def backwards(part):
    if isinstance(part, dict):
        return {key: backwards(part[key]) for key in reversed(part)}
    return [backwards(it) for it in part] if isinstance(part, list) else part


class AdversarialClient(Client):
    def anywhere(self):
        return self.random.choice(self.cluster.regions)

    def cross_a_write(self):
        """One plain write, or none, falls about between a read and its commit. No bookmark orders them."""
        crate, name = self.random.choice(CRATES), self.random.choice(["c0", "c1"])
        seen = self.call("read", {"entities": [crate]})
        if seen["status"] != 200:
            return
        if self.random.random() < 0.8:
            values = {self.random.choice([name, name, "c2"]): self.random.getrandbits(40)}
            ack = self.random.choice([*ACKS, "regional"])
            self.submit("write", {"entity": crate, "set": values, "ack": ack})
        # The longer waits let a certifier restart or a leader change in between.
        self.shared.closed.wait(self.random.choice([0] * 12 + [0.02, 0.05, 0.1, 0.2, 0.5, 3]))
        field, read = {"entity": crate, "attribute": name}, {"position": seen["got"]["position"]}
        saw = seen["got"]["entities"][crate].get(name, {}).get("value")
        write = {"entity": self.random.choice(DOCKS), "set": {"seen": self.fresh()}}
        sent = self.random.choice(
            [
                {"reads": [{"entity": crate, **read}]},
                {"reads": [{"entity": crate, "attributes": [name], **read}]},
                {"conditions": [{**field, "equals": saw}]},
                {"writes": [{**write, "copy": {"copied": field}}]},
                {"writes": [{"entity": crate, "add": {name: 1}}]},
            ]
        )
        region, self.bookmark_row = self.random.choice([self.home, self.anywhere()]), None
        self.submit("transact", {"writes": [write], **sent}, region=region)

    def mix_acks(self):
        """Each must follow the last, though it goes to another stripe and may be able to leave sooner."""
        for ack in self.random.choices([*ACKS, "regional"], k=4):
            self.bookmark_row, values = None, {"c0": self.random.getrandbits(40)}
            self.submit("write", {"entity": self.random.choice(DOCKS), "set": values, "ack": ack})
        self.call("read", {"entities": DOCKS, "latest": True}, self.anywhere(), bookmarked=False)

    def an_answered_request(self):
        firsts = [it for it in self.first_sends[-20:] if self.may_repeat(it)]
        return self.random.choice(firsts) if firsts else None

    def resend_reordered(self):
        """Resends a request with its keys reordered and other options. It is still the same request."""
        if first := self.an_answered_request():
            sent = backwards({**first["sent"], "timeout_ms": self.random.randint(1500, 2500)})
            sent |= {"ack": self.random.choice(ACKS)} if first["kind"] == "write" else {}
            row = self.call(first["kind"], sent, self.resend_region(first["kind"]))
            if row["status"] not in FINAL:
                self.in_doubt.append(first)

    def change_one_thing(self):
        """A write keeps its entity, and so its stripe."""
        if (first := self.an_answered_request()) and first["got"]["position"]:
            kind, sent = first["kind"], copy.deepcopy(first["sent"])
            part, key = self.random.choice(list(leaves(sent["set"] if kind == "write" else sent)))
            part[key] = nudged(key, part[key])
            region = self.resend_region(kind)
            self.call(kind, sent, region, bookmarked=False, bad=True, reuses=first["n"])

    def send_twins(self):
        """Different requests under one id, at the same moment."""
        request_id, entity = (
            {**self.next_id(), "client": self.name + TWINS},
            self.random.choice(DOCKS),
        )
        kinds = self.random.choice([["write"] * 3, ["transact"] * 3, ["write", "transact"]])
        threads = []
        for variant, kind in enumerate(kinds):
            key = self.random.choice([entity, entity, self.random.choice(DOCKS)])
            sent = {"entity": key, "set": {VARIANT: variant, "c1": self.fresh()}}
            if kind == "transact":
                test = {"entity": key, "attribute": VARIANT, "not_equals": variant}
                sent = {"conditions": [test], "writes": [sent]}
            region = self.random.choice([self.home, self.anywhere()])
            arguments = (kind, {**sent, "id": request_id}, region)
            threads.append(threading.Thread(target=self.send_until_final, args=arguments))
            threads[-1].start()
        for thread in threads:
            thread.join()

    def send_until_final(self, kind, sent, region):
        """A scenario ends in health, so this is answered long before it gives up."""
        http = HttpClient(self.cluster, self.http.record)
        for _ in range(1000):
            node = self.random.choice(self.cluster.answering(region))
            if http.call(node, kind, sent, bookmark_row=None, is_twin=True)["status"] in (
                *FINAL,
                400,
            ):
                return
            time.sleep(0.3)

    def misuse_a_page(self):
        kind, sent, another = self.random.choice(
            [
                ("search", {"where": {"status": STATUSES[0]}}, {"where": {"status": STATUSES[1]}}),
                ("history", {"entity": DOCKS[0]}, {"entity": HOT[0]}),
            ]
        )
        region, which = self.snapshot()
        first = self.call(kind, {**sent, **which, "limit": 3}, region)
        if not first["got"].get("next_page"):
            return
        at, again = (
            first["got"]["position"],
            {**sent, "page": first["got"]["next_page"], "limit": 9},
        )
        good = [{}, {"at": at}, {"at_least": at}, {"at_least": self.shared.seen_by(at - 1)}]
        wrong = [{"at": at - 1}, {"at": at + 1}, {"at_least": at + 1}, another]
        (good if "latest" in which else wrong).append({"latest": True})
        for ways, notes in ((good, {}), (wrong, {"bad": True})):
            way = self.random.choice(ways)
            self.call(kind, again | way, self.anywhere(), False, after_page=first["n"], **notes)

    def resend_verdict_near_limit(self):
        """Values on either side of what is remembered for a resend, which goes to every region."""
        field = {"entity": self.random.choice(CRATES), "attribute": "c3"}
        value = "v" * self.random.choice([500, 950, 1000, 1030, 1100, 2500, 5000])
        self.submit("write", {"entity": field["entity"], "set": {"c3": value}})
        read = {"entity": field["entity"], "attributes": ["c3"], "position": self.shared.opened_at}
        grounds = self.random.choice([{"reads": [read]}, {"conditions": [field | {"equals": 1}]}])
        write = {"entity": DOCKS[0], "set": {"seen": self.fresh()}}
        if self.submit("transact", {**grounds, "writes": [write]})["status"] == 409:
            for region in self.cluster.regions:
                self.call("transact", self.first_sends[-1]["sent"], region, bookmarked=False)


RESENDING = {AdversarialClient.resend_reordered: 12, AdversarialClient.change_one_thing: 12}
OCCASIONAL = {AdversarialClient.misuse_a_page: 10, AdversarialClient.resend_verdict_near_limit: 4}
ADVERSARIAL_MIXES = [
    (3, {AdversarialClient.cross_a_write: 100, **RESENDING, **COMMON_ACTIONS}),
    (1, {AdversarialClient.mix_acks: 20, **RESENDING, **OCCASIONAL, **COMMON_ACTIONS}),
    (1, {AdversarialClient.send_twins: 1}),
]
