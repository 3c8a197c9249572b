"""Opens clusters that a release had changed, or was changing, and restores its backup."""

import fcntl
import json
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import BINARY, eventually
from old_site import RELEASES, Site
from test_old_data import Comparison, assert_covers, unpack


@pytest.fixture(params=RELEASES[1:])
def folder(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Path]:
    """A changed cluster's addresses are fixed, so all runs on one machine take turns."""
    # Not in `TMPDIR`, since `cargo xtask` gives each run its own.
    with Path("/tmp/meridian-old-changes.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield tmp_path / request.param
    for path in tmp_path.glob("*/*/"):
        if path.is_dir():
            shutil.rmtree(path)


def test_a_restored_trimmed_resharded_and_shrunk_cluster_opens_whole(folder: Path) -> None:
    with Site(BINARY, unpack("changed", folder)) as site:
        comparison = Comparison(site)
        assert comparison.is_trimmed
        if folder.name == "0183e45e":
            # Release 0.2.0 restored it, so any id with no stamp may have run in its source.
            site.stamp = comparison.old["calls"][-1]["answer"]["stamp"]
        comparison.run()
        comparison.finish_upgrade()

        site.stamp = None
        source = "source" if folder.name == "0183e45e" else "scanner"
        unstamped = {"entity": "a", "set": {"n": 1}, "id": {"client": source, "sequence": 1}}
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
        indexes = "--indexed=status,destination,weight,sealed", "--text=description"
        site.start(*indexes, "--transactional=holder,slot")
        site.until_healthy()
        checked = site.run("backup", "--check", str(folder / "backup"))
        needs_vouch = folder.name in ("0183e45e", "392a65a0")
        assert checked.returncode == int(needs_vouch), checked.stderr
        assert (
            not needs_vouch or "every file matches its checksum" in checked.stdout + checked.stderr
        )
        done = site.run(
            "restore", "--no-erasures", *["--vouch"] * needs_vouch, "--from", str(folder / "backup")
        )
        assert done.returncode == 0, done.stderr
        bookmark = site.ask("read", entities=["-"], latest=True)["bookmark"]
        assert_covers({"entities": site.state(0, bookmark)[1]}, {"entities": old["state"]}, "it")
        for asked in old["asked"]:
            if asked["verb"] == "history" and "page" not in asked["body"]:
                answer = site.ask("history", **asked["body"] | {"bookmark": bookmark})
                assert_covers(answer["changes"], asked["answer"]["changes"], str(asked["body"]))
        assert site.ask("verify", timeout_ms=60_000)["agree"]
