"""Scenarios in which nothing has quite failed: one-way links, slow disks, wrong clocks, contention."""

import itertools
import time
from collections import Counter
from collections.abc import Iterator
from functools import partial

from auditor import ANSWER_TIMEOUT
from authorization_clients import WRITE_ONLY
from clients import FINAL, PREFIX, Client
from contention_clients import HOTTEST, ContentionClient
from demo import REGIONS, ROUND_TRIP_MS
from faults import Operator
from liveness import started
from targeted_faults import OUTAGES, merger_leader

ONE_WAY_CUTS = ["mute", "deafen"]
BLOCKED_DIALS = ["bar_out", "bar_in"]
MINUTE, HOUR, DAY, YEAR = 60, 3600, 86_400, 365 * 86_400
CROWD = 20
STOP_SECONDS = 2
# What docs/operations/security.md says that a MiB holds: clients, and names without stamps.
QUOTA_CLIENTS, QUOTA_NAMES = 2**20 // 384, 2**20 * 3 // 4 // 176


def leaders(op):
    """Those of the merger, a sequencer and a stripe, each looked up when it is needed."""
    yield merger_leader(op)
    yield op.random.choice(op.demo.status()["regions"])["sequencer_leader"] or op.node()
    yield op.random.choice(op.demo.status()["regions"])["stripe_leaders"][0] or op.node()


def others(region):
    return [other for other in REGIONS if other != region]


def leaders_are_half_cut(op):
    for kind in ONE_WAY_CUTS + BLOCKED_DIALS:
        for leader in leaders(op):
            op.fault(kind, leader)
            op.wait(0.5, 2)
            op.require_progress(others(op.demo.homes[leader]))
            op.expect_answers(*REGIONS)
            op.heal()
            op.wait(0, 1)


def regions_are_half_cut(op):
    for kind in op.random.sample(ONE_WAY_CUTS, 2) + op.random.sample(BLOCKED_DIALS, 2):
        region = op.demo.homes[merger_leader(op)]
        op.fault(kind, region)
        op.wait(1, 3)
        op.expect_answers(*others(region))
        op.expect_regional_acks(region)
        op.heal()
    a, b, c = op.regions()
    op.fault("mute", f"{a}-{b}")
    op.wait(1, 3)
    op.expect_answers(a, b, c)
    op.fault("mute", f"{b}-{c}")
    op.wait(1, 3)
    op.expect_answers(a, c)
    op.fault("mute", f"{c}-{a}")
    op.wait(1, 3)


def a_refill_is_half_cut(op):
    a, b, _ = op.regions()
    (node,) = op.fault(op.random.choice(["wipe", "old_disk"]), f"{a}/log")
    op.wait(1, 2)
    killed = []
    for kind in op.random.sample(ONE_WAY_CUTS, 2):
        op.heal()
        op.wait(0, 0.3)
        op.fault(kind, node)
        op.slow_disks(op.random.uniform(0, 0.3), node)
        for restarted in killed:
            op.expect_registered(restarted)
        outage = op.random.choice(OUTAGES)
        victims = op.fault(outage, f"{b}/log")
        killed = victims if outage == "kill" else []
        op.wait(1, 3)
        op.expect_answers(*REGIONS)


def a_leaders_disk_hangs(op):
    """Its node still talks, so nobody can tell from silence that it has to be replaced."""
    for leader in leaders(op):
        op.hang_disks(leader)
        # The second time, whatever queues for that disk has had time to fill.
        for least, most in ((1, 2), (6, 9)):
            op.wait(least, most)
            op.expect_progress(*REGIONS)
        if op.random.random() < 0.5:
            op.fault("kill", leader)
        op.recover()


def too_many_disks_hang(op):
    """An ack that came meanwhile would be one that had not been synced where it should be."""
    a, b, c = op.regions()
    op.hang_disks(*op.random.sample(op.demo.hosts(op.random.choice(["hub", "stripe"]), a), 2))
    op.wait(2, 3)
    op.expect_progress(b, c)
    op.recover()
    op.hang_disks(*op.demo.machines(b, c))
    op.wait(2, 3)
    op.expect_regional_acks(a)
    op.fault("kill", op.random.choice(["all", b]))


def a_region_is_rebuilt_on_slow_disks(op):
    def slow_all():
        for node in op.demo.machines():
            op.slow_disks(op.random.uniform(0.01, 0.2), node)

    a, b, c = op.regions()
    slow_all()
    op.wait(2, 3)
    op.expect_answers(a, b, c)
    destroyed_at = op.destroy(a)
    op.expect_answers(b, c)
    op.heal()
    slow_all()
    op.rebuild(a, destroyed_at, b)
    op.expect_answers(a, b, c)


