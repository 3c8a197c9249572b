"""Draws operator's commands against faults, on real processes.

Under a fault, a command must end, or else it and `status` must both name what it waits for. Once
the fault is healed it must succeed, if need be when it is run again. What it reports must be true,
no ack may be lost, and no history either, until it is past the retention.
A seed picks the cluster, the commands and the faults, but not their exact timing.
"""

import argparse
import json
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from meridian import Client

from drill_ledger import Ledger
from drill_sites import Fault, OneRegion, Site, ThreeRegions
from harness import BINARY, PATIENCE, Process, eventually, state
from servers import S3
from test_backup import Json

SITES = OneRegion, ThreeRegions
NAMES = {"S3": "S3|s3://|archive", "PostgreSQL": "PostgreSQL|east-sql"}
"""How a message may refer to each server."""
Step = Callable[["Drill"], None]


class Command(Process):
    def __init__(self, site: Site, *words: str) -> None:
        log = site.folder / f"command-{len(list(site.folder.glob('command-*')))}.log"
        super().__init__([BINARY, *words, "--json", "--cluster", site.file], log, env=site.env)
        site.stack.callback(self.start().kill)

    def ends(self, within: float = 0) -> bool:
        with suppress(subprocess.TimeoutExpired):
            self.child.wait(within)
        return self.child.returncode is not None

    def result(self) -> Json:
        eventually(f"`{self.command[1]}` ends", self.ends)
        said = self.log.read_text()
        answers = [json.loads(line) for line in said.splitlines() if line.startswith("{")]
        assert answers, f"`{self.command[1]}` ended with no result: {said}"
        assert (self.child.returncode != 0) == ("error" in answers[-1]), said
        return answers[-1]


