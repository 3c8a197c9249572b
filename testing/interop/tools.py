"""Other people's programs: a browser, an S3 server, and Prometheus's own checker."""

import fcntl
import os
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

from playwright.sync_api import expect, sync_playwright

from harness import BINARY, PATIENCE

TOOLS = BINARY.parent.parent / "tools"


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


def promtool():
    """Its package is only unpacked, since installing that would start a server."""

    def find():
        return shutil.which("promtool") or shutil.which("promtool", path=TOOLS / "usr/bin")

    if not find():
        apt("(apt-get download promtool || apt-get download prometheus) && dpkg -x prom*.deb .")
    assert find(), "install promtool, which comes with Prometheus"
    return find()


def seaweedfs() -> Path:
    """conda-forge's build, since Debian has none."""
    home = TOOLS / "seaweedfs"
    TOOLS.mkdir(parents=True, exist_ok=True)
    with (TOOLS / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (home / "bin/weed").exists():
            installer = next(
                filter(None, map(shutil.which, ["micromamba", "mamba", "conda"])), None
            )
            assert installer, "install micromamba, which then installs the S3 server"
            source = "--override-channels", "-c", "conda-forge", "seaweedfs=4.18"
            subprocess.run([installer, "create", "-qy", "-p", home, *source], check=True)
    return home / "bin/weed"


@contextmanager
def browser_page(**screen):
    complaints = []

    def hear(message):
        if "Content Security Policy" in message.text:
            complaints.append(message.text)

    expect.set_options(timeout=PATIENCE * 1_000)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium())
        page = browser.new_page(ignore_https_errors=True, **screen)
        page.set_default_timeout(PATIENCE * 1_000)
        page.on("pageerror", complaints.append)
        page.on("console", hear)
        yield page
        browser.close()
    assert complaints == []


if __name__ == "__main__":
    print(chromium(), promtool(), seaweedfs())
