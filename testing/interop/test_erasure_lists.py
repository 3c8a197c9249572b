"""A restore and `erase --from` repeat just the erasures that a cluster lacks, or refuse a list."""

import json
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from meridian import update

from harness import BINARY, Cluster
from test_backup import call, meridian, refusal
from test_backup_faults import meddled
from test_erasure import listed, run, story
from test_old_backups import crc32c
from test_purge import Secret

KEY = "person/7"


def erase(cluster: Cluster, year: int) -> str:
    """Returns the line that a list has for the erasure."""
    date = f"{year}-01-01T00:00:00.000000Z"
    done = call(cluster, "transact", writes=[{"entity": KEY, "erase": True, "erased_at": date}])
    return json.dumps({"entity": KEY, "erased_at": date, "position": done["position"]}) + "\n"


def put(cluster: Cluster, key: str = KEY, name: str = "Ada") -> Any:
    return call(cluster, "write", entity=key, set={"name": name}, ack="global")["position"]


def has(cluster: Cluster, key: str = KEY) -> bool:
    return bool(call(cluster, "read", entities=[key], latest=True)["entities"][key])


def restore(cluster: Cluster, backup: Path, source: Path, *words: str) -> Any:
    return meridian(
        "restore", "--cluster", cluster.file, "--from", backup, "--erasures", source, *words
    )


def refused(cluster: Cluster, backup: Path, source: Path) -> Any:
    return restore(cluster, backup, source)["error"]["message"]


def test_what_follows_the_last_erasure_stays_though_an_earlier_has_a_later_date(
    tmp_path: Path,
) -> None:
    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        (tmp_path / "list").write_text(erase(old, 2021) + erase(old, 2020))
        put(old)
        old.run("backup", "--to", tmp_path / "backup")
        assert restore(new, tmp_path / "backup", tmp_path / "list")["erased_again"] == 0
        assert old.run("erase", "--from", tmp_path / "list")["erased"] == 0
        assert has(new) and has(old)


@pytest.mark.parametrize("source", ["newer", "saved", "bare"])
def test_a_second_erasure_of_the_same_date_needs_a_vouch(tmp_path: Path, source: str) -> None:
    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        erase(old, 2020)
        put(old)
        old.run("backup", "--to", tmp_path / "backup")
        (tmp_path / "bare").write_text(erase(old, 2020))
        if source != "bare":
            command = ["backup"] if source == "newer" else ["erasure", "list"]
            old.run(*command, "--to", tmp_path / source)
        sources = tmp_path / "backup", tmp_path / source
        assert "is a new one" in refused(new, *sources)
        assert restore(new, *sources, "--vouch-erasures")["erased_again"] == 1
        assert not has(new)


