"""Scenarios of single machines and the links between them, each timed against promise 19."""

import itertools

from demo import REGIONS
from grey_faults import others
from targeted_faults import merger_leader

BREAKS = ["cut_link", "cut_link", "mute", "bar_out", "slow_link"]
ROUNDS = 3
LONGEST_TRIP_MS = 2000


class FaultSet:
    """Injects faults, and works out which regions must still make progress. Whatever is slow counts as broken."""

    def __init__(self, op):
        self.op, self.demo, self.broken = op, op.demo, set()

    def break_link(self, node, other, kind=None):
        """The other end is a node or a region."""
        kind = kind or self.op.random.choice(BREAKS)
        ms = self.op.random.choice([30, 300, 1500]) if kind == "slow_link" else None
        self.op.fault(kind, f"{node}:{other}", ms)
        ends = self.demo.machines(other) or [other]
        self.broken |= {frozenset([node, end]) for end in ends}

    def degrade(self, node, kind, ms=None):
        self.op.fault(kind, node, ms)
        self.broken |= {frozenset([node, it]) for it in self.demo.machines() if it != node}

    def are_joined(self, nodes):
        return self.broken.isdisjoint(map(frozenset, itertools.combinations(nodes, 2)))

    def quorums(self, region):
        """Machines that all reach each other, and hold a quorum of the hubs and of every stripe."""
        hubs, stripes = (self.demo.hosts(role, region) for role in ("hub", "stripe"))
        pairs = itertools.product(*(itertools.combinations(it, 2) for it in (hubs, stripes)))
        return [nodes for a, b in pairs if self.are_joined(nodes := {*a, *b})]

    def reaches_every_shard(self, node):
        near = [it for it in self.demo.machines() if self.are_joined({node, it})]
        held = lambda nodes: {role for it in nodes for role in self.demo.roles[it]}
        return node in self.demo.gateways and held(near) == held(self.demo.machines())

    def must_progress(self, region):
        """One link between two regions' quorums is enough."""
        remote = {node for it in others(region) for quorum in self.quorums(it) for node in quorum}
        return any(
            any(map(self.reaches_every_shard, quorum))
            and any(self.are_joined({near, far}) for near in quorum for far in remote)
            for quorum in self.quorums(region)
        )

    def hold_and_heal(self):
        """Healing must not stall anybody either, though an affected region may have to catch up."""
        required = [region for region in REGIONS if self.must_progress(region)]
        self.op.hold(*required)
        self.op.heal()
        self.op.hold(*required)
        self.op.expect_health()


def leaders_in(op, region):
    status = op.demo.status()
    (own,) = (it for it in status["regions"] if it["name"] == region)
    leaders = [status["merger_leader"], own["sequencer_leader"], *own["stripe_leaders"][:1]]
    return [it for it in leaders if it in op.demo.machines(region)] or [op.node(region)]


def a_busy_region(op):
    return op.random.choice([op.demo.homes[merger_leader(op)], op.random.choice(REGIONS)])


def neighbours(op, node, count):
    near = [it for it in op.demo.machines(op.demo.homes[node]) if it != node]
    return op.random.sample(near, min(count, len(near)))


def leaders_lose_some_neighbours(op):
    for _ in range(ROUNDS):
        faults, leader = FaultSet(op), op.random.choice(leaders_in(op, a_busy_region(op)))
        for other in neighbours(op, leader, op.random.randint(1, 3)):
            faults.break_link(leader, other)
        faults.hold_and_heal()


def links_break_at_random(op):
    """Two inside one region, and three between machines anywhere."""
    for _ in range(ROUNDS):
        faults, near = FaultSet(op), op.demo.machines(a_busy_region(op))
        for nodes in [near] * 2 + [op.demo.machines()] * 3:
            faults.break_link(*op.random.sample(nodes, 2))
        faults.hold_and_heal()


