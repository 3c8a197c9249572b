"""Opens and restores a cluster of release 0.4.0 that has marks, erasures and a purge."""

import fcntl
import json
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from harness import BINARY
from old_site import Site
from test_old_data import Comparison, assert_covers, unpack

PEOPLE = [f"person/{it}" for it in range(8)]


@pytest.fixture
def folder(tmp_path: Path) -> Iterator[Path]:
    """The cluster's addresses are fixed, so all runs on one machine take turns."""
    with Path("/tmp/meridian-old-erasures.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield unpack("erased", tmp_path / "c12d1be9")
    shutil.rmtree(tmp_path / "c12d1be9")


def recorded_marks(folder: Path) -> Any:
    """What that release's scan with marks gave."""
    asked = json.loads((folder / "answers.json").read_text())["asked"]
    return next(it["answer"]["entities"] for it in asked if it["verb"] == "scan")


def names(site: Site, **at: Any) -> dict[str, str]:
    entities = site.ask("read", entities=PEOPLE, **at)["entities"]
    return {key: cells["name"]["value"] for key, cells in entities.items() if "name" in cells}


def test_a_cluster_with_marks_erasures_and_a_purge_opens_whole(folder: Path) -> None:
    with Site(BINARY, folder) as site:
        site.has_marks = True
        comparison = Comparison(site)
        comparison.run()
        comparison.finish_upgrade()
        listed = [json.loads(line) for line in site.until("erasure", "list").splitlines()]
        saved = [json.loads(line) for line in (folder / "erased.jsonl").read_text().splitlines()]
        assert_covers(listed, saved, "the ledger")
        assert [it["entity"] for it in listed] == PEOPLE[:5]

        # The marks still decide.
        for key in ["person/1", "person/6"]:
            site.ask("write", entity=key, set={"name": "late"}, as_of=99)
        kept = {f"person/{it}": f"private-{it}" for it in (5, 6, 7)}
        assert names(site, latest=True) == kept | {"person/2": "second-2"}


@pytest.mark.parametrize(
    ("backup", "erasures"),
    [("after", None), ("before", "erased.jsonl"), ("before", "backup-after")],
)
def test_its_backups_restore_without_what_was_erased(
    folder: Path, backup: str, erasures: str | None
) -> None:
    (folder / "cluster.toml").unlink()
    with Site(BINARY, folder) as site:
        indexes = "--indexed=status,destination,weight,sealed", "--text=description"
        site.start(*indexes, "--transactional=holder,slot")
        site.until_healthy()
        source = ["--erasures", str(folder / erasures)] if erasures else ["--no-erasures"]
        done = site.run("restore", "--from", str(folder / f"backup-{backup}"), *source)
        assert done.returncode == 0, done.stderr

        kept = {f"person/{it}": f"private-{it}" for it in (5, 6, 7)}
        if backup == "after":
            scan = site.ask("scan", prefix="person/", marks=True, latest=True)
            assert_covers(scan, {"entities": recorded_marks(folder)}, "the marks")
            kept["person/2"] = "second-2"
        assert names(site, latest=True) == kept
        for key in PEOPLE[:5]:
            history = site.ask("history", entity=key, latest=True)["changes"]
            assert history[0]["erased"] and "private" not in json.dumps(history), history
        assert site.ask("verify", timeout_ms=60_000)["agree"]


def test_an_export_from_before_a_purge_is_refused_unless_it_may_be_redacted(folder: Path) -> None:
    asked = json.loads((folder / "answers.json").read_text())["asked"]
    before = next(it["body"]["at"] for it in asked if it["body"].get("entities") == PEOPLE)
    with Site(BINARY, folder) as site:
        site.start()
        site.until_healthy()
        export = "export", "--prefix=person/", f"--at={before}", f"--to={folder / 'out'}"
        refused = site.run(*export)
        assert refused.returncode == 1 and "--redacted" in refused.stderr
        assert "exported 5 entities" in site.run(*export, "--redacted").stdout
