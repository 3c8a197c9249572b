"""Clients of a secured cluster who may do little or nothing, and try everything."""

from clients import CARRIERS, PREFIX, SHIPMENTS, SLOTS, Client

LODGE, WINDOW, LETTERBOX = f"{PREFIX}lodge/", f"{PREFIX}shipment/1", f"{PREFIX}letterbox/"
# The rights of each holder.
HOLDERS = {
    "town": {"read": [PREFIX], "write": [PREFIX]},
    "lodger": {"read": [LODGE, WINDOW], "write": [LODGE, LETTERBOX]},
}
BAD_TOKENS = ["none", "forged", "expired", "revoked", "retired"]


class AuthorizationClient(Client):
    """It takes the name and the sequences of one of the town's clients, which are not its to use."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.line.holder, self.name = "lodger", f"lodger:{self.name}"

    def stamp(self):
        stamp = super().stamp()
        return stamp | ({} if self.in_doubt else {"settled_below": stamp["sequence"]})

    def race(self, kind, sent):
        return None

    def keep_house(self):
        write = {"entity": f"{LODGE}{self.random.randrange(4)}", "set": {"note": self.fresh()}}
        write["set"]["next"] = self.random.choice([f"{LODGE}0", SLOTS[0]])
        pointer = {"from": {"entity": write["entity"], "attribute": "next"}}
        if self.random.random() < 0.5:
            self.submit("write", write)
        else:
            writes = [write, {"entity": pointer, "set": {"seen": self.fresh()}}]
            self.submit("transact", {"writes": writes})

    def look_out(self):
        sent = {"where": {"carrier": self.random.choice(CARRIERS)}, "limit": 15}
        self.turn_pages("search", sent)

    def trespass(self):
        other, own = self.random.choice(SLOTS), {"entity": f"{LODGE}0", "set": {"a": 1}}
        field = {"entity": other, "attribute": "holder"}
        attempts = [
            ("read", {"entities": [WINDOW, other]}),
            ("read", {"entities": [f"{LETTERBOX}0"]}),
            ("history", {"entity": other}),
            ("write", {**own, "entity": WINDOW}),
            ("transact", {"writes": [own, {**own, "entity": other}]}),
            ("transact", {"writes": [own], "reads": [{"entity": other, "position": 1}]}),
            ("transact", {"writes": [own], "conditions": [{"any": [{**field, "present": True}]}]}),
            ("transact", {"writes": [{**own, "copy": {"b": field}}]}),
            ("transact", {"writes": [{**own, "entity": {"from": field}}]}),
            ("transact", {"writes": [{"entity": f"{LETTERBOX}0", "add": {"a": 1}}]}),
            ("verify", {}),
        ]
        self.call(*self.random.choice(attempts), bookmarked=False, denied=403)

    def eavesdrop(self):
        sent = self.random.choice([{"prefix": PREFIX}, {"entity": SLOTS[0]}, {"prefix": LETTERBOX}])
        self.line.watch(self.random.choice(self.cluster.nodes()), sent, lambda _: True, denied=403)

    def break_in(self):
        holder = self.random.choice([it for it in BAD_TOKENS if it in self.cluster.tokens])
        key = self.random.choice(SHIPMENTS)
        attempts = [("read", {"entities": [key]}), ("write", {"entity": key, "set": {"a": 1}})]
        # A node whose date is behind takes an expired token, and what that wrote would have no sender.
        attempt = attempts[0] if holder == "expired" else self.random.choice(attempts)
        self.call(*attempt, bookmarked=False, denied=401, holder=holder)


AUTHORIZATION_MIX = {
    AuthorizationClient.keep_house: 30,
    AuthorizationClient.look_out: 10,
    AuthorizationClient.trespass: 15,
    AuthorizationClient.eavesdrop: 3,
    AuthorizationClient.break_in: 15,
    AuthorizationClient.settle_one: 10,
}
