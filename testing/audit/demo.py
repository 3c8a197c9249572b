"""A running `meridian demo --idle`, and the operator's commands that break and heal it."""

import contextlib
import hashlib
import json
import shutil
import subprocess
import time
from pathlib import Path

from addresses import own_demo
from cluster import Cluster
from shim import Shim

REGIONS = ["east", "central", "west"]
# The longest between them.
ROUND_TRIP_MS = 120
START_TIMEOUT = 180


class Demo(Cluster):
    def __init__(self, binary, folder, is_secure, size, next_binary=None):
        super().__init__(binary, Path(folder) / "cluster.toml")
        self.folder, self.process, self.revived = Path(folder), None, {}
        names = [f"{region}-{number + 1}" for region in REGIONS for number in range(size)]
        self.shim = Shim(self.folder / "shim", names)
        self.flags = ["--nodes", str(size)] + ["--secure"] * is_secure
        self.configuration, self.addresses = 0, own_demo(most_nodes=100)
        if next_binary:
            self.builds = self.binary, str(Path(next_binary).resolve())
            self.binary = str(self.folder.resolve() / "meridian")
            self.install(self.builds[0])

    def install(self, binary: str) -> None:
        """From now on, commands and nodes that start are of this build."""
        self.folder.mkdir(parents=True, exist_ok=True)
        Path(shutil.copy(binary, f"{self.binary}.new")).replace(self.binary)

    def start(self):
        """Starts the demo, or resumes it from what its folder holds."""
        said = self.folder / "demo.out"
        with open(said, "w") as out, open(self.folder / "demo.log", "a") as log:
            words = [self.binary, "demo", "--idle", "--dir", self.folder, *self.flags]
            self.process = subprocess.Popen(
                words, stdout=out, stderr=log, env=self.shim.environment | self.addresses
            )
        deadline = time.monotonic() + START_TIMEOUT
        while "ready" not in said.read_text():
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"the demo did not start; see {self.folder}/demo.log")
            time.sleep(0.1)
        self.load()
        self.follow()

    def resize(self, cores: int) -> None:
        """Restarts every node with the threads of a larger machine. A demo's have one core."""
        self.ask("fault", "kill", "all")
        self.file.write_text(self.file.read_text().replace("cores = 1\n", f"cores = {cores}\n"))
        self.heal()

    def follow(self) -> dict:
        """Learns the members from `status`, which it returns, and saves them for the liveness probe."""
        status = self.status()
        if status.get("nodes") and (status.get("configuration") or 0) >= max(1, self.configuration):
            self.configuration = status["configuration"]
            nodes = [{**it, "api": it["http"].partition("://")[2]} for it in status["nodes"]]
            self.adopt(nodes)
            (draft := self.members_file.with_suffix(".new")).write_text(json.dumps(nodes))
            draft.replace(self.members_file)
        return status

    def kill(self):
        """SIGKILL for the demo itself, which takes every link and node with it."""
        self._kill_revived()
        if self.process:
            self.process.kill()
            self.process.wait()

    def heal(self):
        self.shim.heal()
        self._kill_revived()
        self.ask("heal")

    def revive(self, node):
        """Starts a killed node by hand while other faults last. Healing kills it once more."""
        # The demo's `kill` does not reach one that was started by hand.
        if earlier := self.revived.pop(node, None):
            earlier.kill()
            earlier.wait()
        words = [self.binary, "start", "--until-stdin-closes", "--node", node]
        words += ["--dir", self.folder / node]
        if node in self.founders:
            words += ["--cluster", self.file]
        else:
            seed = next(it for it in self.gateways if self.homes[it] != self.homes[node])
            words += ["--join", self.addresses[seed]]
            if self.tls:
                words += ["--secrets", self.secrets, "--token-file", self.secrets / "admin.token"]
        with open(self.folder / f"{node}.log", "a") as log:
            self.revived[node] = subprocess.Popen(
                words, stdin=subprocess.PIPE, stdout=log, stderr=log, env=self.shim.environment
            )

    def terminate(self, node, seconds):
        """Whether a node that was started by hand stops in time when asked to, and exits with 0."""
        self.revived[node].terminate()
        try:
            return self.revived[node].wait(seconds) == 0
        except subprocess.TimeoutExpired:
            return False

    def objects(self):
        """A digest of each whole object of each archive."""
        digests = {}
        for node in self.machines():
            for path in (self.folder / node).glob("archive-*/objects/**/[0-9]*.parquet"):
                with contextlib.suppress(FileNotFoundError):
                    if (data := path.read_bytes())[4:].endswith(b"PAR1"):
                        digests[self.name_of(path)] = hashlib.sha1(data).hexdigest()
        return digests

    def name_of(self, path):
        return str(path.relative_to(self.folder))

    def crashes(self):
        """What the logs say of nodes that stopped though no fault killed them."""
        logs = [(log.name, log.read_text(errors="replace")) for log in self.folder.glob("*.log")]
        lines = [f"{name}: {line}" for name, text in logs for line in text.splitlines()]
        return [line for line in lines if "panicked" in line or "stopped by itself" in line]

    def _kill_revived(self):
        while self.revived:
            _, process = self.revived.popitem()
            process.kill()
            process.wait()
