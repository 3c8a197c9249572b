"""Scenarios that change a cluster's machines, with faults at the steps of each move."""

from addresses import own_address
from auditor import HEALTH_TIMEOUT
from command import Command
from demo import REGIONS
from faults import ANY_WAIT, Operator
from targeted_faults import OUTAGES, merger_leader

# What the documents give: the silence after which a node is repaired, and the longest stop.
REPAIR_SECONDS, LONGEST_STOP_SECONDS = 60, 9
FAULTS_PER_CHANGE = 3


def new_machine(op: Operator, region: str) -> tuple[str, str]:
    """A name that was never used, and an address with two free ports in a row."""
    name = f"{region}-{list(op.demo.homes.values()).count(region) + 1}"
    op.demo.shim.add(name)
    return name, own_address()


def change(op: Operator, *words: str, victims: tuple[str, ...] = ()) -> None:
    """Runs a `node` command to its end. Each fault comes as it reports a new stage."""
    command = Command(op, "node", *words)
    for _ in range(FAULTS_PER_CHANGE if victims else 0):
        for _ in range(op.random.randint(1, 3)):
            command.wait_for_news()
        op.demo.follow()
        targets = {*op.demo.machines(), *REGIONS, "merger", "all"}
        victim = op.random.choice([it for it in victims if it in targets])
        op.fault("kill" if victim == "all" else op.random.choice([*OUTAGES, "kill"]), victim)
        if op.random.random() < 0.5:
            command.kill()
        op.wait(0.3, 2)
        op.heal()
        command.resume()
    command.finish(24)
    op.demo.follow()


def a_machine_is_added_and_another_removed(op: Operator) -> None:
    region = op.regions()[0]
    old, (new, address) = op.node(region), new_machine(op, region)
    victims = (new, new, old, op.node(region), region, "merger", "all")
    change(op, "add", f"{region}={address}", "--name", new, victims=victims)
    op.require(f"{new} has a share", 24, len(op.demo.roles[new]) > 1)
    op.recover()
    change(op, "remove", old, victims=victims)
    op.require(f"{old} is gone", 24, old not in op.demo.machines())


def a_machine_is_replaced(op: Operator) -> None:
    """First the merger's leader, with no fault, so that nobody may stall."""
    for has_faults in (False, True):
        old = op.node() if has_faults else merger_leader(op)
        region, kinds = op.demo.homes[old], {*op.demo.roles[old]}
        new, address = new_machine(op, region)
        victims = (new, new, old, old, op.node(region), "merger", "all") * has_faults
        if not has_faults:
            op.require_progress(REGIONS)
        change(op, "replace", old, address, "--name", new, victims=victims)
        op.require(f"{new} has the roles of {old}", 24, kinds <= {*op.demo.roles[new]})
        op.recover()


def the_only_other_copy_changes_machines(op: Operator) -> None:
    """What `a` acks globally while `c` is away ends up on new machines of `b`, and nowhere else."""
    a, b, c = op.regions()
    op.fault("cut", c)
    op.expect_answers(a, b)
    for old in op.demo.machines(b):
        new, address = new_machine(op, b)
        change(op, "replace", old, address, "--name", new)
    destroyed_at = op.destroy(a)
    op.heal()
    op.rebuild(a, destroyed_at, b)


def a_destroyed_machine_is_repaired(op: Operator) -> None:
    """Nobody asks for the repair. Then a neighbour dies, so that each quorum needs the spare."""
    a, b, _ = op.regions()
    dead, neighbour = op.random.sample(op.demo.hosts(op.random.choice(["hub", "stripe"]), a), 2)
    spare, address = new_machine(op, a)
    change(op, "add", f"{a}={address}", "--name", spare, "--spare")
    op.fault("wipe", dead)
    op.expect_progress(*REGIONS)

    def has_begun() -> bool:
        return bool(op.demo.follow().get("moves")) or {*op.demo.roles[dead]} <= {"gateway"}

    def is_repaired() -> bool:
        return not op.demo.follow().get("moves") and {*op.demo.roles[dead]} <= {"gateway"}

    op.expect(f"the repair of {dead} begins", 24, has_begun, 2 * REPAIR_SECONDS)
    op.revive(*op.fault("kill", op.node(b)))
    if op.expect(f"{dead} is repaired", 24, is_repaired, HEALTH_TIMEOUT):
        change(op, "remove", dead)
        op.fault("kill", neighbour)
        op.expect_progress(*REGIONS)


def a_repair_is_interrupted(op: Operator) -> None:
    """A second restart beside the lost disk is one of promise 19's two waits."""
    region = op.regions()[0]
    dead, neighbour = op.random.sample(op.demo.machines(region), 2)
    new, address = new_machine(op, region)
    op.fault("wipe", dead)
    command = Command(op, "node", "replace", dead, address, "--name", new)
    op.expect("moves begin", 24, lambda: op.demo.follow().get("moves") or command.has_succeeded())
    for victim in op.random.sample([new, neighbour], 2):
        op.revive(*op.fault("kill", victim))
        command.wait_for_news()
    command.finish(24, meanwhile=lambda: op.vouch_if_asked({region}, ANY_WAIT))


def leaders_are_stopped_gracefully(op: Operator) -> None:
    """The demo would call a node that stops a crash, so each is first taken out of its hands."""
    nodes = op.demo.machines(op.demo.homes[merger_leader(op)])
    for is_graceful in (False, True):
        for node in nodes:
            if is_graceful:
                with op.change():
                    op.note(f"terminate {node}", "fault", fault="terminate", nodes=[node])
                op.require_progress(REGIONS)
                op.require(f"{node} stopped", "D10", op.demo.terminate(node, LONGEST_STOP_SECONDS))
                op.expect_answers(*REGIONS)
            else:
                op.fault("kill", node)
            op.revive(node)
            op.expect(f"{node} is ready", 22, lambda: op.demo.is_ready(node), HEALTH_TIMEOUT)


CHANGE_FAULTS = [
    a_machine_is_added_and_another_removed,
    a_machine_is_replaced,
    the_only_other_copy_changes_machines,
    a_destroyed_machine_is_repaired,
    a_repair_is_interrupted,
    leaders_are_stopped_gracefully,
]