def dates_jump(op):
    """The far ones are outside the life of any certificate or token."""
    a, b, c = op.regions()
    for node in op.demo.machines():
        op.shift_date(op.random.choice([-1, 1]) * op.random.choice([1, MINUTE, 12 * HOUR]), node)
    op.revive(*op.fault("kill", "merger"))
    op.expect_answers(a, b, c)
    op.expect_health()
    # Found first, since a node does not answer `status` once its date is past the token's life.
    (leader,) = (it["sequencer_leader"] for it in op.demo.status()["regions"] if it["name"] == a)
    for node in op.demo.machines(a):
        op.shift_date(op.random.choice([-50 * YEAR, -2 * DAY, 40 * DAY, 30 * YEAR]), node)
    op.wait(1, 2)
    op.revive(*op.fault("kill", leader or op.demo.hosts("hub", a)[0]))
    op.wait(1, 3)
    op.expect_answers(b, c)


def clocks_leap_and_race(op):
    """A leap ends every timer at once, and one of an hour outlasts all that is kept for resends."""
    for seconds in (2, HOUR, DAY):
        for leader in leaders(op):
            op.leap(seconds, leader)
            op.wait(0.2, 0.8)
    op.leap(HOUR, *op.demo.machines())
    op.expect_answers(*REGIONS)
    for leader in leaders(op):
        with op.racing_clock(leader):
            op.wait(1, 2)
            op.expect_answers(*REGIONS)


def a_region_is_restarted_gracefully(op):
    """The demo would call a node that stops a crash, so each is first taken out of its hands."""
    for node in op.demo.machines(op.demo.homes[merger_leader(op)]):
        op.revive(*op.fault("kill", node))
        op.expect_health()
        op.note(f"terminate {node}", "fault", fault="terminate", nodes=[node])
        op.require(f"{node} stopped in time", "stopping", op.demo.terminate(node, STOP_SECONDS))
        op.expect_answers(*REGIONS)
        op.recover()


def a_slow_machine_is_passed_over(op: Operator) -> None:
    """Its gateway sends callers away, but still serves, and its replicas count when another dies."""
    region = op.regions()[0]
    slow, other = op.random.sample(op.demo.nodes(region), 2)
    is_serving = partial(op.demo.passes, slow, "/servingz")
    op.fault("slow_link", slow, ms=100)
    op.expect(f"{slow} fails /servingz", "slow", lambda: not is_serving())
    op.require(f"{slow} still passes /readyz", "slow", op.demo.is_ready(slow))
    op.hold(*REGIONS, trip_ms=ROUND_TRIP_MS + 200)
    op.fault("kill", other)
    op.hold(*REGIONS, trip_ms=ROUND_TRIP_MS + 200)
    op.recover()
    op.expect(f"{slow} passes /servingz again", "slow", is_serving)


def a_crowd_contends_for_one_field(op):
    """Five times as many callers want one attribute. It must go on changing hands, in every region."""

    def commits_in(seconds):
        first = len(op.record.rows)
        time.sleep(seconds)
        rows = [row for row in op.record.rows[first:] if row["kind"] == "transact"]
        on_hot_field = [row for row in rows if row["sent"]["writes"][0]["entity"] == HOTTEST]
        return Counter(row["region"] for row in on_hot_field if row["status"] == 200)

    def contend(client):
        while op.record.now() < until:
            client.contend_for_hottest()
            client.settle_one()

    calm, until = commits_in(8), op.record.now() + 10
    op.note("a crowd comes", "fault", fault="crowd", nodes=[])
    crowd = [started(contend, op.probe(region, ContentionClient)) for region in REGIONS * CROWD]
    time.sleep(2)
    crowded = commits_in(8)
    for thread in crowd:
        thread.join()
    what = f"the hot field's {calm.total()} commits became {dict(crowded)}"
    is_fair = all(10 * crowded[region] >= crowded.total() for region in REGIONS)
    op.require(what, 21, is_fair and 2 * crowded.total() >= calm.total() > 0)


def numbers_of_names(op: Operator, holder: str) -> Iterator[int]:
    """Notes in the record when a holder has taken as many as its quota is sure to keep."""

    def noted(number: int) -> int:
        if number == int(0.9 * QUOTA_CLIENTS):
            op.record.add("full quota", holder=holder)
        return number

    return map(noted, itertools.count())


