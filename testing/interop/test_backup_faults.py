"""A backup that succeeds is whole and of one history, whatever happened while it was made."""

# mypy: allow-untyped-defs

import json
import os
import re
import shutil
import signal
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness import BINARY, PATIENCE, Cluster, Process, eventually
from servers import Proxy
from test_backup import KEYS, call, meridian, refusal
from test_postgres import Small

PULL = "/admin/archive/pull"


@contextmanager
def meddled(node, meddle, folder):
    """A cluster file by which commands reach a lone node through a proxy."""

    def relay(request, forward):
        if request.path != "/admin/configuration":
            return meddle(request, forward)
        status, _, body = forward()
        return status, [], body.replace(address.encode(), proxy.address.encode())

    address, file = node.url().removeprefix("http://"), folder / "meddled.toml"
    with Proxy(address, relay) as proxy:
        file.write_text(node.file.read_text().replace(address, proxy.address))
        yield file


def fill(node, size=8):
    writes = [{"entity": key, "set": {"note": os.urandom(size).hex()}} for key in KEYS]
    return max(call(node, "write", **write)["position"] for write in writes)


def manifest(shard):
    file = shard / "manifest.json"
    return json.loads(file.read_text()) if file.exists() else {}


def forgotten(shard):
    return manifest(shard)["forgotten"]


def trim(node, shard):
    """Has a shard forget a new write, under a retention of a second. No other shard is written."""

    def write_and_save():
        written = call(node, "write", entity=key, set={"n": os.urandom(5_000).hex()})
        shutil.rmtree(node.dir.parent / "makes-a-save", ignore_errors=True)
        meridian("backup", "--cluster", node.file, "--to", node.dir.parent / "makes-a-save")
        return written["position"]

    key = manifest(shard)["objects"][0]["first_entity"]
    first = write_and_save()
    eventually("it trims", lambda: write_and_save() and forgotten(shard)["through"] >= first)
    return first


def test_a_backup_that_reaches_only_a_cut_off_region_saves_what_it_can_and_fails(tmp_path):
    with Cluster.demo(tmp_path / "old", "--empty") as old, Proxy("", lambda *_: None) as nowhere:
        kept = call(old, "write", entity=KEYS[0], set={"n": 1})["position"]
        old.run("verify")
        text, file = old.file.read_text(), tmp_path / "west.toml"
        far = (node["api"] for node in old.nodes.values() if node["region"] != "west")
        for nth, address in enumerate(far):
            text = text.replace(f'"{address}"', f'"127.0.0.1:{"0" * nth}{nowhere.server_port}"')
        file.write_text(text)
        with old.fault("cut", "west"):
            call(old, "write", entity=KEYS[0], set={"n": 2}, timeout_ms=60_000)
            said = refusal("backup", "--cluster", file, "--to", tmp_path / "backup")
    assert "may lack acked writes" in said
    assert meridian("backup", "--check", tmp_path / "backup")["position"] == kept


def test_a_first_backup_that_outlasts_the_retention_restores(tmp_path):
    def trim_before_the_second_shard(request, forward):
        if request.path != PULL:
            return forward()
        shard = json.loads(request.body)["from"]["peer"]["Store"]["shard"]
        with in_turn:
            if len(pulled) == 1 and shard not in pulled:
                later.append(trim(old, old.dir / f"archive-{shard}"))
            pulled.add(shard)
            return forward()

    in_turn, pulled, later, backup = threading.Lock(), set(), [], tmp_path / "backup"
    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        old.run("reshard", "--archive", "2")
        old.run("retention", "set", "1s")
        fill(old)
        with meddled(old, trim_before_the_second_shard, tmp_path) as file:
            assert "error" not in meridian("backup", "--cluster", file, "--to", backup)
        through = new.run("restore", "--no-erasures", "--from", backup)["restored_through"]
        assert through >= later[0]
        restored, expected = (call(it, "read", entities=KEYS, at=through) for it in (new, old))
        assert restored["entities"] == expected["entities"]


def test_an_unfinished_backup_is_not_finished_with_other_shards(tmp_path):
    def kill_at_the_first_pull(request, forward):
        return first.signal(signal.SIGKILL) if request.path == PULL else forward()

    with Cluster.alone(tmp_path / "old") as old:
        fill(old)
        words = "backup", "--to", tmp_path / "backup", "--cluster"
        with meddled(old, kill_at_the_first_pull, tmp_path) as file:
            first = Process([BINARY, *words, file], tmp_path / "first.log")
            with first:
                assert first.child.wait(PATIENCE) == -signal.SIGKILL
        old.run("reshard", "--archive", "2")
        assert "other shards" in refusal(*words, old.file)
        # Release 0.2.0 wrote no such file.
        (tmp_path / "backup/source.json").unlink()
        assert "other shards" in refusal(*words, old.file)


def test_a_backup_that_has_lost_a_shard_is_not_extended(tmp_path):
    with Cluster.alone(tmp_path / "old") as old:
        fill(old)
        old.run("backup", "--to", tmp_path / "backup")
        shutil.rmtree(tmp_path / "backup/shard-0")
        assert "has lost" in refusal("backup", "--to", tmp_path / "backup", "--cluster", old.file)


