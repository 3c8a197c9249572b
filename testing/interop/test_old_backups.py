"""A restore goes neither by what release 0.2.0 may have spoiled, nor into its nodes."""

# mypy: allow-untyped-defs

import json
import re
import threading
import tomllib
from collections.abc import Callable
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import pytest

from harness import Cluster
from test_backup import call, meridian, refusal
from test_backup_faults import uncounted_archive
from test_postgres import Small
from test_restore import write


def crc32c(crc: int, data: bytes) -> int:
    crc ^= 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def finish_as_release_0_2_0(backup: Path) -> None:
    file = json.loads((backup / "backup.json").read_text())
    file["backup"].pop("is_verified", None)
    file["crc32c"] = crc32c(file["format"], json.dumps(file["backup"]).encode())
    (backup / "backup.json").write_text(json.dumps(file))


def begin_as_release_0_2_0(backup: Path) -> None:
    (backup / "source.json").unlink()


@pytest.mark.parametrize("make_old", [begin_as_release_0_2_0, finish_as_release_0_2_0])
def test_an_old_backup_is_not_extended_and_restores_only_with_vouch(
    tmp_path: Path, make_old: Callable[[Path], None]
) -> None:
    backup = tmp_path / "backup"
    with uncounted_archive(tmp_path, shards=3) as old:
        words = "backup", "--cluster", old.file, "--to", backup
        assert "error" not in meridian(*words)
        last = write(old, 1)
        assert "error" not in meridian(*words)
        make_old(backup)
        write(old, 2)
        assert "use a new folder" in refusal(*words)
    restore = "restore", "--no-erasures", "--from", backup, "--dir", tmp_path / "new"
    assert "--vouch" in refusal("backup", "--check", backup)
    assert "--vouch" in refusal(*restore)
    assert meridian(*restore, "--vouch")["restored_through"] == last


def test_a_backup_of_release_0_3_0_needs_one_more_run_or_a_vouch(tmp_path: Path) -> None:
    summary = tmp_path / "backup/backup.json"
    with Cluster.alone(tmp_path) as old:
        write(old, 1)
        old.run("backup", "--to", summary.parent)
        backup = json.loads(summary.read_text())["backup"]
        backup.pop("is_settled", None)
        checksum = crc32c(7, json.dumps(backup).encode())
        summary.write_text(json.dumps({"format": 7, "backup": backup, "crc32c": checksum}))
        assert "--vouch" in refusal("backup", "--check", summary.parent)
        old.run("backup", "--to", summary.parent)
    assert "error" not in meridian("backup", "--check", summary.parent)


def pass_off_as_edition_1(file: Path, stack: ExitStack) -> Path:
    """Returns a cluster file by which its one node says that it writes edition 1, as 0.2.0 does."""
    api = tomllib.loads(file.read_text())["nodes"][0]["api"]

    class Front(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            answer = httpx.get(f"http://{api}{self.path}", trust_env=False).json()
            if self.path == "/admin/status":
                answer["editions"] = {"newest": 1, "required": 1, "written": 1}
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

    front = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Front))
    threading.Thread(target=front.serve_forever).start()
    stack.callback(front.shutdown)
    fronted = file.with_name("fronted.toml")
    fronted.write_text(file.read_text().replace(api, f"127.0.0.1:{front.server_port}"))
    return fronted


def test_no_restore_goes_into_an_edition_that_would_run_a_resend_again(tmp_path: Path) -> None:
    request = {"entity": "a", "set": {"n": 1}, "id": {"client": "depot", "sequence": 1}}
    with Cluster.alone(tmp_path / "old", attributes="") as old:
        assert "error" not in call(old, "write", **request)
        old.run("backup", "--to", tmp_path / "backup")
    with ExitStack() as stack:
        new = Small(tmp_path / "new", stack, "")
        new.describe(["main"])
        new.file.write_text(re.sub(r"edition = \d+", "edition = 1", new.file.read_text()))
        stack.enter_context(new.main)
        new.run("init", "--found")
        restore = "restore", "--no-erasures", "--from", tmp_path / "backup", "--cluster"
        assert "upgrade finish" in refusal(*restore, pass_off_as_edition_1(new.file, stack))
        assert "error" not in meridian(*restore, new.file)
        assert call(new, "write", **request)["error"]["code"] == "too_old"
