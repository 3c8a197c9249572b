"""Builds the Java client and the Kafka connector once, for all the test processes that need them.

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


def mvn(*arguments: str, cwd: Path) -> str:
    repository = f"-Dmaven.repo.local={TOOLS / 'maven'}"
    return output(maven(), "-B", "-ntp", repository, *arguments, cwd=cwd)


def build_once(sources: Path, build: Path, *goals: str, basis: bytes = b"") -> Path:
    """Builds again if the sources or the basis have changed. Gives the build's marker file."""
    digest = hashlib.sha256(basis)
    for file in [sources / "pom.xml", *sorted(filter(Path.is_file, sources.glob("src/**/*")))]:
        digest.update(bytes(file) + file.read_bytes())
    finished = build / digest.hexdigest()
    TOOLS.mkdir(parents=True, exist_ok=True)
    with (TOOLS / "java.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not finished.exists():
            shutil.rmtree(build, ignore_errors=True)
            shutil.copytree(sources, build, ignore=shutil.ignore_patterns("target"))
            mvn(*goals, "dependency:copy-dependencies", cwd=build)
            finished.touch()
    return finished


def build_client() -> Path:
    return build_once(ROOT / "clients/java", TOOLS / "java", "-DskipTests", "install")


@cache
def built() -> Path:
    """The folder of the project, whose jar is installed and whose tests are compiled."""
    return build_client().parent


@cache
def built_connector() -> Path:
    """The folder of the Kafka connector, which has its plugin and Kafka's own jars."""
    sources, build = ROOT / "clients/kafka-connect", TOOLS / "kafka-connect"
    return build_once(sources, build, "-DskipTests", "package", basis=bytes(build_client())).parent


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
    print(built(), built_connector())