def test_a_repeat_after_a_rollback_is_not_taken_for_a_new_erasure(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        put(old)
        old.kill()
        shutil.copytree(tmp_path / "old", tmp_path / "disk")
        old.start()
        old.run("erase", KEY)
        put(old, name="Grace")
        old.run("backup", "--to", tmp_path / "backup")
        old.run("erasure", "list", "--to", tmp_path / "before")
        old.kill()
        shutil.rmtree(tmp_path / "old")
        shutil.copytree(tmp_path / "disk", tmp_path / "old")
        old.start()
        assert old.run("erase", "--from", tmp_path / "before")["erased"] == 1
        old.run("erasure", "list", "--to", tmp_path / "after")
        assert "is a new one" in refused(new, tmp_path / "backup", tmp_path / "after")
        assert restore(new, tmp_path / "backup", tmp_path / "before")["erased_again"] == 0
        assert has(new)


def test_a_restored_clusters_new_erasure_is_not_passed_over(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        put(old)
        old.run("backup", "--to", tmp_path / "monday")
        old.run("erase", KEY)
        put(old, name="Grace")
        old.run("backup", "--to", tmp_path / "tuesday")
        restore(new, tmp_path / "monday", tmp_path / "tuesday")
        new.run("erase", KEY)
        new.run("erasure", "list", "--to", tmp_path / "list")
    with Cluster.alone(tmp_path / "third") as third:
        sources = tmp_path / "tuesday", tmp_path / "list"
        assert "is a new one" in refused(third, *sources)
        assert restore(third, *sources, "--vouch-erasures")["erased_again"] == 1
        assert not has(third)


def test_a_restored_clusters_repeat_is_not_taken_for_a_new_erasure(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        put(old)
        old.run("backup", "--to", tmp_path / "monday")
        old.run("erase", KEY)
        put(old, name="Grace")
        old.run("backup", "--to", tmp_path / "tuesday")
        assert restore(new, tmp_path / "monday", tmp_path / "tuesday")["erased_again"] == 1
        new.run("erasure", "list", "--to", tmp_path / "list")
        new.run("backup", "--to", tmp_path / "wednesday")
        assert old.run("erase", "--from", tmp_path / "list")["erased"] == 0
        (tmp_path / "bare").write_text(run(new, "erasure", "list").stdout)
        assert "new one" in refusal("erase", "--from", tmp_path / "bare", "--cluster", old.file)
        assert has(old)
    for source in "list", "wednesday":
        with Cluster.alone(tmp_path / f"from-{source}") as third:
            assert restore(third, tmp_path / "tuesday", tmp_path / source)["erased_again"] == 0
            assert has(third)


def test_another_clusters_erasures_are_refused(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path / "live") as live, Cluster.alone(tmp_path / "new") as new:
        put(live)
        live.run("backup", "--to", tmp_path / "backup")
        with Cluster.alone(tmp_path / "staging") as staging:
            staging.run("erase", KEY)
            staging.run("backup", "--to", tmp_path / "other")
            assert "not known to be from" in refused(new, tmp_path / "backup", tmp_path / "other")
            staging.run("erasure", "list", "--to", tmp_path / "list")
        assert "not known to be from" in refused(new, tmp_path / "backup", tmp_path / "list")
        said = refusal("erase", "--from", tmp_path / "list", "--cluster", live.file)
        assert "not known to be from" in said and has(live)


def test_a_list_that_is_empty_old_or_cut_short_is_refused(tmp_path: Path) -> None:
    backup, file = tmp_path / "backup", tmp_path / "list"
    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        put(old)
        old.run("backup", "--to", backup)
        file.write_text("")
        assert "is empty" in refused(new, backup, file)
        old.run("erasure", "list", "--to", tmp_path / "early")
        old.run("erase", KEY, "person/8")
        old.run("backup", "--to", tmp_path / "later")
        assert "old or incomplete" in refused(new, tmp_path / "later", tmp_path / "early")
        old.run("erasure", "list", "--to", file)
        whole = file.read_text()
        old.kill()
        assert run(old, "erasure", "list", "--to", file, "--timeout-ms", "200").returncode == 1
        assert file.read_text() == whole
        start, first, second, end = whole.splitlines(keepends=True)
        for text, words in [
            (start + first + second, "cut short"),
            (start + second + end, "had 2 erasures, and has 1"),
            (whole + whole, "after the list's last line"),
        ]:
            file.write_text(text)
            assert words in refused(new, backup, file)
        file.write_text(whole)
        assert restore(new, backup, file)["erased_again"] == 2


def test_an_empty_backup_gets_the_lists_erasures(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        old.run("backup", "--to", tmp_path / "backup")
        (tmp_path / "list").write_text(erase(old, 2020))
        for repeated in 1, 0:
            assert restore(new, tmp_path / "backup", tmp_path / "list")["erased_again"] == repeated
        assert listed(new) == listed(old)
        put(new)
        assert "not empty" in refused(new, tmp_path / "backup", tmp_path / "list")


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_a_list_is_read_as_windows_saves_it(tmp_path: Path, encoding: str) -> None:
    with Cluster.alone(tmp_path) as node:
        put(node, "é")
        (tmp_path / "list").write_bytes('{"entity": "é"}\r\n'.encode(encoding))
        assert node.run("erase", "--from", tmp_path / "list")["erased"] == 1
        assert not has(node, "é")


def test_a_restore_that_is_killed_has_staged_nothing_that_was_erased(tmp_path: Path) -> None:
    def kill_once_logged(request: Any, forward: Callable[[], object]) -> object:
        answer = forward()
        if request.path == "/v1/import":
            running.kill()
        return answer

    earlier, later, kept = Secret(), Secret(), Secret()
    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        put(old, "earlier", earlier.value)
        put(old, KEY, later.value)
        before = put(old, "kept", kept.value)
        old.run("erase", "earlier")
        old.run("backup", "--to", tmp_path / "backup")
        old.run("erase", KEY)
        (tmp_path / "list").write_text(run(old, "erasure", "list").stdout)
        with meddled(new, kill_once_logged, tmp_path) as file:
            words = "--from", tmp_path / "backup", "--erasures", tmp_path / "list"
            running = subprocess.Popen([BINARY, "restore", "--cluster", file, *words])
            assert running.wait() < 0
        assert has(new, "kept") and not has(new)
        past = call(new, "read", entities=["earlier", KEY], at=before)
        assert (past["entities"], past["redacted"]) == ({"earlier": {}, KEY: {}}, True)

        # The list has grown by the time that the command is run again.
        old.run("erase", "other")
        (tmp_path / "list").write_text(run(old, "erasure", "list").stdout)
        assert restore(new, tmp_path / "backup", tmp_path / "list")["erased_again"] == 2
        assert kept.files_in(new.dir) and not earlier.files_in(new.dir) | later.files_in(new.dir)
        with new.client() as client:
            assert story(client, KEY) == ["erased"]
            client.write(update(KEY).set(name="Grace"))


def test_a_backup_that_wrongly_says_it_is_purged_leaves_no_erased_value(tmp_path: Path) -> None:
    erased, summary = Secret(), tmp_path / "backup/backup.json"
    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        put(old, name=erased.value)
        position = old.run("erase", KEY)["position"]
        old.run("backup", "--to", summary.parent)
        file = json.loads(summary.read_text())
        file["backup"]["caveats"]["purged_through"] = position
        file["crc32c"] = crc32c(file["format"], json.dumps(file["backup"]).encode())
        summary.write_text(json.dumps(file))
        new.run("restore", "--from", summary.parent, "--no-erasures")
        assert erased.files_in(summary.parent) and not erased.files_in(new.dir)
        assert new.run("erasure", "status")["unpurged"] == 0


def test_a_cluster_that_lacks_a_transactional_attribute_is_refused(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path / "old") as old:
        put(old)
        old.run("backup", "--to", tmp_path / "backup")
    with Cluster.alone(tmp_path / "new", attributes="--transactional slot") as new:
        words = "restore", "--from", tmp_path / "backup", "--no-erasures", "--cluster", new.file
        assert "--not-transactional holder,truck" in refusal(*words)
        assert "--not-transactional truck" in refusal(*words, "--not-transactional", "holder")
        assert "error" not in meridian(*words, "--not-transactional", "holder,truck")
