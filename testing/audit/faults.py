"""Scenarios of overlapping faults. Each begins with a healthy cluster, and stays within the promises."""

import contextlib
import shutil
import subprocess
import threading
import time

from auditor import ANSWER_TIMEOUT, HEALTH_TIMEOUT, Auditor
from authorization_clients import HOLDERS
from demo import REGIONS, ROUND_TRIP_MS
from liveness import started

REFUSED = (429, 503)
# Half of a call's timeout.
PROMPT_SECONDS = 1
FOR_EVER = 10**6
# Promise 19: so many seconds, and so many round trips.
STALL_SECONDS, STALL_TRIPS = 3, 5
# The advice that `status` gives for a region.
ANY_WAIT, SHORT_OF_A_QUORUM = "meridian vouch {}", "stop any node of {} that may have been put back"


class Operator(Auditor):
    """An auditor that injects the faults itself, and so knows what to expect of each."""

    def __init__(self, demo, record, seed):
        super().__init__(demo, record, seed)
        self.demo, self.changed_at, self.requirements = demo, 0, []
        self.bad_disks: dict[str, str] = {}
        """The fault of each node's disk, until the cluster is next healthy."""
        self.restarted: set[str] = set()
        """The nodes that have been down or seen a clock jump, for as long."""
        self.advised_since: dict[str, float] = {}
        record.add("date", seconds=time.time())

    @contextlib.contextmanager
    def change(self):
        """Each fault or repair may cost a new stall, so it ends the current requirements."""
        while self.requirements:
            self.requirements.pop()["until"] = self.record.now()
        yield
        self.changed_at = self.record.now()

    def require_progress(self, regions, trip_ms=ROUND_TRIP_MS):
        """Bounds these regions' stalls from the last change until the next. Returns the bound."""
        bound = STALL_SECONDS + STALL_TRIPS * trip_ms / 1000
        terms = {"regions": regions, "bound": bound, "since": self.changed_at, "until": None}
        self.requirements.append(
            self.note(
                f"progress required within {bound} s: {', '.join(regions)}", "requirement", **terms
            )
        )
        return bound

    def expect_progress(self, *regions):
        """For when promise 19 applies in full: no replica that they need is catching up."""
        self.require_progress(regions)
        self.expect_answers(*regions)

    def hold(self, *regions, trip_ms=ROUND_TRIP_MS):
        """Changes nothing for long enough that a stall of theirs would be seen to pass the bound."""
        time.sleep(self.require_progress(regions, trip_ms) + 1.5)

    def fault(self, kind, target, ms=None):
        words = [kind, target] + (["--ms", str(ms)] if ms else [])
        with self.change():
            nodes = self.demo.ask("fault", *words)["faults"][0]["nodes"]
        self.note(" ".join(words), "fault", fault=kind, nodes=nodes)
        if kind in ("wipe", "old_disk"):
            self.bad_disks |= dict.fromkeys(nodes, kind)
        if kind in ("wipe", "old_disk", "kill"):
            self.restarted.update(nodes)
        return nodes

    def heal(self):
        self.note("heal", "heal")
        with self.change():
            self.demo.heal()

    def note_shim_fault(self, fault, how, nodes, **fields):
        if fault in ("wrong date", "leap"):
            self.restarted.update(nodes)
        with self.change():
            text = f"{fault} {how}on {', '.join(nodes)}"
            return self.note(text, "fault", fault=fault, nodes=nodes, **fields)

    def slow_disks(self, seconds, node):
        self.demo.shim.slow_syncs(node, seconds)
        self.note_shim_fault("slow disk", f"by {seconds:.3f} s ", [node])

    def hang_disks(self, *nodes):
        for node in nodes:
            self.demo.shim.slow_syncs(node, FOR_EVER)
        spared = {
            kind: {region: len({*self.demo.hosts(role, region)} - {*nodes}) for region in REGIONS}
            for kind, role in (("write", "stripe"), ("transact", "hub"))
        }
        self.note_shim_fault("hung disk", "", nodes, spared=spared)

    def shift_date(self, seconds, node):
        row = self.note_shim_fault("wrong date", f"by {seconds} s ", [node], is_ahead=seconds > 0)
        self.demo.shim.shift_date(node, seconds)
        row["moved_by"] = self.record.now()

    def leap(self, seconds, *nodes):
        self.note_shim_fault("leap", f"of {seconds} s ", nodes)
        for node in nodes:
            self.demo.shim.leap(node, seconds)

    @contextlib.contextmanager
    def racing_clock(self, node):
        """Ten times too fast."""

        def race():
            while not is_over.wait(0.01):
                self.demo.shim.leap(node, 0.09)

        self.note_shim_fault("racing clock", "", [node])
        is_over = threading.Event()
        started(race)
        yield
        is_over.set()

    def mint(self, holder, rights=None, valid="1d", quota=()):
        words = [
            word
            for right, prefixes in HOLDERS[rights or holder].items()
            for prefix in prefixes
            for word in (f"--{right}", prefix.replace("audit", self.record.word))
        ]
        words += ["--valid", valid, *quota]
        self.demo.tokens[holder] = self.demo.ask("token", holder, *words)["token"]

    def mint_all(self):
        for holder in HOLDERS:
            self.mint(holder)

    def mint_bad_tokens(self):
        tokens = self.demo.tokens
        claims, signature = (
            tokens["admin"].rsplit(".", 1)[0],
            tokens["restricted"].rsplit(".", 1)[1],
        )
        tokens["none"], tokens["forged"] = None, f"{claims}.{signature}"
        self.mint("expired", rights="workload", valid="1s")
        time.sleep(1)

    def change_secrets(self, *words):
        self.note(f"secrets {' '.join(words)}", "fault", fault="new secrets", nodes=[])
        self.demo.ask("secrets", *words)

    def revive(self, *nodes):
        self.note(f"start {', '.join(nodes)}")
        self.restarted.update(nodes)
        with self.change():
            for node in nodes:
                self.demo.revive(node)

    def wait(self, least, most):
        time.sleep(self.random.uniform(least, most))

    def regions(self):
        return self.random.sample(REGIONS, 3)

    def expect_cut_off(self, region, serves_reads=True):
        def copes():
            probe = self.probe(region)
            rows = (job() for job in (probe.reassign, probe.write_globally))
            refuses = all(
                row["status"] in REFUSED and row["end"] - row["start"] < PROMPT_SECONDS
                for row in rows
            )
            reads = (
                not serves_reads
                or probe.call("read", {"entities": ["audit/hot/0"]})["status"] == 200
            )
            return refuses and reads and probe.write_regionally()["status"] == 200

        self.expect(f"{region} copes alone", 5, copes)

    def expect_registered(self, node):
        """A restarted member is its group's one fault until then. It has promise 19's bound."""
        bound, since = STALL_SECONDS + STALL_TRIPS * ROUND_TRIP_MS / 1000, self.changed_at
        self.expect(f"{node} is registered", 22, lambda: self.demo.is_registered(node))
        self.require(
            f"{node} counted again within {bound} s", 19, self.record.now() < since + bound
        )

    def expect_to_wait(self, region):
        """For a region that has restarted whole, while another is out of reach."""
        advice = f"meridian vouch {region}"
        self.expect(f"status says `{advice}`", 19, lambda: advice in str(self.cluster.status()))
        is_acked = self.probe(region).write_regionally()["status"] == 200
        self.require(f"{region} gives no ack until it is compared", 1, not is_acked)

    def vouch(self, region):
        self.note(f"vouch {region}")
        down = filter(self.demo.refuses_connections, self.demo.machines(region))
        self.demo.ask("vouch", region, *(f"--stopped={it}" for it in down if it in self.restarted))

    def vouch_if_asked(self, regions: set[str], advice: str) -> dict:
        """Follows the runbook once `status` has asked for a while. Returns that status."""
        status, now = self.cluster.status(), self.record.now()
        asking = (it for it in regions if advice.format(it) in str(status))
        self.advised_since = {it: self.advised_since.get(it, now) for it in asking}
        for region in [it for it, at in self.advised_since.items() if now > at + STALL_SECONDS]:
            old = [it for it in self.demo.machines(region) if self.bad_disks.get(it) == "old_disk"]
            for node in old:
                self.fault("kill", node)
            self.vouch(region)
            if old:
                self.heal()
            del self.advised_since[region]
        return status

    def recover(self):
        """With every node up, promise 19 lets a group wait only beside a bad disk and a second restart."""
        self.heal()
        homes = {self.demo.homes[node] for node in self.bad_disks}
        if regions := {it for it in homes if len(self.restarted & {*self.demo.machines(it)}) > 1}:
            is_healthy = lambda: self.vouch_if_asked(regions, SHORT_OF_A_QUORUM).get("healthy")
            self.expect("healthy beside a bad disk", 22, is_healthy, HEALTH_TIMEOUT)
        self.bad_disks.clear()
        self.restarted.clear()
        self.expect_health()
        self.demo.follow()
        self.record.add("objects", digests=self.demo.objects())

    def destroy(self, region):
        self.fault("wipe", region)
        return self.record.now()

    def rebuild(self, region, destroyed_at, survivor, interrupted=False, has_restarted=False):
        """First notes how far the log had come: what the region acked beyond that may be lost."""
        probe, reads = self.probe(survivor), []
        latest = {"entities": ["audit/hot/0"], "latest": True}

        def reads_latest():
            if has_restarted:
                self.vouch_if_asked({survivor}, ANY_WAIT)
            reads.append(probe.call("read", latest))
            return reads[-1]["status"] == 200

        self.expect(f"{survivor} answers", 19, reads_latest)
        head = reads[-1]["got"].get("position", 0)
        self.note(f"rebuild {region}", "destruction", region=region, at=destroyed_at, head=head)
        if interrupted:
            first = subprocess.Popen(
                self.demo.command("rebuild", region), stdout=subprocess.DEVNULL
            )
            self.wait(0.1, 1)
            first.kill()
            first.wait()
        start = self.record.now()
        self.demo.ask("rebuild", region)
        took = self.record.now() - start
        self.require(f"{region} opened soon, in {took:.1f} s", 22, took < ANSWER_TIMEOUT)