def is_overload(row: dict) -> bool:
    """A refusal for want of room for a name has the same status, but a hint of a second or more."""
    return row["status"] == 429 and row["got"]["error"]["retry_after_ms"] < 1000


def a_token_is_forgotten_and_resends(op: Operator) -> None:
    """It stamps a new name for each request. None is refused, and after crashes none runs again."""
    region, write = op.regions()[0], {"entity": f"{PREFIX}roamed", "set": {"a": 1}}
    op.mint("roamer", rights="workload", quota=["--ids-mib", "1"])
    roamers, numbers = [op.probe(region) for _ in range(64)], numbers_of_names(op, "roamer")
    requests = [("write", {**write, "ack": "regional"}), ("transact", {"writes": [write]})]
    firsts: list[dict] = []

    def roam(probe: Client) -> None:
        probe.http.holder = "roamer"
        while region not in probe.http.stamps:
            probe.call("read", {"entities": [write["entity"]]}, None, False)
        while (number := next(numbers)) < 2 * len(requests) * QUOTA_CLIENTS:
            kind, sent = requests[number % len(requests)]
            name = {"client": f"roamer:audit-roamer-{number}", "stamp": probe.http.stamps[region]}
            send = partial(probe.call, kind, {**sent, "id": name | {"sequence": 1}}, None, False)
            until = op.record.now() + ANSWER_TIMEOUT
            while is_overload(row := send()) and op.record.now() < until:
                pass
            (probe.in_doubt if row["status"] in (None, 504) else firsts).append(row)
            if row["status"] == 429:
                return

    def is_forgotten(first: dict) -> bool:
        return roamers[0].call(first["kind"], first["sent"], None, False)["status"] == 410

    for thread in [started(roam, probe) for probe in roamers]:
        thread.join()
    op.require("no name was refused for room", 8, not any(it["status"] == 429 for it in firsts))
    acked = [it for it in firsts if it["status"] == 200]
    for probe in roamers:
        probe.in_doubt += op.random.sample(acked, 20)
    resending = [started(op.settle, probe) for probe in roamers]
    for target in (f"{region}/stripe", "merger", "all"):
        op.fault("kill", target)
        op.wait(0.2, 1)
        op.heal()
        op.wait(0.5, 2)
    for thread in resending:
        thread.join()
    for kind, _ in requests:
        oldest = next(it for it in acked if it["kind"] == kind)
        op.expect(f"its first {kind} is too old", 8, partial(is_forgotten, oldest))


def ids_that_never_ran_outlast_later_outcomes(op: Operator) -> None:
    """A client's large outcomes push out its first ones. Ids that it skipped can still run."""
    op.mint("skipper", rights="workload", quota=["--ids-mib", "1"])
    op.record.add("full quota", holder="skipper")
    probes, entity = [op.probe(region) for region in REGIONS * 16], f"{PREFIX}skipped"
    statuses: dict[int, int] = {}

    def until_answered(probe: Client, kind: str, sent: dict) -> int:
        probe.http.holder, until = "skipper", op.record.now() + ANSWER_TIMEOUT
        while (status := probe.call(kind, sent, None, False)["status"]) not in (*FINAL, 410):
            if op.record.now() > until:
                break
        return status

    def request(sequence: int) -> dict:
        """Two in three are declined, and their outcomes have the large value."""
        sent = {
            "id": name | {"sequence": sequence},
            "writes": [{"entity": entity, "add": {"n": 1}}],
        }
        test = {"entity": entity, "attribute": "large", "present": sequence % 3 == 0}
        return sent | {"conditions": [test]}

    def send(sequences: list[int]) -> list[int]:
        def work(probe: Client) -> None:
            for it in left:
                statuses[it] = until_answered(probe, "transact", request(it))

        left = iter(sequences)
        for thread in [started(work, probe) for probe in probes]:
            thread.join()
        return [statuses[it] for it in sequences]

    large = {"entity": entity, "set": {"large": "v" * 900}}
    until_answered(probes[0], "write", large | {"id": {"client": "skipper:audit-v", "sequence": 1}})
    name = {"client": "skipper:audit-skipper", "stamp": probes[0].http.stamps[REGIONS[0]]}
    skipped, sent = list(range(1, 2000, 20)), [it for it in range(1, 2000) if it % 20 != 1]
    send(sent)
    op.fault("wipe", "merger")
    op.recover()
    op.fault("kill", "all")
    op.recover()
    op.require("its first outcomes were dropped", 8, 410 in send(sent[:64]))
    op.require("its latest 64 are remembered", 8, {*send(sent[-64:])} <= {*FINAL})
    op.require("the ids that it skipped run", 9, {*send(skipped)} <= {*FINAL})
    send(skipped)


