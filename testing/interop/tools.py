"""Other people's programs: a browser, servers, compilers, and Prometheus's own checker."""

import fcntl
import os
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from playwright.sync_api import expect, sync_playwright

from harness import BINARY, PATIENCE

TOOLS = BINARY.parent.parent / "tools"


def output(*command: str | Path, **options: Any) -> str:
    """What a program prints. It must succeed."""
    done = subprocess.run(command, capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def apt(command):
    """Test processes take turns, since apt will not wait for another of its kind."""
    TOOLS.mkdir(parents=True, exist_ok=True)
    if os.geteuid() == 0 and shutil.which("apt-get"):
        with (TOOLS / "lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            env = os.environ | {"DEBIAN_FRONTEND": "noninteractive"}
            subprocess.run(f"apt-get update && {command}", shell=True, cwd=TOOLS, env=env)


def chromium():
    def find():
        names = [os.environ.get("CHROMIUM", "chromium"), "chromium-browser", "google-chrome"]
        return next(filter(None, map(shutil.which, names)), None)

    if not find():
        apt("apt-get install -y --no-install-recommends chromium")
    assert find(), "install Chromium or Chrome; if it is not on the path, name it in $CHROMIUM"
    return find()


def unpacked(program: str, download: str) -> str:
    """Its Debian package is only unpacked, since installing that would start a server."""

    def find() -> str | None:
        folders = [os.environ["PATH"], TOOLS / "usr/bin", TOOLS / "usr/sbin"]
        return shutil.which(program, path=os.pathsep.join(map(str, folders)))

    if not find():
        apt(f"rm -f ./*.deb && ({download}) && dpkg -x ./*.deb .")
    assert find(), f"install {program}"
    return find()


def promtool() -> str:
    return unpacked("promtool", "apt-get download promtool || apt-get download prometheus")


def nginx() -> str:
    return unpacked("nginx", "apt-get download nginx")


def pgbouncer() -> str:
    """Its libraries are installed, under whatever names this release of Debian gives them."""
    libraries = "apt-cache depends pgbouncer | awk '/ Depends: lib/ { print $2 }'"
    return unpacked(
        "pgbouncer", f"apt-get install -y --no-upgrade $({libraries}) && apt-get download pgbouncer"
    )


def conda_forge(program: str, *packages: str) -> Path:
    """For what Debian lacks, or has too old a release of."""
    home = TOOLS / packages[0].partition("=")[0]
    TOOLS.mkdir(parents=True, exist_ok=True)
    with (TOOLS / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (home / "bin" / program).exists():
            installer = next(
                filter(None, map(shutil.which, ["micromamba", "mamba", "conda"])), None
            )
            assert installer, f"install micromamba, which then installs {packages[0]}"
            source = "--override-channels", "-c", "conda-forge", *packages
            subprocess.run([installer, "create", "-qy", "-p", home, *source], check=True)
    return home / "bin" / program


def seaweedfs() -> Path:
    return conda_forge("weed", "seaweedfs=4.18")


def toolchain(program: str, is_recent: str, *packages: str) -> Path:
    """The machine's own, if the shell command `is_recent` succeeds."""
    if subprocess.run(is_recent, shell=True, capture_output=True).returncode == 0:
        return Path(shutil.which(program))
    return conda_forge(program, *packages)


def go() -> Path:
    """The package `weak` came with Go 1.24."""
    return toolchain("go", "go list weak", "go-nocgo")


def npm() -> Path:
    is_recent = "npm --version && node -e 'process.exit(+(parseInt(process.versions.node) < 20))'"
    return toolchain("npm", is_recent, "nodejs")


def maven() -> str:
    def find() -> str | None:
        return shutil.which("javac") and shutil.which("mvn")

    if not find():
        apt("apt-get install -y --no-install-recommends maven default-jdk-headless")
    assert find(), "install Maven, and a JDK of release 17 or later"
    return find()


@contextmanager
def browser_page(**screen):
    complaints = []

    def hear(message):
        if "Content Security Policy" in message.text:
            complaints.append(message.text)

    expect.set_options(timeout=PATIENCE * 1_000)
    with sync_playwright() as playwright:
        # A node may be given this port, which is the only one of theirs that Chromium calls unsafe.
        flags = ["--explicitly-allowed-ports=10080"]
        browser = playwright.chromium.launch(executable_path=chromium(), args=flags)
        page = browser.new_page(ignore_https_errors=True, **screen)
        page.set_default_timeout(PATIENCE * 1_000)
        page.on("pageerror", complaints.append)
        page.on("console", hear)
        yield page
        browser.close()
    assert complaints == [], [getattr(it, "stack", it) for it in complaints]


if __name__ == "__main__":
    print(chromium(), promtool(), seaweedfs(), nginx(), pgbouncer(), go(), npm(), maven())
