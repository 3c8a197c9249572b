"""Opens clusters that 0.2.0 had changed, or was changing, and restores that release's backup."""

import fcntl
import json
import shutil
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import BINARY, eventually
from old_site import Site
from test_old_data import Comparison, assert_covers, unpack


@pytest.fixture
def folder(tmp_path: Path) -> Iterator[Path]:
    """A changed cluster's addresses are fixed, so all runs on one machine take turns."""
    with Path(tempfile.gettempdir(), "meridian-old-changes.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield tmp_path / "0183e45e"
    for path in tmp_path.glob("*/*/"):
        if path.is_dir():
            shutil.rmtree(path)


def test_a_restored_trimmed_resharded_and_shrunk_cluster_opens_whole(folder: Path) -> None:
    with Site(BINARY, unpack("changed", folder)) as site:
        comparison = Comparison(site)
        assert comparison.is_trimmed
        # Release 0.2.0 restored it, so an id with no stamp may have run in its source.
        site.stamp = comparison.old["calls"][-1]["answer"]["stamp"]
        comparison.run()

        site.until("upgrade", "finish")
        site.stop(signal.SIGKILL)
        site.start()
        comparison.check_everything()
        site.stamp = None
        unstamped = {"entity": "a", "set": {"n": 1}, "id": {"client": "source", "sequence": 1}}
        assert site.settle({"verb": "write", "body": unstamped})["error"]["code"] == "too_old"


def test_a_cluster_that_was_killed_during_a_move_opens_whole_and_finishes_it(folder: Path) -> None:
    with Site(BINARY, unpack("moving", folder)) as site:
        comparison = Comparison(site)
        site.start()
        leaver = next(it for it in site.processes if "east-3" in it.command)
        site.processes.remove(leaver)
        eventually("the node is removed, and stops", lambda: leaver.child.poll() is not None)
        assert leaver.child.returncode == 0
        comparison.check_everything()


def test_a_backup_restores_with_its_histories(folder: Path) -> None:
    shutil.rmtree(unpack("backup", folder) / "bare")
    old = json.loads((folder / "answers.json").read_text())
    with Site(BINARY, folder) as site:
        site.start("--indexed=status,destination,weight,sealed", "--text=description")
        site.until_healthy()
        checked = site.run("backup", "--check", str(folder / "backup"))
        assert checked.returncode == 1
        assert "every file matches its checksum" in checked.stdout + checked.stderr
        done = site.run("restore", "--vouch", "--from", str(folder / "backup"))
        assert done.returncode == 0, done.stderr
        bookmark = site.ask("read", entities=["-"], latest=True)["bookmark"]
        assert_covers({"entities": site.state(0, bookmark)[1]}, {"entities": old["state"]}, "it")
        for asked in old["asked"]:
            if asked["verb"] == "history" and "page" not in asked["body"]:
                answer = site.ask("history", **asked["body"] | {"bookmark": bookmark})
                assert_covers(answer["changes"], asked["answer"]["changes"], str(asked["body"]))
        assert site.ask("verify", timeout_ms=60_000)["agree"]
