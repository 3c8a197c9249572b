"""A long command of the operator's, which may be interrupted and is then run again."""

import json
import signal
import subprocess
import time
from collections.abc import Callable

from auditor import HEALTH_TIMEOUT, Auditor

NEWS_TIMEOUT = 3


class Command:
    def __init__(self, op: Auditor, *words: str) -> None:
        self.op, self.words, self.start = op, words, op.record.now()
        number = op.note(" ".join(words))["n"]
        self.log = op.cluster.file.with_name(f"command-{number}.log")
        self.out = self.log.with_suffix(".out")
        self._run()

    def _run(self) -> None:
        with open(self.out, "w") as out, open(self.log, "a") as log:
            words = self.op.cluster.command(*self.words)
            self.process = subprocess.Popen(words, stdout=out, stderr=log)

    def kill(self) -> None:
        if self.process.poll() is None:
            self.op.note(f"interrupt {self.words[0]}", "fault", fault="interruption", nodes=[])
            self.process.kill()
            self.process.wait()

    def has_succeeded(self) -> bool:
        """One that was killed after giving its result has succeeded too."""
        was_killed, said = self.process.poll() == -signal.SIGKILL, self.out.read_text()
        return self.process.returncode == 0 or (was_killed and '"position"' in said)

    def resume(self) -> None:
        if self.process.poll() is not None and not self.has_succeeded():
            self._run()

    def last_words(self) -> str:
        return self.log.read_text().strip().rpartition("\n")[2][:300]

    def wait_for_news(self) -> None:
        size, until = self.log.stat().st_size, time.monotonic() + NEWS_TIMEOUT
        while self.process.poll() is None and time.monotonic() < until:
            if self.log.stat().st_size > size:
                self.op.note(f"  {self.last_words()}")
                return
            time.sleep(0.01)

    def finish(self, promise: int | str, meanwhile: Callable[[], object] = lambda: None) -> dict:
        """Runs it until it succeeds, and returns its result."""

        def is_done() -> bool:
            meanwhile()
            self.resume()
            return self.has_succeeded()

        if not self.op.expect(f"`{self.words[0]}` is done", promise, is_done, HEALTH_TIMEOUT):
            self.kill()
            raise RuntimeError(f"`{' '.join(self.words)}` did not finish: {self.last_words()}")
        return json.loads(self.out.read_text().strip().rpartition("\n")[2] or "{}")