def a_token_uses_up_its_quota(op):
    """It takes a new name for each write. Only it is refused, by the next leader too, and never a resend."""
    region, numbers, acked = op.regions()[0], numbers_of_names(op, "waster"), []
    op.mint("waster", rights="workload", quota=["--ids-mib", "1"])
    write = {"entity": f"{PREFIX}waste", "set": {"a": 1}, "ack": "regional"}

    def waste(probe):
        probe.http.holder, name = "waster", f"waster:audit-{next(numbers)}"
        row = probe.call("write", {**write, "id": {"client": name, "sequence": 1}}, None, False)
        if row["status"] in (200, None, 504):
            (acked if row["status"] == 200 else probe.in_doubt).append(row)
        return row["status"]

    def fill(probe):
        for _ in range(QUOTA_NAMES):
            if waste(probe) == 429:
                return

    op.require_progress(REGIONS)
    wasters = [op.probe(region) for _ in range(32)]
    for thread in [started(fill, probe) for probe in wasters]:
        thread.join()
    is_fair = 0.9 * QUOTA_NAMES < len(acked) < 1.1 * QUOTA_NAMES
    op.require(f"its quota held {len(acked)} clients", 23, is_fair)
    op.revive(*op.fault("kill", f"{region}/stripe"))
    op.expect_progress(*REGIONS)
    op.expect("it is still refused", 23, lambda: waste(wasters[0]) == 429)
    op.expect("its resend is answered", 8, lambda: wasters[0].resend(acked[0]))
    op.expect("others go on", 23, lambda: op.probe(region).submit("write", write)["status"] == 200)
    op.mint("waster", rights="workload", quota=["--ids-mib", "4"])
    op.record.add("larger quota", holder="waster")
    op.expect("a larger quota works", 23, lambda: waste(wasters[0]) == 200)
    # A later scenario may retire the authority that signed this token.
    op.settle(*wasters)


def a_token_is_revoked(op):
    """One node hears of it only when it wakes, and another when it starts with an empty disk."""
    a, b, c = op.regions()
    op.mint("leaver", rights="workload")
    probe, until = op.probe(c), op.record.now() + 60
    sent, is_late = {"prefix": WRITE_ONLY}, lambda _: op.record.now() > until
    watch = []
    started(lambda: watch.append(probe.http.watch(op.gateway(c), sent, is_late, holder="leaver")))
    op.fault("pause", op.node(a))
    op.fault("wipe", op.node(b))
    op.wait(1, 2)
    op.change_secrets("revoke", "leaver")
    is_ended = lambda: watch and [it["error"]["code"] for it in watch[0]["errors"]]
    op.expect("the leaver's watch is ended", "tokens", lambda: is_ended() == ["unauthenticated"])
    op.recover()
    op.demo.ask("secrets", "confirm")
    op.demo.tokens["revoked"] = op.demo.tokens["leaver"]


def the_authority_is_replaced(op):
    """The runbook's three steps, each taken while something else is broken."""
    old = op.demo.tokens["workload"]
    for step, outage in zip(["rotate", "renew", "retire"], op.random.sample(OUTAGES, 3)):
        op.fault(outage, op.random.choice(["merger", *REGIONS]))
        op.change_secrets(step)
        op.demo.trust()
        op.wait(1, 2)
        op.recover()
        op.demo.ask("secrets", "confirm")
        op.mint_all()
        op.expect_answers(*REGIONS)
    op.demo.tokens["retired"] = old


GREY_FAULTS = [
    leaders_are_half_cut,
    regions_are_half_cut,
    a_refill_is_half_cut,
    a_leaders_disk_hangs,
    too_many_disks_hang,
    a_region_is_rebuilt_on_slow_disks,
    dates_jump,
    clocks_leap_and_race,
    a_region_is_restarted_gracefully,
    a_slow_machine_is_passed_over,
    a_crowd_contends_for_one_field,
]
SECURED = [
    a_token_is_forgotten_and_resends,
    ids_that_never_ran_outlast_later_outcomes,
    a_token_uses_up_its_quota,
    a_token_is_revoked,
    the_authority_is_replaced,
]