class Drill:
    def __init__(self, seed: int, folder: Path) -> None:
        self.seed, self.draw, self.folder = seed, random.Random(seed), folder
        self.backups: dict[str, int] = {}
        """The position that was reported for each."""
        self.extensible: str | None = None
        """The backup that the next one may go into."""
        self.has_forgotten = False

    def say(self, *words: object) -> None:
        print(time.strftime("%T"), f"seed {self.seed}:", *words, flush=True)

    def draw_steps(self) -> list[Step]:
        steps: list[Step] = [Drill.add, Drill.remove, Drill.replace, Drill.repair]
        steps = [*self.draw.sample(steps, 2), Drill.reshard, Drill.add_index, Drill.retain]
        steps += [Drill.back_up, Drill.back_up]
        self.draw.shuffle(steps)
        return steps

    def run(self, steps: Sequence[Step]) -> None:
        """Any four seeds in a row have each kind of cluster, with servers and without."""
        with ExitStack() as stack:
            self.open(SITES[self.seed % 2](self.folder / "old", stack, self.seed % 4 >= 2))
            self.ledger = Ledger(self.site.regions)
            with self.ledger.writing(self.site):
                for step in steps:
                    step(self)
                    self.check_stores()
            if self.backups:
                self.restore(stack)
        for log in self.folder.glob("**/*.log"):
            crash = re.search(".*(panicked|starts it again).*", log.read_text(errors="replace"))
            assert not crash, f"{log}: {crash[0]}"

    def open(self, site: Site) -> None:
        self.site = site
        self.say(type(site).__name__, *site.servers)
        last_status = site.folder / "status.json"
        site.stack.callback(lambda: last_status.write_text(json.dumps(site.status())))
        site.recover()

    def node(self, region: str = "") -> str:
        """Never `east-sql`, whose removal would take SQL away."""
        nodes = sorted(self.site.roles().keys() - {"east-sql"})
        return self.draw.choice([it for it in nodes if it.startswith(region)])

    def fault(self, *involved: str) -> Fault:
        nodes = [*involved, self.node(), self.node()]
        faults = [Fault(self.draw.choice(self.site.node_faults), it) for it in nodes]
        faults += [Fault(self.draw.choice(["kill", "pause"]), it) for it in self.site.servers]
        if len(self.site.regions) > 1:
            kind = self.draw.choice(["cut", "cut", "kill", "pause"])
            faults.append(Fault(kind, self.draw.choice(self.site.regions)))
        return self.draw.choice(faults)

    def is_named(self, fault: Fault, command: Command) -> bool:
        """A line that only shows a move or a stage does not count."""
        name = re.compile(NAMES.get(fault.victim, fault.victim))
        if not any(map(name.search, command.logged("aiting") + command.logged("Meanwhile"))):
            return False
        return any(map(name.search, self.site.status().get("problems", [])))

    def order(self, *words: str, involved: tuple[str, ...] = ()) -> Json:
        """Runs a command against a fault, and then until it succeeds. Returns what it reports."""
        site, fault, before = self.site, self.fault(*involved), self.settings()
        head_start = self.draw.choice([0, 0, self.draw.uniform(0, 0.2), self.draw.uniform(0, 1)])
        seconds, is_interrupted = self.draw.uniform(1, 8), self.draw.random() < 0.25
        self.say(*words, "against", fault.kind, fault.victim, f"after {head_start:.2f} s")
        is_newcomer = fault.victim not in {*site.roles(), *site.regions, *site.servers}
        if is_first := head_start or is_newcomer:
            command = Command(site, *words)
            if is_newcomer:
                eventually("it is admitted", lambda: command.ends() or fault.victim in site.roles())
            command.ends(head_start)
        with site.suffering(fault):
            if not is_first:
                command = Command(site, *words)
            command.ends(seconds)
            if is_interrupted:
                command.kill()
            eventually(
                f"`{words[0]}` ends, or names what it waits for, under {fault}",
                lambda: command.ends(0.2) or self.is_named(fault, command),
            )
        site.recover()
        result = {"error": "interrupted"} if command.child.returncode == -9 else command.result()
        if "nothing was changed" in str(result):
            assert self.settings() == before, f"{result}, but {before} is now {self.settings()}"
        deadline = time.monotonic() + PATIENCE
        while "error" in result:
            self.say("  again, after", result["error"])
            assert time.monotonic() < deadline, f"`{words[0]}` fails with no fault: {result}"
            time.sleep(1)
            result = Command(site, *words).result()
        return result

    def settings(self) -> tuple[list[str], Json]:
        return sorted(self.site.roles()), self.site.status()["shards"]

    def check_stores(self, restored_through: int | None = None) -> None:
        """Every region, and SQL, has exactly the acked writes, and all copies agree."""
        self.site.recover()
        least = restored_through or self.ledger.last_ack()
        if not restored_through:
            self.ledger.pass_by(least)
        found = {}
        for region in self.site.status()["regions"]:
            with Client(region["http"], timeout=PATIENCE) as client:
                # The client's bookmark then holds the snapshot to this position.
                next(client.scan(limit=1, latest=True))
                found[region["name"]] = state(client)
                self.ledger.require_history(client, least)
        if tables := self.site.tables:
            tables.at(least)
            found["SQL"] = eventually("SQL answers", tables.look)[:2]
        for holder, (position, entities) in found.items():
            assert position >= least, f"{holder} is at {position}, before the ack at {least}"
            if not restored_through:
                self.ledger.pass_by(position)
            self.ledger.require(holder, restored_through or position, entities)
        verify = lambda: "error" not in (it := self.site.attempt("verify")) and it  # noqa: E731
        assert (digests := eventually("`verify` has an answer", verify))["agree"], digests

    def change_machines(self, *words: str, new: str | None = None, old: str | None = None) -> None:
        involved = [it for it in (new, old) if it]
        members = (self.site.roles().keys() | involved) - {old}
        neighbour = self.node(involved[0].partition("-")[0])
        report = self.order("node", *words, involved=(*involved, neighbour))
        assert (report["added"], report["removed"]) == ([new] if new else [], old), report
        assert self.site.roles().keys() == members, f"{report}, but {self.site.roles()}"

    def add(self) -> None:
        region = self.draw.choice(self.site.regions)
        new, address = self.site.new_machine(region)
        self.change_machines("add", f"{region}={address}", "--name", new, new=new)

    def replace(self) -> None:
        region = self.draw.choice(self.site.regions)
        old, (new, address) = self.node(region), self.site.new_machine(region)
        self.change_machines("replace", old, address, "--name", new, new=new, old=old)

    def node_with_a_spare(self) -> tuple[str, str]:
        region = self.draw.choice(self.site.regions)
        node, (spare, address) = self.node(region), self.site.new_machine(region)
        self.change_machines("add", f"{region}={address}", "--name", spare, "--spare", new=spare)
        return node, spare

    def remove(self) -> None:
        old, _ = self.node_with_a_spare()
        self.change_machines("remove", old, old=old)

    def repair(self) -> None:
        """Nobody orders it. Either it must finish, or a second fault comes once it has begun."""
        dead, spare = self.node_with_a_spare()
        site, second, seconds = self.site, self.fault(spare), self.draw.uniform(0, 4)
        has_second = self.draw.random() < 0.7 and second.victim != dead
        self.say("repair of", dead, *["against", second.kind, second.victim] * has_second)

        def is_repaired() -> bool:
            return site.roles()[dead] <= {"gateway"}

        site.recover()
        with site.suffering(Fault("kill", dead)):
            eventually("a repair begins", lambda: site.status()["moves"] or is_repaired())
            if has_second:
                with site.suffering(second):
                    time.sleep(seconds)
            else:
                eventually(f"{dead} is repaired", is_repaired)

    def reshard(self) -> None:
        shards = self.site.status()["shards"]
        # The shards of a copy in PostgreSQL cannot change.
        stores = sorted(shards.keys() - ({"kv"} if self.site.tables else set()))
        wanted = {it: 2 * shards[it] for it in self.draw.sample(stores, self.draw.randint(1, 3))}
        report = self.order("reshard", *(f"--{store}={n}" for store, n in wanted.items()))
        serving = self.site.status()["shards"]
        assert report["shards"] == serving == shards | wanted, f"{report}, and {serving} serve"
        if "archive" in wanted:
            self.extensible = None

    def add_index(self) -> None:
        report = self.order("index", "add", "status", "--kind", "text")
        assert "status" in report["indexes"]["text"], report
        for region in self.site.status()["regions"]:
            with Client(region["http"], timeout=PATIENCE) as client:
                self.ledger.require_hits(client)

    def retain(self) -> None:
        seconds = self.draw.choice([1, 3, 86_400])
        self.ledger.retention = seconds
        report = self.order("retention", "set", f"{seconds}s")
        shown = self.site.run("retention", "show")
        assert report == shown == {"retention_s": seconds}, f"{report}, but it is {shown}"
        self.has_forgotten = seconds < 86_400
        self.ledger.pass_by(through := self.ledger.last_ack())
        for region in self.site.status()["regions"] if self.has_forgotten else ():
            with Client(region["http"], timeout=PATIENCE) as client:
                check = partial(self.ledger.require_history, client, through)
                eventually(f"{region['name']} deletes old history", check)

    def back_up(self) -> None:
        is_on_s3 = self.draw.random() < 0.5 and self.site.servers
        to = f"{f's3://{S3.BUCKET}' if is_on_s3 else self.folder}/backup-{len(self.backups)}"
        if self.extensible and not self.has_forgotten:
            to = self.extensible
        acked = self.ledger.last_ack()
        position = self.order("backup", "--to", to)["position"]
        assert position >= acked, f"the backup ends at {position}, before the ack at {acked}"
        checked = self.site.attempt("backup", "--check", to)
        assert checked.get("position") == position, f"it reported {position}, but has {checked}"
        self.backups[to], self.extensible = position, to

    def restore(self, stack: ExitStack) -> None:
        backup, position = self.draw.choice(sorted(self.backups.items()))
        old, is_on_s3 = self.site, backup.startswith("s3:")
        has_servers = bool(old.servers) and not is_on_s3
        self.open(self.draw.choice(SITES)(self.folder / "new", stack, has_servers))
        if is_on_s3:
            self.site.servers["S3"] = old.servers["S3"]
            self.site.env |= {key: it for key, it in old.env.items() if key.startswith("AWS_")}
        # Only the site of three regions has these.
        words = "--no-erasures", "--not-transactional=holder,slot,truck"
        report = self.order("restore", *words, "--from", backup)
        assert report["restored_through"] == position, f"{report}, from a backup of {position}"
        self.check_stores(restored_through=position)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="0..4", metavar="FIRST..END", help="without END")
    parser.add_argument("--minutes", type=float, default=60, help="after which no seed begins")
    args, began = parser.parse_args(), time.monotonic()
    ran, failed = 0, []
    for seed in range(*map(int, args.seeds.split(".."))):
        if time.monotonic() - began > 60 * args.minutes:
            break
        drill = Drill(seed, Path(tempfile.mkdtemp(prefix=f"meridian-drill-{seed}-")))
        try:
            drill.run(drill.draw_steps())
        except Exception:
            failed.append(seed)
            drill.say(f"FAILED; see {drill.folder}\n{traceback.format_exc()}")
        else:
            drill.say("passed")
            shutil.rmtree(drill.folder, ignore_errors=True)
        ran += 1
    print(f"{ran} seeds in {(time.monotonic() - began) / 60:.1f} minutes; failed: {failed}")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