def crashes_during_a_cut(op):
    a, b, c = op.regions()
    op.fault("cut", a)
    op.require_progress([b, c])
    op.expect_cut_off(a)
    outside = op.fault("kill", op.random.choice([f"{b}/log", f"{c}/stripe", f"{b}/merger"]))
    inside = op.fault("kill", f"{a}/log")
    op.expect_progress(b, c)
    op.revive(*outside, *inside)
    op.expect_cut_off(a)
    op.expect_progress(b, c)


def cuts_during_a_merge(op):
    a, b, c = op.regions()
    op.fault("cut", a)
    op.wait(4, 8)
    for region in (b, a, c):
        op.heal()
        op.wait(0, 1)
        op.fault("cut", region)
        op.expect_answers(*(other for other in REGIONS if other != region))
        op.wait(0, 2)


def links_break_in_turn(op):
    a, b, c = op.regions()
    op.fault("cut_link", f"{a}-{b}")
    op.expect_progress(a, b, c)
    op.fault("pause", "merger")
    op.wait(1, 3)
    op.fault("cut_link", f"{b}-{c}")
    op.expect_answers(a, c)
    op.fault("cut_link", f"{a}-{c}")
    op.wait(1, 3)


def everything_dies_twice(op):
    op.fault("cut", op.regions()[0])
    op.wait(1, 3)
    op.fault("kill", "all")
    op.heal()
    op.wait(0.2, 3)
    op.fault("kill", "all")
    op.note("kill the demo, and resume it")
    op.demo.kill()
    op.demo.start()


