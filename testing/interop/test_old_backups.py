"""A restore goes neither by what release 0.2.0 may have spoiled, nor into its edition."""

import json
from contextlib import ExitStack
from pathlib import Path

from harness import Cluster
from test_backup import call, meridian, refusal
from test_backup_faults import fill, uncounted_archive
from test_postgres import Small
from test_restore import write


def crc32c(crc: int, data: bytes) -> int:
    crc ^= 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def finish_as_the_last_release(backup: Path) -> None:
    file = json.loads((backup / "backup.json").read_text())
    file["backup"].pop("is_verified", None)
    file["crc32c"] = crc32c(file["format"], json.dumps(file["backup"]).encode())
    (backup / "backup.json").write_text(json.dumps(file))


def test_an_old_backup_with_checksums_needs_no_word(tmp_path: Path) -> None:
    backup = tmp_path / "backup"
    with Cluster.alone(tmp_path / "old") as old:
        old.run("reshard", "--archive", "3")
        fill(old)
        old.run("backup", "--to", backup)
        last = fill(old.restart())
        old.run("backup", "--to", backup)
    finish_as_the_last_release(backup)
    assert meridian("backup", "--check", backup)["position"] == last
    restored = meridian("restore", "--from", backup, "--dir", tmp_path / "new")
    assert restored["restored_through"] == last


def test_an_archive_with_no_checksum_verifies_no_old_backup(tmp_path: Path) -> None:
    with uncounted_archive(tmp_path, shards=3) as old:
        words = "backup", "--cluster", old.file, "--to", tmp_path / "backup"
        for _ in "this build begins it", "and extends it":
            assert "error" not in meridian(*words)
        finish_as_the_last_release(tmp_path / "backup")
        last = write(old, 1)
        assert "stays unverified" in refusal(*words)
    restore = "restore", "--from", tmp_path / "backup", "--dir", tmp_path / "new"
    assert "unverified" in refusal("backup", "--check", tmp_path / "backup")
    assert "unverified" in refusal(*restore)
    assert meridian(*restore, "--vouch")["restored_through"] == last


def test_no_restore_goes_into_an_edition_that_would_run_a_resend_again(tmp_path: Path) -> None:
    request = {"entity": "a", "set": {"n": 1}, "id": {"client": "depot", "sequence": 1}}
    with Cluster.alone(tmp_path / "old") as old:
        assert "error" not in call(old, "write", **request)
        old.run("backup", "--to", tmp_path / "backup")
    with ExitStack() as stack:
        new = Small(tmp_path / "new", stack, "")
        new.describe(["main"])
        new.file.write_text(new.file.read_text().replace("edition = 2", "edition = 1"))
        stack.enter_context(new.main)
        new.run("init", "--found")
        restore = "restore", "--from", tmp_path / "backup", "--cluster", new.file
        assert "upgrade finish" in refusal(*restore)
        new.run("upgrade", "finish")
        assert "error" not in meridian(*restore)
        assert call(new, "write", **request)["error"]["code"] == "too_old"