def test_a_late_summary_does_not_set_a_backup_on_s3_back(s3, own, tmp_path):
    def overtake(request, forward):
        if request.command == "PUT" and request.path.endswith("backup.json") and not later:
            later.append(fill(old))
            meridian(*words, env=s3.env)
        return forward()

    url = f"s3://{s3.BUCKET}/{own}backup"
    with Proxy(s3.url, overtake) as proxy, Cluster.alone(tmp_path) as old:
        words = "backup", "--to", url, "--cluster", old.file
        for _ in "the first summary", "a later one":
            later = []
            fill(old)
            slow = meridian(*words, env=s3.env | {"AWS_ENDPOINT": f"http://{proxy.address}"})
            assert [meridian("backup", "--check", url, env=s3.env)["position"]] == later
            assert "error" not in slow


@contextmanager
def uncounted_archive(
    tmp_path: Path, shards: int, env: dict[str, str] | None = None
) -> Iterator[Cluster]:
    """A lone node whose archive was resharded after a trim, and so has no checksum."""
    with Cluster.alone(tmp_path / "first") as first:
        fill(first)
        first.run("backup", "--to", tmp_path / "makes-a-save")
        first.run("retention", "set", "1s")
        trim(first, first.dir / "archive-0")
        first.run("backup", "--to", tmp_path / "trimmed")
    with Cluster.alone(tmp_path / "old", env=env) as old:
        # The log has none of that history, so the new shards replay the trimmed archive.
        old.run("restore", "--no-erasures", "--from", tmp_path / "trimmed")
        old.run("reshard", "--archive", str(shards))
        yield old


def test_an_archive_with_no_checksum_extends_no_backup_of_a_lost_branch(tmp_path):
    backup = tmp_path / "backup"
    with uncounted_archive(tmp_path, shards=2) as old:
        old.run("backup", "--to", backup)
        assert forgotten(backup / "shard-0")["is_uncounted"]
        old.kill()
        shutil.copytree(old.dir, tmp_path / "earlier")
        lost = fill(old.start())
        old.run("backup", "--to", backup)
        old.kill()
        shutil.rmtree(old.dir)
        (tmp_path / "earlier").rename(old.dir)
        words = "backup", "--cluster", old.start().file, "--to", backup
        assert "has lost" in refusal(*words)
        for _ in range(4):
            fill(old)
        assert "has lost" in refusal(*words)
    assert meridian("backup", "--check", backup)["position"] == lost


def test_an_empty_backup_that_the_retention_outruns_says_so(tmp_path):
    with Cluster.alone(tmp_path / "old") as old:
        words = "backup", "--cluster", old.file, "--to", tmp_path / "backup"
        assert meridian(*words)["position"] == 0
        fill(old)
        old.run("backup", "--to", tmp_path / "makes-a-save")
        old.run("retention", "set", "1s")
        last = trim(old, old.dir / "archive-0")
        assert "has forgotten" in refusal(*words)
        assert meridian("backup", "--check", words[-1])["position"] >= last


def test_two_restores_of_one_history_do_not_mix_their_chunks(tmp_path):
    def overtake(request, forward):
        """The second restore comes as far as the first has, and is killed."""
        if request.path.endswith("/stage") and b'"number":1,' in request.body:
            if second.child:
                return second.signal(signal.SIGKILL)
            second.start().child.wait(PATIENCE)
        return forward()

    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        fill(old)
        old.run("backup", "--to", tmp_path / "backup")
        words = "restore", "--no-erasures", "--from", tmp_path / "backup", "--cluster"
        with meddled(new, overtake, tmp_path) as file:
            second = Process([BINARY, *words, file], tmp_path / "second.log")
            assert "another restore" in refusal(*words, file)
        assert "error" not in meridian(*words, new.file)


def test_a_restore_does_not_succeed_while_a_region_takes_the_log_for_empty(tmp_path):
    with Cluster.alone(tmp_path / "old") as old:
        fill(old)
        old.run("backup", "--to", tmp_path / "backup")
    with Cluster.demo(tmp_path / "new", "--empty") as new:
        words = "restore", "--no-erasures", "--from", tmp_path / "backup", "--cluster", new.file
        with new.fault("cut", "west"):
            call(new, "read", entities=KEYS, latest=True, timeout_ms=60_000)
            assert "west has not heard" in refusal(*words)
        eventually("the demo is healthy", new.is_healthy)
        assert "error" not in meridian(*words)


def test_nor_while_one_gateway_does(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path / "old", attributes="") as old:
        fill(old)
        old.run("backup", "--to", tmp_path / "backup")
    with ExitStack() as stack:
        new = Small(tmp_path / "new", stack, "")
        spare = new.add("spare", roles=["gateway"])
        new.describe(["main", "spare"])
        for node in new.main, spare:
            stack.enter_context(node)
        new.run("init", "--found")
        spare.kill()
        words = "restore", "--no-erasures", "--from", tmp_path / "backup", "--cluster", new.file
        said = refusal(*words)
        assert "the gateway on spare" in said
        spare.start()
        assert "error" not in meridian(*words)
        assert "error" not in meridian(*words, "--at", re.findall("`--at ([0-9]+)`", said)[0])