def a_cut_off_region_loses_power_and_a_disk(op):
    a, b, c = op.regions()
    op.fault("cut", a)
    op.wait(2, 4)
    op.fault("kill", a)
    op.fault("wipe", op.node(a))
    op.revive(*op.demo.machines(a))
    op.expect_to_wait(a)
    op.vouch(a)
    op.expect_cut_off(a, serves_reads=False)
    op.expect_progress(b, c)


def a_region_loses_power_while_another_is_away(op):
    a, b, c = op.regions()
    op.fault("cut", c)
    op.revive(*op.fault("kill", a))
    op.expect_to_wait(a)
    with op.change():
        op.vouch(a)
    op.expect_progress(a, b)


def a_machine_restarts_while_its_neighbour_is_down(op: Operator) -> None:
    """The survivors have suspended the dead one, so each can restart in turn."""
    region = op.regions()[0]
    down, *survivors = op.random.sample(
        op.demo.hosts(op.random.choice(["hub", "stripe"]), region), 3
    )
    op.fault("kill", down)
    op.hold(*REGIONS)
    for node in survivors:
        op.revive(*op.fault("kill", node))
        op.expect_progress(*REGIONS)
        op.expect(f"{node} is ready", 22, lambda: op.demo.is_ready(node), HEALTH_TIMEOUT)


