"""A running `meridian demo --idle`, and the operator's commands that break and mend it."""

import subprocess
import time
from pathlib import Path

from cluster import Cluster

REGIONS = ["east", "central", "west"]
START_PATIENCE = 180


class Demo(Cluster):
    def __init__(self, binary, folder):
        super().__init__(binary, Path(folder) / "cluster.toml")
        self.folder, self.process, self.revived = Path(folder), None, {}

    def start(self):
        """Starts the demo, or resumes it from what its folder holds."""
        self.folder.mkdir(parents=True, exist_ok=True)
        said = self.folder / "demo.out"
        with open(said, "w") as out, open(self.folder / "demo.log", "a") as log:
            words = [self.binary, "demo", "--idle", "--dir", self.folder]
            self.process = subprocess.Popen(words, stdout=out, stderr=log)
        deadline = time.monotonic() + START_PATIENCE
        while "ready" not in said.read_text():
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"the demo did not start; see {self.folder}/demo.log")
            time.sleep(0.1)
        self.load()

    def kill(self):
        """SIGKILL for the demo itself, which takes every link and node with it."""
        self._kill_revived()
        if self.process:
            self.process.kill()
            self.process.wait()

    def heal(self):
        self._kill_revived()
        self.ask("heal")

    def revive(self, node):
        """Starts a killed node by hand while other faults last. Healing kills it once more."""
        words = [self.binary, "start", "--until-stdin-closes", "--node", node]
        words += ["--cluster", self.file, "--dir", self.folder / node]
        with open(self.folder / f"{node}.log", "a") as log:
            self.revived[node] = subprocess.Popen(
                words, stdin=subprocess.PIPE, stdout=log, stderr=log
            )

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
