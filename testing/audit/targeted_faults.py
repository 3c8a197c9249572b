"""Scenarios that hit one weak point again and again: leaders, backfilling, and the files on a disk."""

from auditor import HEALTH_TIMEOUT
from demo import REGIONS
from faults import Operator

OUTAGES = ["cut", "pause", "kill"]


def merger_leader(op):
    return op.demo.status().get("merger_leader") or op.node()


def expect_turns(op):
    """Under contention on the hottest key, a caller in each region still commits."""
    since = op.record.now()
    op.expect("every region has had a turn", 21, lambda: min(op.shared.served_at.values()) > since)


def the_mergers_leader_fails_repeatedly(op):
    """Each outage leaves folds that were screened and will never commit."""
    for kind in op.random.sample(OUTAGES * 3, 9):
        op.fault(kind, merger_leader(op))
        op.wait(0.3, 1.5)
        op.heal()
        op.wait(0.3, 1)
    expect_turns(op)


def the_leaders_region_flaps(op):
    """Three hubs hold the losing folds, and their region is back before it has given up on them."""
    for _ in range(8):
        op.fault("cut", op.demo.homes[merger_leader(op)])
        op.wait(0.2, 1.5)
        op.heal()
        op.wait(0.3, 1.2)
    expect_turns(op)


def successive_leaders_fail(op):
    """Several deposed leaders return at once, each with its own uncommitted folds."""
    for _ in range(3):
        for kind in op.random.sample(OUTAGES, 3):
            op.fault(kind, merger_leader(op))
            op.wait(0.5, 1.2)
        op.heal()
        op.wait(0.5, 1.5)
    op.expect_answers(*REGIONS)


def sequencer_leaders_fail_repeatedly(op):
    """A sequencer's leader coordinates its region's turns, and releases the rejections that are held."""
    for kind in op.random.sample(OUTAGES * 2, 6):
        op.fault(kind, f"{op.random.choice(REGIONS)}/log")
        op.wait(0.3, 1.5)
        op.heal()
        op.wait(0.3, 1)
    expect_turns(op)


def is_backfilled(op, name):
    status = op.demo.status()
    node = next((it for it in status.get("nodes", []) if it["name"] == name and it["up"]), None)
    roles = [role["status"] or {} for role in node["status"]["roles"]] if node else []
    has_problem = any(name in problem for problem in status.get("problems", []))
    return (
        roles and all(role and role.get("backfilled", True) for role in roles) and not has_problem
    )


def the_only_other_copy_is_wiped_in_turn(op, is_refilled=is_backfilled):
    """What `a` acks globally while `c` is away ends up on backfilled disks of `b`, and nowhere else."""
    a, b, c = op.regions()
    op.fault("cut", c)
    op.expect_progress(a, b)
    op.wait(2, 3)
    for node in op.demo.machines(b):
        op.fault("wipe", node)
        op.revive(node)
        backfilled = lambda node=node: is_refilled(op, node)
        if not op.expect(f"{node} is backfilled", 22, backfilled, HEALTH_TIMEOUT):
            return
    destroyed_at = op.destroy(a)
    op.heal()
    # Healing has restarted all of `b`, and the empty disks of `a` cannot speak for it.
    op.rebuild(a, destroyed_at, b, has_restarted=True)


def an_orchestrator_wipes_the_only_other_copy(op: Operator) -> None:
    """It takes the next machine as soon as `/readyz` passes on the last."""
    the_only_other_copy_is_wiped_in_turn(op, lambda op, node: op.demo.is_ready(node))


def files_rot(op):
    """Half of one node's files get a flipped bit or lose their ends, while another node fails."""
    a, b, _ = op.regions()
    (node,) = op.fault("kill", op.node(a))
    files = sorted(path for path in (op.demo.folder / node).rglob("*") if path.is_file())
    files = op.random.sample(files, len(files) // 2)
    for path in files:
        data = bytearray(path.read_bytes())
        # A log ends in zeros that nothing has been written to.
        if used := len(data.rstrip(b"\0")):
            at = op.random.randrange(used)
            data[at] ^= 1 << op.random.randrange(8)
            path.write_bytes(data[:at] if op.random.random() < 0.3 else data)
    names = [op.demo.name_of(path) for path in files]
    op.note(f"damage {len(files)} files", "fault", fault="damage", nodes=[node], files=names)
    op.heal()
    op.wait(0, 2)
    op.fault(op.random.choice(OUTAGES), op.node(b))
    op.wait(1, 2)


TARGETED_FAULTS = [
    the_mergers_leader_fails_repeatedly,
    the_leaders_region_flaps,
    successive_leaders_fail,
    sequencer_leaders_fail_repeatedly,
    the_only_other_copy_is_wiped_in_turn,
    an_orchestrator_wipes_the_only_other_copy,
    files_rot,
]