def a_machine_restarts_while_its_neighbour_is_frozen(op: Operator) -> None:
    """The restarted disk may be an old copy, so its groups wait until they are told that it is not."""
    a, b, c = op.regions()
    down, restarted = op.random.sample(op.demo.hosts(op.random.choice(["hub", "stripe"]), a), 2)
    op.fault("pause", down)
    op.wait(1, 2)
    op.revive(*op.fault("kill", restarted))
    advice = f"meridian vouch {a}"
    op.expect(f"status says `{advice}`", 19, lambda: advice in str(op.cluster.status()))
    op.expect_answers(b, c)
    op.vouch(a)
    op.expect_answers(a)


def bad_disks_in_turn(op):
    region = op.regions()[0]
    for kind in op.random.sample(["wipe", "old_disk", "old_disk"], 3):
        op.fault(kind, op.random.choice([f"{region}/log", f"{region}/stripe", "merger"]))
        op.wait(1, 5)
        op.recover()


def a_bad_disk_and_a_blackout(op):
    op.fault(op.random.choice(["wipe", "old_disk"]), op.random.choice(["merger", "log", "stripe"]))
    op.wait(2, 5)
    op.fault("kill", op.random.choice(["all", *REGIONS]))


def crashes_during_a_refill(op):
    region = op.regions()[0]
    node = op.node(region)
    op.fault("wipe", node)
    for victim in (node, op.node(region), node, op.node()):
        op.heal()
        op.wait(0.1, 2)
        op.fault("kill", victim)


def leaders_sleep_and_wake(op):
    a, b, c = op.regions()
    for kind, target in (("pause", "merger"), ("cut", f"{a}/log"), ("pause", b)):
        op.fault("lag", f"{c}/{op.random.choice(['kv', 'index', 'archive', 'stream'])}")
        op.fault(kind, target)
        op.expect_answers(a, c)
        op.wait(0, 3)
        op.heal()


def a_region_is_destroyed(op):
    """Its last records have reached one neighbour, or none."""
    a, b, c = op.regions()
    op.fault("cut_link", f"{a}-{b}")
    op.wait(0, 1)
    if op.random.random() < 0.5:
        op.fault("cut_link", f"{a}-{c}")
        op.wait(0, 2)
    destroyed_at = op.destroy(a)
    op.expect_progress(b, c)
    op.heal()
    op.rebuild(a, destroyed_at, b, interrupted=True)
    op.wait(0, 2)
    op.fault("kill", op.random.choice([a, b, "all", "merger"]))


def a_rebuild_is_missed(op):
    """One neighbour sleeps through the end of the epoch, and later a machine of the old region turns up."""
    a, b, c = op.regions()
    old, saved_disk = op.node(a), op.demo.folder / "saved_disk"
    op.fault("cut_link", f"{a}-{b}")
    op.wait(0, 0.5)
    op.fault("kill", a)
    shutil.copytree(op.demo.folder / old, saved_disk)
    destroyed_at = op.destroy(a)
    op.heal()
    op.expect_answers(b, c)
    kind = op.random.choice(["pause", "kill", "old_disk"])
    op.fault(kind, op.node(c))
    op.rebuild(a, destroyed_at, b)
    op.expect_answers(a, b, c)
    if kind == "old_disk":
        op.expect_health()
    op.recover()
    op.fault("wipe", old)
    op.note(f"{old} gets its disk from before {a} was destroyed")
    saved_disk.rename(op.demo.folder / old)


OVERLAPPING_FAULTS = [
    crashes_during_a_cut,
    cuts_during_a_merge,
    links_break_in_turn,
    everything_dies_twice,
    a_cut_off_region_loses_power_and_a_disk,
    a_region_loses_power_while_another_is_away,
    a_machine_restarts_while_its_neighbour_is_down,
    a_machine_restarts_while_its_neighbour_is_frozen,
    bad_disks_in_turn,
    a_bad_disk_and_a_blackout,
    crashes_during_a_refill,
    leaders_sleep_and_wake,
    a_region_is_destroyed,
    a_rebuild_is_missed,
]
