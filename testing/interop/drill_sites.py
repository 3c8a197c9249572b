"""The clusters that `drill.py` runs on, and the faults that each can be given."""

import json
import signal
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from addresses import own_address
from harness import BINARY, PATIENCE, ROOT, Cluster, Process, eventually
from servers import S3, Postgres
from test_backup import Json
from test_postgres import Tables

sys.path.append(str(ROOT / "testing/audit"))

from shim import Shim

REPAIR_AFTER_SECONDS = 5
FOR_EVER = 10**6


@dataclass(frozen=True)
class Fault:
    kind: str
    victim: str
    """A node, a region, `S3` or `PostgreSQL`."""


@contextmanager
def stopped(process: Process, kind: str) -> Iterator[None]:
    """Killed or paused."""
    freeze = process.freeze if isinstance(process, Postgres) else process.signal
    process.kill() if kind == "kill" else freeze(signal.SIGSTOP)
    try:
        yield
    finally:
        if kind == "kill":
            process.start()
        else:
            freeze(signal.SIGCONT)
            process.signal(signal.SIGCONT)


class Site(Cluster):
    """An empty cluster, which runs until `stack` closes."""

    regions: tuple[str, ...]
    node_faults: tuple[str, ...] = "kill", "pause", "full_disk", "hung_disk"

    def __init__(self, folder: Path, stack: ExitStack, has_servers: bool) -> None:
        """With servers, its archives are on S3, and `east-sql` keeps a copy in PostgreSQL."""
        names = [f"{region}-{n}" for region in self.regions for n in (1, 2, 3)]
        self.folder, self.stack = folder, stack
        self.shim = Shim(folder / "shim", [*names, "east-sql"])
        self.env = self.shim.environment | {"MERIDIAN_REPAIR_AFTER": str(REPAIR_AFTER_SECONDS)}
        self.servers: dict[str, Process] = {}
        self.tables = None
        if has_servers:
            s3, postgres = stack.enter_context(S3(folder)), stack.enter_context(Postgres())
            self.servers, self.tables = {"S3": s3, "PostgreSQL": postgres}, Tables(postgres)
            self.env |= s3.env | {"MERIDIAN_ARCHIVE": f"s3://{S3.BUCKET}/archive"}
        self.found()

    def found(self) -> None:
        raise NotImplementedError

    def new_machine(self, region: str) -> tuple[str, str]:
        """Its name and its address."""
        name = f"{region}-{len(self.shim.settings) + 40}"
        self.shim.add(name)
        return name, own_address()

    def attempt(self, *words: str) -> Json:
        """The result of a command, or its error."""
        command = [str(BINARY), *words, "--json", "--cluster", str(self.file)]
        done = subprocess.run(command, capture_output=True, timeout=PATIENCE, env=self.env)
        return json.loads(done.stdout.splitlines()[0])

    def status(self) -> Json:
        return self.attempt("status")

    def roles(self) -> dict[str, set[str]]:
        return {node["name"]: set(node["roles"]) for node in self.status()["nodes"]}

    @contextmanager
    def suffering(self, fault: Fault) -> Iterator[None]:
        with ExitStack() as undo:
            undo.callback(self.shim.heal)
            if fault.victim in self.servers:
                undo.enter_context(stopped(self.servers[fault.victim], fault.kind))
            elif fault.kind == "full_disk":
                self.shim.fill_disk(fault.victim)
            elif fault.kind == "hung_disk":
                self.shim.slow_syncs(fault.victim, FOR_EVER)
            else:
                try:
                    undo.enter_context(self.fault(fault.kind, fault.victim))
                except AssertionError:
                    # A node that has just been removed is no target.
                    if fault.victim in {*self.roles(), *self.regions}:
                        raise
            yield

    def is_healthy(self) -> bool:
        """Vouches if `status` asks, which is truthful: no fault here harms a disk."""
        status = self.status()
        for region in self.regions:
            if f"meridian vouch {region}" in str(status):
                self.attempt("vouch", region)
        return bool(status.get("healthy")) and not status["moves"]

    def recover(self) -> None:
        eventually("the cluster is healthy, and no role is moving", self.is_healthy)


class ThreeRegions(Site):
    regions = "east", "central", "west"
    node_faults = (*Site.node_faults, "cut")

    def found(self) -> None:
        sql = ["--postgres", self.tables.url] if self.tables else []
        Cluster.__init__(self, self.folder, "demo", "--empty", *sql, env=self.env)
        self.stack.callback(self.start().kill)


class OneRegion(Site):
    """Its nodes talk directly, so there is no link to cut."""

    regions = ("east",)
    LIGHT = "--cores=1 --attributes-per-s=100 --transactions-per-s=10 --entities=1000"

    def found(self) -> None:
        self.dir, self.file = self.folder, self.folder / "cluster.toml"
        self.processes: dict[str, Process] = {}
        machines = ",".join(own_address() for _ in range(3))
        self.run("init", f"east={machines}", "--insecure", "--indexed=status", *self.LIGHT.split())
        if self.tables:
            api, peer = own_address(), own_address()
            shards = tomllib.loads(self.file.read_text())["shards"]["kv"]
            node: Json = {"name": "east-sql", "region": "east", "api": api, "peer": peer}
            node |= {"roles": [f"kv/{n}" for n in range(shards)], "postgres": self.tables.url}
            lines = ["[[nodes]]", *(f"{key} = {json.dumps(it)}" for key, it in node.items())]
            self.file.write_text("\n".join([self.file.read_text(), *lines]))
        self.nodes = {node["name"]: node for node in tomllib.loads(self.file.read_text())["nodes"]}
        for name in self.nodes:
            self.launch(name, "--cluster", self.file)
        self.run("init", "--found")

    def launch(self, name: str, *source: object) -> None:
        command = [BINARY, "start", *source, "--node", name, "--dir", self.dir / name]
        self.processes[name] = Process(command, self.dir / f"{name}.log", env=self.env).start()
        self.stack.callback(self.processes[name].kill)

    def new_machine(self, region: str) -> tuple[str, str]:
        name, address = super().new_machine(region)
        self.launch(name, "--join", self.status()["nodes"][0]["http"].removeprefix("http://"))
        return name, address

    @contextmanager
    def fault(self, kind: str, target: str) -> Iterator[None]:
        with stopped(self.processes[target], kind):
            yield
