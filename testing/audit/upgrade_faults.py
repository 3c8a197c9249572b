"""The runbook's rolling upgrade, between two builds whose formats differ."""

import subprocess

from auditor import HEALTH_TIMEOUT
from command import Command
from demo import REGIONS
from faults import Operator


def upgrade(op: Operator) -> dict:
    return op.demo.status().get("upgrade", {})


def roll(op: Operator, binary: str, nth: int, is_timed: bool) -> None:
    """Restarts one machine of each region on this build.

    The nth machines have all the copies of some shards. Promise 19's bound needs one of those.
    """
    nodes = [op.demo.machines(region)[nth] for region in REGIONS]
    if is_timed:
        nodes[-1] = op.demo.machines(REGIONS[-1])[nth - 1]
    expect_service = op.expect_progress if is_timed else op.expect_answers
    op.demo.install(binary)
    for node in nodes:
        op.fault("stop", node)
    expect_service(*REGIONS)
    op.heal()
    expect_service(*REGIONS)
    op.expect(f"{nodes} are ready", 22, lambda: all(map(op.demo.is_ready, nodes)), HEALTH_TIMEOUT)


def expect_phase(op: Operator, phase: str, builds: int) -> None:
    def is_shown() -> bool:
        shown = upgrade(op)
        return shown.get("phase") == phase and len(shown["versions"]) == builds

    op.expect(f"status shows {builds} builds, and the phase {phase}", 24, is_shown)


def is_refused(words: list, why: str) -> bool:
    done = subprocess.run(words, capture_output=True, text=True, timeout=HEALTH_TIMEOUT)
    return done.returncode == 1 and why in done.stdout + done.stderr


def every_node_is_upgraded_rolled_back_and_upgraded(op: Operator) -> None:
    """Each way is rolled both with some shards down, and within promise 19's bound."""
    old, new = op.demo.builds
    first, *rest = op.random.sample(range(count := len(op.demo.machines("east"))), count)
    edition = upgrade(op)["edition"]
    for binary, is_timed in [(new, False), (old, False), (new, True), (old, True), (new, True)]:
        phase = "ready_to_finish" if binary == new else "finished"
        roll(op, binary, first, is_timed)
        expect_phase(op, "rolling", 2)
        is_early = is_refused(op.demo.command("upgrade", "finish"), "Nothing was changed")
        op.require("an upgrade of some nodes cannot be finished", 24, is_early)
        for nth in rest:
            roll(op, binary, nth, is_timed)
        expect_phase(op, phase, 1)

    finish = Command(op, "upgrade", "finish")
    op.wait(0, 0.5)
    op.fault("kill", op.node())
    finish.kill()
    op.heal()
    op.require("the edition has risen", 24, finish.finish(24)["edition"] == edition + 1)
    expect_phase(op, "finished", 1)
    op.recover()

    # Each node reads what it wrote in the old formats, and then what it wrote in the new.
    for _ in range(2):
        op.fault("kill", "all")
        node = op.node()
        start = [old, "start", "--cluster", op.demo.file, "--node", node]
        is_shut_out = is_refused([*start, "--dir", op.demo.folder / node], "this build")
        op.require(f"the old build refuses the folder of {node}", 24, is_shut_out)
        op.recover()


UPGRADES = [every_node_is_upgraded_rolled_back_and_upgraded]
