"""An absence so long that the other hubs stop keeping their logs, and send a checkpoint instead."""

from copy_faults import ask
from faults import Operator

# The log is kept for a minute, and for longer unless it is four times a checkpoint's size.
ABSENT_SECONDS, BALLAST_BYTES = 85, 100_000


def a_region_rejoins_from_a_checkpoint(op: Operator) -> None:
    """The region is cut off again as it catches up. Later it must stand in for another."""
    a, b, c = op.regions()
    op.fault("cut", c)
    op.expect_answers(a, b)
    # A stripe's replica that is down would make its region's hubs keep their logs.
    if lone_hubs := sorted({*op.demo.hosts("hub", b)} - {*op.demo.hosts("stripe", b)}):
        op.fault(op.random.choice(["kill", "pause"]), op.random.choice(lone_hubs))
    until = op.record.now() + ABSENT_SECONDS
    op.expect_progress(a, b)
    while op.record.now() < until:
        value = op.random.randbytes(BALLAST_BYTES).hex()
        ask(op, "transact", {"writes": [{"entity": "ballast/absence", "set": {"a": value}}]})
        op.wait(0.2, 0.3)
    for _ in range(2):
        op.heal()
        op.wait(0.3, 2)
        op.fault("cut", c)
        op.expect_cut_off(c)
    op.heal()
    op.wait(0.3, 2)
    op.fault("kill", op.random.choice(op.demo.hosts("hub", c)))
    op.recover()
    op.fault("cut", a)
    op.expect_progress(b, c)


ABSENCE_FAULTS = [a_region_rejoins_from_a_checkpoint]
