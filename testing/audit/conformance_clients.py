"""Clients that exercise the documented API: every type, condition, limit and way to watch."""

from clients import COMMON_ACTIONS, PREFIX, SHIPMENTS, SLOTS, WORDS, Client
from contention_clients import PALLETS
from semantics import ORDERINGS

LEDGER = f"{PREFIX}ledger/"
LEDGERS = [f"{LEDGER}{n}" for n in range(8)]
COLUMNS = ["c0", "c1", "c2", "c3"]
EDGES = [0, 1, 1.0, -0.0, 2**53 + 1, 2.0**53, 2**63 - 1, -(2**63), 2.0**63, 1.7e308, 5e-324]
ODDITIES = [True, False, "", "1", 'é\0\n"\\\U0001f69a', {"base64": "AP8="}, {"base64": ""}, None]
# The suffix that the word `audit` gets on the wire counts towards a limit.
LONGEST_KEY = f"{PREFIX}long/".ljust(512 - 6, "k")
MEBIBYTE = 1 << 20


class ConformanceClient(Client):
    def next_id(self):
        """Sends `settled_below`, though the client still resends some of the ids below it."""
        request_id = super().next_id()
        doubts = [first["sent"]["id"]["sequence"] for first in self.in_doubt]
        return {**request_id, "settled_below": min([*doubts, max(0, request_id["sequence"] - 3)])}

    def number(self):
        uneven = self.random.uniform(-1, 1) * 10 ** self.random.randint(-20, 20)
        return self.random.choice([self.random.randint(-2, 2), self.random.choice(EDGES), uneven])

    def value(self):
        return self.number() if self.random.random() < 0.8 else self.random.choice(ODDITIES)

    def field(self):
        return {"entity": self.random.choice(LEDGERS), "attribute": self.random.choice(COLUMNS)}

    def condition(self, depth=0):
        if depth < 3 and self.random.random() < 0.3:
            parts = [self.condition(depth + 1) for _ in range(self.random.randint(1, 3))]
            return {self.random.choice(["all", "any", "any"]): parts}
        tests = {name: self.number() for name in ORDERINGS}
        tests |= {"equals": self.value(), "not_equals": self.value()}
        tests |= {"present": self.random.random() < 0.8}
        return self.field() | dict([self.random.choice(list(tests.items()))])

    def intent(self, entity):
        a, b, c = self.random.sample(COLUMNS, 3)
        parts = [
            ("set", {a: self.value()}),
            ("add", {b: self.number()}),
            ("copy", {c: self.field()}),
        ]
        parts = [part for part in parts if part[0] != "add" or isinstance(entity, str)]
        write = {
            "entity": entity,
            **dict(self.random.sample(parts, self.random.randint(1, len(parts)))),
        }
        return write | ({"remove": True} if self.random.random() < 0.05 else {})

    def write_any_value(self):
        values = {self.random.choice(COLUMNS): self.value()}
        values["next"] = self.random.choice([*LEDGERS, None, 7])
        ack = self.random.choice(["global", "regional"])
        self.submit("write", {"entity": self.random.choice(LEDGERS), "set": values, "ack": ack})

    def compute(self):
        """Its writes may meet on one attribute, and one of them follows a pointer."""
        pointer = {"from": {"entity": self.random.choice(LEDGERS), "attribute": "next"}}
        entities = [*self.random.choices(LEDGERS, k=2), pointer][: self.random.randint(1, 3)]
        sent = {"writes": [self.intent(entity) for entity in entities]}
        if conditions := [self.condition() for _ in range(self.random.randint(0, 2))]:
            sent["conditions"] = conditions
        self.submit("transact", sent)

    def reuse_an_id(self):
        """If this takes effect, the log will have an entry that is not its id's request."""
        firsts = [
            it for it in self.first_sends[-3:] if self.may_repeat(it) and it["got"]["position"]
        ]
        if firsts:
            first, values = self.random.choice(firsts), {"set": {"c0": self.fresh()}}
            if first["kind"] == "transact":
                values = {"writes": [{"entity": LEDGERS[0], **values}]}
            sent, region = {**first["sent"], **values}, self.resend_region(first["kind"])
            self.call(first["kind"], sent, region, bookmarked=False, bad=True, reuses=first["n"])

    def resend_large_verdict(self):
        """A verdict whose values are too large to remember, and its resend."""
        field = {"entity": f"{PREFIX}bulky", "attribute": "c0"}
        self.submit("write", {"entity": field["entity"], "set": {"c0": self.fresh() * 200}})
        read = {"entity": field["entity"], "position": self.shared.opened_at}
        write = {"entity": field["entity"], "set": {"c1": self.fresh()}}
        grounds = self.random.choice([{"reads": [read]}, {"conditions": [field | {"equals": 1}]}])
        if self.submit("transact", {**grounds, "writes": [write]})["status"] == 409:
            self.resend(self.first_sends[-1])

    def read_some_columns(self):
        region, which = self.snapshot()
        named = {"attributes": self.random.sample(COLUMNS, 2)} if self.random.random() < 0.5 else {}
        self.call("read", {"entities": LEDGERS, **named, **which}, region)

    def long_ago(self):
        return self.random.choice(self.shared.seen)

    def look_far_back(self):
        kind, sent = self.random.choice(
            [
                ("read", {"entities": self.random.sample(SHIPMENTS + LEDGERS, 5)}),
                ("history", {"entity": self.random.choice(SHIPMENTS), "limit": 20}),
                ("search", {"text": " ".join(self.random.sample(WORDS, 2)), "limit": 100}),
            ]
        )
        self.call(kind, {**sent, "at": self.long_ago()}, self.random.choice(self.cluster.regions))

    def commit_from_long_ago(self):
        """Hardly anything writes this attribute, so the oldest read of it may yet be fresh."""
        read = {"entity": self.random.choice(PALLETS), "attributes": ["ticket"]}
        write = {"entity": self.random.choice(PALLETS), "set": {"ticket": self.fresh()}}
        self.submit(
            "transact", {"reads": [{**read, "position": self.long_ago()}], "writes": [write]}
        )

    def join_bookmarks(self):
        if len(bookmark_rows := list(self.shared.bookmarks.values())) > 1:
            parts = self.random.sample(bookmark_rows, 2)
            got = {"bookmark": ",".join(part["got"]["bookmark"] for part in parts)}
            self.bookmark_row = self.http.record.add(
                "join", parts=[it["n"] for it in parts], got=got
            )
            self.read()

    def reach_the_limits(self):
        if not self.shared.closed.wait(self.random.uniform(30, 240)):
            values = {"n" * 128: "v" * MEBIBYTE, "note": self.fresh()}
            self.submit("write", {"entity": LONGEST_KEY, "set": values})
            self.call("read", {"entities": [LONGEST_KEY]}, self.random.choice(self.cluster.regions))

    def pass_the_limits(self):
        key = self.random.choice(SLOTS)
        write, many = {"entity": key, "set": {"a": 1}}, [f"{key}/{n}" for n in range(1001)]
        wrong = [
            ("write", {**write, "entity": f"{LONGEST_KEY}k"}),
            ("write", {**write, "set": {"n" * 129: 1}}),
            ("write", {**write, "set": {f"a{n}": 1 for n in range(1025)}}),
            ("write", {**write, "set": {"a": 2**64}}),
            ("write", {**write, "set": {"a": {"base64": "?"}}}),
            ("write", {**write, "ack": "local"}),
            ("write", {**write, "remove": True}),
            ("write", {**write, "colour": "red"}),
            ("write", {**write, "bookmark": "00"}),
            ("transact", {"writes": [{**write, "entity": it} for it in many]}),
            ("transact", {"writes": [{"entity": {"from": self.field()}, "add": {"a": 1}}]}),
            ("read", {"entities": many}),
            ("read", {"entities": [key], "at": 1, "latest": True}),
            ("search", {"where": {"note": "x"}}),
            ("search", {"text": " ".join(f"w{n}" for n in range(33))}),
            ("search", {"text": WORDS[0], "page": "00ff"}),
            ("history", {"entity": key, "page": "zz"}),
        ]
        self.call(*self.random.choice(wrong), bookmarked=False, bad=True)

    def watch_another_way(self):
        """One entity, resumed by the header; the present; or a snapshot with somebody's bookmark."""
        record, bookmark_row = (
            self.http.record,
            self.random.choice([*self.shared.bookmarks.values(), None]),
        )
        ways = [
            (
                {"entity": self.random.choice(SHIPMENTS), "after": self.long_ago()},
                {"by_header": True},
            )
        ]
        ways += [({"prefix": LEDGER}, {})]
        if bookmark_row:
            sent = {
                "prefix": LEDGER,
                "snapshot": "true",
                "bookmark": bookmark_row["got"]["bookmark"],
            }
            ways += [(sent, {"bookmark_row": bookmark_row["n"]})]
        (sent, notes), until = self.random.choice(ways), record.now() + 1
        node = self.random.choice(self.cluster.nodes())
        self.http.watch(node, sent, lambda _: record.now() > until, **notes)
        self.shared.closed.wait(1)

    def watch_without_listening(self):
        """Asks for the whole log, and then stops reading for a while."""
        naps = iter([20] + [0] * 500)

        def has_had_enough(_):
            nap = next(naps, None)
            return nap is None or self.shared.closed.wait(nap)

        sent = {"after": self.shared.opened_at, "prefix": PREFIX}
        self.http.watch(self.random.choice(self.cluster.nodes(self.home)), sent, has_had_enough)
        self.shared.closed.wait(1)

    def verify_in_passing(self):
        if not self.shared.closed.wait(self.random.uniform(10, 50)):
            _, request = self.verify({})
            while request and not self.shared.closed.is_set():
                _, request = self.verify(request)


COMPUTING = {
    ConformanceClient.write_any_value: 25,
    ConformanceClient.compute: 50,
    ConformanceClient.read_some_columns: 20,
}
REUSING_IDS = {ConformanceClient.reuse_an_id: 5, ConformanceClient.resend_large_verdict: 2}
READING_THE_PAST = {
    ConformanceClient.look_far_back: 30,
    ConformanceClient.commit_from_long_ago: 15,
    ConformanceClient.join_bookmarks: 30,
}
CONFORMANCE_MIXES = [
    (2, {**COMPUTING, **REUSING_IDS, **COMMON_ACTIONS}),
    (1, {**READING_THE_PAST, ConformanceClient.pass_the_limits: 2, **COMMON_ACTIONS}),
    (1, {ConformanceClient.reach_the_limits: 1}),
    (1, {ConformanceClient.watch_another_way: 1}),
    (1, {ConformanceClient.watch_without_listening: 1}),
    (1, {ConformanceClient.verify_in_passing: 1}),
]
