"""Backups of archives that have no checksum, and restores that left no former log."""

import json
import re
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness import ROOT, Cluster, eventually
from test_backup import call, meridian, refusal
from test_backup_faults import meddled, uncounted_archive
from test_restore import outcome, pay, write

LEAP = 1_000_000
"""Only a new timeline takes so many positions."""


def test_a_join_is_found_after_a_write_whose_timeline_the_backup_lacks(tmp_path: Path) -> None:
    def ask_nothing_of_the_log(request: Any, forward: Callable[[], Any]) -> Any:
        """As release 0.2.0 did."""
        if request.path in ("/v1/read", "/v1/history"):
            body = {k: v for k, v in json.loads(request.body).items() if k != "bookmark"}
            request.body = json.dumps(body, separators=(",", ":")).encode().ljust(len(request.body))
        return forward()

    source, steps = ROOT / "crates/cli/tests/processes/stepped_date.c", tmp_path / "steps"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "date.so", source], check=True)
    env = {"LD_PRELOAD": str(tmp_path / "date.so"), "STEPS": str(steps)}
    words = "backup", "--to", tmp_path / "backup", "--cluster"
    with uncounted_archive(tmp_path, shards=2, env=env) as old:
        write(old, 1)
        old.run(*words[:-1])
        old.kill()
        shutil.copytree(old.dir, tmp_path / "earlier")
        lost = write(old.start(), 2)
        # A step of the date begins a timeline as an election does, and makes no store save.
        steps.write_bytes(bytes(10))
        probe = {"conditions": [{"entity": "-", "attribute": "n", "equals": 1}], "writes": []}
        eventually(
            "it leaps", lambda: call(old, "transact", **probe).get("position", 0) > lost + LEAP
        )
        old.run(*words[:-1])
        old.kill()
        shutil.rmtree(old.dir)
        (tmp_path / "earlier").rename(old.dir)
        write(old.start(), 3)
        with meddled(old, ask_nothing_of_the_log, tmp_path) as file:
            assert "error" not in meridian(*words, file)
        assert f"after position {lost} the backup mixes" in refusal(*words, old.file)


def test_a_cluster_that_release_0_2_0_restored_runs_no_resend_again(tmp_path: Path) -> None:
    def drop_the_former_log(request: Any, forward: Callable[[], Any]) -> Any:
        """Release 0.2.0 logged none."""
        if request.path == "/v1/import":
            recipe = re.sub(";.*", "", json.loads(request.body)["recipe"])
            request.body = json.dumps({"recipe": recipe}).encode().ljust(len(request.body))
        return forward()

    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        pay(old, 1)
        old.run("backup", "--to", tmp_path / "backup")
        with meddled(new, drop_the_former_log, tmp_path) as file:
            assert "error" not in meridian(
                "restore", "--no-erasures", "--from", tmp_path / "backup", "--cluster", file
            )
        assert outcome(pay(new, 1)) == "too_old"
