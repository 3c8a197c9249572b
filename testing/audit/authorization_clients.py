"""Clients of a secured cluster whose tokens allow little or nothing, and who try everything."""

from clients import CARRIERS, PREFIX, SHIPMENTS, SLOTS, Client

OWN, READ_ONLY, WRITE_ONLY = f"{PREFIX}own/", f"{PREFIX}shipment/1", f"{PREFIX}write-only/"
# The rights of each holder.
HOLDERS = {
    "workload": {"read": [PREFIX], "write": [PREFIX]},
    "restricted": {"read": [OWN, READ_ONLY], "write": [OWN, WRITE_ONLY]},
}
BAD_TOKENS = ["none", "forged", "expired", "revoked", "retired"]


class AuthorizationClient(Client):
    """It uses another token's client name and sequences, which must not collide with that token's."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.http.holder, self.name = "restricted", f"restricted:{self.name}"

    def next_id(self):
        request_id = super().next_id()
        return request_id | ({} if self.in_doubt else {"settled_below": request_id["sequence"]})

    def race(self, kind, sent):
        return None

    def write_own_keys(self):
        write = {"entity": f"{OWN}{self.random.randrange(4)}", "set": {"note": self.fresh()}}
        write["set"]["next"] = self.random.choice([f"{OWN}0", SLOTS[0]])
        pointer = {"from": {"entity": write["entity"], "attribute": "next"}}
        if self.random.random() < 0.5:
            self.submit("write", write)
        else:
            writes = [write, {"entity": pointer, "set": {"seen": self.fresh()}}]
            self.submit("transact", {"writes": writes})

    def search_visible_keys(self):
        sent = {"where": {"carrier": self.random.choice(CARRIERS)}, "limit": 15}
        self.page_through("search", sent)

    def exceed_rights(self):
        other, own = self.random.choice(SLOTS), {"entity": f"{OWN}0", "set": {"a": 1}}
        field = {"entity": other, "attribute": "holder"}
        attempts = [
            ("read", {"entities": [READ_ONLY, other]}),
            ("read", {"entities": [f"{WRITE_ONLY}0"]}),
            ("history", {"entity": other}),
            ("write", {**own, "entity": READ_ONLY}),
            ("transact", {"writes": [own, {**own, "entity": other}]}),
            ("transact", {"writes": [own], "reads": [{"entity": other, "position": 1}]}),
            ("transact", {"writes": [own], "conditions": [{"any": [{**field, "present": True}]}]}),
            ("transact", {"writes": [{**own, "copy": {"b": field}}]}),
            ("transact", {"writes": [{**own, "entity": {"from": field}}]}),
            ("transact", {"writes": [{"entity": f"{WRITE_ONLY}0", "add": {"a": 1}}]}),
            ("verify", {}),
        ]
        self.call(*self.random.choice(attempts), bookmarked=False, denied=403)

    def watch_forbidden_keys(self):
        sent = self.random.choice(
            [{"prefix": PREFIX}, {"entity": SLOTS[0]}, {"prefix": WRITE_ONLY}]
        )
        self.http.watch(self.random.choice(self.cluster.nodes()), sent, lambda _: True, denied=403)

    def use_bad_token(self):
        holder = self.random.choice([it for it in BAD_TOKENS if it in self.cluster.tokens])
        key = self.random.choice(SHIPMENTS)
        attempts = [("read", {"entities": [key]}), ("write", {"entity": key, "set": {"a": 1}})]
        # A node whose date is behind takes an expired token, and what that wrote would have no sender.
        attempt = attempts[0] if holder == "expired" else self.random.choice(attempts)
        self.call(*attempt, bookmarked=False, denied=401, holder=holder)


AUTHORIZATION_MIX = {
    AuthorizationClient.write_own_keys: 30,
    AuthorizationClient.search_visible_keys: 10,
    AuthorizationClient.exceed_rights: 15,
    AuthorizationClient.watch_forbidden_keys: 3,
    AuthorizationClient.use_bad_token: 15,
    AuthorizationClient.settle_one: 10,
}
