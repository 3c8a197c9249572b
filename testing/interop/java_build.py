"""Builds the Java client once, for all the tests and all the test processes that need it.

Maven works on a copy of the sources, and installs the jar in a repository of this checkout's own.
"""

import fcntl
import hashlib
import os
import shutil
from functools import cache
from pathlib import Path

from harness import ROOT
from tools import TOOLS, maven, output

SOURCES, BUILD = ROOT / "clients/java", TOOLS / "java"


def mvn(*arguments: str, cwd: Path) -> str:
    repository = f"-Dmaven.repo.local={TOOLS / 'maven'}"
    return output(maven(), "-B", "-ntp", repository, *arguments, cwd=cwd)


@cache
def built() -> Path:
    """The folder of the project, whose jar is installed and whose tests are compiled."""
    digest = hashlib.sha256()
    for file in [SOURCES / "pom.xml", *sorted(SOURCES.glob("src/**/*.java"))]:
        digest.update(bytes(file) + file.read_bytes())
    finished = BUILD / digest.hexdigest()
    TOOLS.mkdir(parents=True, exist_ok=True)
    with (TOOLS / "java.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not finished.exists():
            shutil.rmtree(BUILD, ignore_errors=True)
            shutil.copytree(SOURCES, BUILD, ignore=shutil.ignore_patterns("target"))
            mvn("-DskipTests", "install", "dependency:copy-dependencies", cwd=BUILD)
            finished.touch()
    return BUILD


def java_command(main_class: str) -> list[str]:
    """Runs one of the programs among the client's tests."""
    path = ":".join(f"{built()}/target/{it}" for it in ("classes", "test-classes", "dependency/*"))
    return ["java", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-cp", path, main_class]


def passes_junit(*selection: str, **env: str) -> None:
    """Runs the selected tests of the client, none of which may be skipped."""
    launcher = java_command("org.junit.platform.console.ConsoleLauncher")
    options = "--fail-if-no-tests", "--disable-banner", "--disable-ansi-colors"
    printed = output(*launcher, "execute", *options, *selection, env=os.environ | env)
    assert " 0 containers skipped" in printed and " 0 tests skipped" in printed, printed


if __name__ == "__main__":
    print(built())