def leaders_lose_their_remote_links(op):
    """A stripe's batches then wait for another region, while its neighbours' and the verdicts go on."""
    for _ in range(ROUNDS):
        faults, region = FaultSet(op), a_busy_region(op)
        leader, kind = op.random.choice(leaders_in(op, region)), op.random.choice(BREAKS)
        for other in op.random.sample(others(region), op.random.choice([1, 2, 2])):
            faults.break_link(leader, other, kind)
        faults.hold_and_heal()


def stripes_are_held_back(op):
    """First one leader cannot reach the other regions. Then all are slow, and leaders change with batches held back."""
    faults, region = FaultSet(op), a_busy_region(op)
    for other in others(region):
        faults.break_link(leaders_in(op, region)[-1], other, "mute")
    faults.hold_and_heal()
    for node, other in itertools.product(op.demo.hosts("stripe", region), others(region)):
        op.fault("slow_link", f"{node}:{other}", 300)
    for target in ("stripe", "log"):
        op.wait(1, 2)
        op.revive(*op.fault("kill", f"{region}/{target}"))
        op.hold(*others(region))


def leaders_degrade(op):
    """Half of the time another link fails in the same region."""
    kinds = [("slow_disk", 80), ("slow_disk", 700), ("slow_disk", 20_000), ("slow_link", 350)]
    for kind, ms in op.random.sample([*kinds, ("pause", None), ("kill", None)], ROUNDS):
        faults, leader = FaultSet(op), op.random.choice(leaders_in(op, a_busy_region(op)))
        if op.random.random() < 0.5:
            faults.break_link(*op.random.sample([leader, *neighbours(op, leader, 2)], 2))
        faults.degrade(leader, kind, ms)
        faults.hold_and_heal()


def regions_drift_apart(op, trip=None):
    (a, b, c), trip = op.regions(), trip or op.random.choice([400, 700])
    for link in (f"{a}-{b}", f"{a}-{c}", f"{b}-{c}"):
        op.fault("round_trip", link, trip)
    op.hold(a, b, c, trip_ms=trip)
    lost = op.demo.homes[merger_leader(op)]
    op.fault(op.random.choice(["cut", "kill"]), lost)
    op.hold(*others(lost), trip_ms=trip)


def regions_are_as_far_apart_as_they_may_be(op):
    regions_drift_apart(op, LONGEST_TRIP_MS)


def a_region_is_destroyed_with_batches_held_back(op):
    """Its stripes' machines reach the other regions late or never, and its acks must be true to that."""
    a, b, c = op.regions()
    faults = FaultSet(op)
    for node, other in itertools.product(op.demo.hosts("stripe", a), (b, c)):
        faults.break_link(node, other, op.random.choice(["mute", "mute", "slow_link"]))
    op.hold(b, c)
    destroyed_at = op.destroy(a)
    op.expect_progress(b, c)
    op.heal()
    op.rebuild(a, destroyed_at, b)


def a_region_is_restored_from_copies(op):
    """Only one neighbour has what it has forgotten, and that one is away when it returns."""
    a, b, c = op.regions()
    op.fault("old_disk", a)
    op.fault("cut", c)
    op.expect_answers(a, b)
    op.wait(1, 2)
    op.fault("kill", a)
    destroyed_at = op.record.now()
    op.heal()
    op.fault("pause", b)
    op.wait(3, 4)
    op.heal()
    op.expect_answers(b, c)
    op.destroy(a)
    op.heal()
    op.rebuild(a, destroyed_at, b)


LINK_FAULTS = [
    leaders_lose_some_neighbours,
    links_break_at_random,
    leaders_lose_their_remote_links,
    stripes_are_held_back,
    leaders_degrade,
    regions_drift_apart,
    regions_are_as_far_apart_as_they_may_be,
    a_region_is_destroyed_with_batches_held_back,
    a_region_is_restored_from_copies,
]
# A regional ack lets its stripe's batches into a block at once, so with many of them none is ever held back.
REGIONAL_SHARES = {
    stripes_are_held_back: 0,
    leaders_lose_their_remote_links: 0.02,
    a_region_is_destroyed_with_batches_held_back: 0.05,
}
