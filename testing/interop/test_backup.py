"""Backups of running clusters, and the clusters that are restored from them."""

import json
import os
import random
import shutil
import signal
import subprocess
import tarfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import httpx
import pytest
from meridian import remove, update

from harness import BINARY, PATIENCE, ROOT, Cluster, Process, eventually, repeating, settled
from servers import S3, Proxy
from test_docs import examples

Json = dict[str, Any]
KEYS = [f"shipment/{n}" for n in range(24)]


def meridian(*words: object, env: dict[str, str] | None = None) -> Json:
    command = [str(word) for word in (BINARY, *words, "--json")]
    env = os.environ | (env or {})
    done = subprocess.run(command, capture_output=True, text=True, timeout=2 * PATIENCE, env=env)
    answer = json.loads(done.stdout)
    assert done.returncode == ("error" in answer), done.stderr
    return answer


def refusal(*words: object, env: dict[str, str] | None = None) -> str:
    return meridian(*words, env=env)["error"]["message"]


def call(cluster: Cluster, name: str, **body: object) -> Json:
    """Its first answer that is final."""

    def attempt() -> Json | None:
        answer = httpx.post(f"{cluster.url()}/v1/{name}", json=body, timeout=PATIENCE)
        return None if answer.status_code in (429, 503) else answer.json()

    return eventually(f"{name} is answered", attempt)


def answers(cluster: Cluster, **snapshot: object) -> Json:
    """The values with their versions, and the histories with their times and origins."""
    histories = {
        key: call(cluster, "history", entity=key, limit=10_000, **snapshot)["changes"]
        for key in KEYS
    }
    return {"read": call(cluster, "read", entities=KEYS, **snapshot)["entities"]} | histories


def changer(cluster: Cluster, region: str | None, acked: list[int]) -> Callable[[], None]:
    client = cluster.client(region)

    def change() -> None:
        one, other = random.sample(KEYS, 2)
        status = random.choice(["held", "late", None])
        acked.append(settled(client, lambda: client.write(update(one).set(status=status))))
        first = remove(one) if random.random() < 0.2 else update(one).set(weight=random.random())
        settled(client, lambda: client.write_if([], [first, update(other).add(scans=1)]))

    return change


@pytest.fixture
def backed_up(tmp_path: Path) -> Iterator[tuple[Cluster, Path]]:
    """A lone node that has an import and some writes, and its backup."""
    with Cluster.alone(tmp_path / "old") as old:
        old.load(1_000)
        change = changer(old, None, [])
        for _ in range(10):
            change()
        old.run("backup", "--to", tmp_path / "backup")
        yield old, tmp_path / "backup"


def test_a_backup_under_load_and_faults_restores_three_positions_exactly(tmp_path: Path) -> None:
    acked: list[int] = []
    backup, moments = tmp_path / "backup", []
    with Cluster.demo(tmp_path / "old") as old:
        changers = [changer(old, region, acked) for region in ("east", "central", "west")]
        with repeating(*changers):
            for kind, target in ("kill", "east/archive"), ("cut", "west"), ("pause", "merger"):
                enough = len(acked) + 20
                eventually("more is acked", lambda enough=enough: len(acked) > enough)
                with old.fault(kind, target):
                    before = max(acked)
                    assert old.run("backup", "--to", backup)["position"] >= before
                eventually("the demo is healthy", old.is_healthy)
                read = call(old, "read", entities=KEYS, latest=True)
                at = read["position"]
                held = call(old, "search", where={"status": "late"}, limit=10_000, at=at)
                moments.append((at, answers(old, at=at) | {"read": read["entities"]}, held))
            old.run("backup", "--to", backup, "--region", "west")
    assert meridian("backup", "--check", backup)["position"] >= moments[-1][0]

    for at, expected, held in moments:
        new = Cluster.alone(tmp_path / str(at))
        restored = meridian(
            "restore", "--no-erasures", "--from", backup, "--at", at, "--dir", new.dir
        )
        assert restored["restored_through"] == at
        with new:
            assert answers(new) == expected
            first, earliest, _ = moments[0]
            assert answers(new, at=first) == earliest
            found = call(new, "search", where={"status": "late"}, limit=10_000)
            # Hits come shard by shard, and this cluster has other shards.
            assert sorted(found["entities"]) == sorted(held["entities"])
            assert new.run("verify")["agree"]


def test_a_backup_fills_an_empty_cluster_of_three_regions_and_two_stripes(
    backed_up: tuple[Cluster, Path], tmp_path: Path
) -> None:
    old, backup = backed_up
    with Cluster.demo(tmp_path / "new", "--empty") as new:
        new.run("restore", "--no-erasures", "--from", backup)
        assert answers(new) == answers(old)
        # A node that loses its disk is refilled by the others, with no backup to read.
        backup.rename(tmp_path / "gone")
        with new.fault("wipe", "archive"):
            changer(new, "central", [])()
        eventually("the demo is healthy", new.is_healthy)
        assert new.run("verify")["agree"]
        new.run("backup", "--to", tmp_path / "second")
        expected = answers(new, latest=True)
    with Cluster.demo(tmp_path / "third", "--empty") as third:
        third.run("restore", "--no-erasures", "--from", tmp_path / "second")
        assert answers(third) == expected


def test_a_restore_indexes_the_attributes_of_the_new_cluster_and_not_the_old(
    backed_up: tuple[Cluster, Path], tmp_path: Path
) -> None:
    old, backup = backed_up
    for key, dock in zip(KEYS, ["north", "south", "north"], strict=False):
        call(old, "write", entity=key, set={"dock": dock})
    assert call(old, "search", where={"dock": "north"})["error"]["code"] == "invalid"
    assert "entities" in call(old, "search", where={"status": "late"})
    old.run("backup", "--to", backup)
    with Cluster.alone(tmp_path / "new", attributes="--indexed dock") as new:
        new.run(
            "restore", "--no-erasures", "--from", backup, "--not-transactional=slot,truck,holder"
        )
        assert answers(new) == answers(old)
        assert call(new, "search", where={"dock": "north"})["entities"] == [KEYS[0], KEYS[2]]
        assert call(new, "search", where={"status": "late"})["error"]["code"] == "invalid"


def test_nothing_that_a_client_has_from_the_old_cluster_is_trusted(
    backed_up: tuple[Cluster, Path], tmp_path: Path
) -> None:
    old, backup = backed_up
    with Cluster.alone(tmp_path / "new") as new:
        kept = call(old, "write", entity="slot/1", set={"n": 1})
        # The old log's positions are now past those that the new one would begin with.
        old.restart()
        lost = [call(old, "write", entity="slot/1", set={"n": n}) for n in (2, 3)]
        old.run("backup", "--to", backup)
        lost.append(call(old, "write", entity="slot/1", set={"n": 4}))
        time = call(old, "history", entity="slot/1")["changes"][0]["time"]
        restored = new.run("restore", "--no-erasures", "--from", backup, "--at-time", time)
        assert restored["restored_through"] == kept["position"]
        for n in range(5):
            call(new, "write", entity="slot/2", set={"n": n})

        def claim(position: int) -> str:
            reads = [{"entity": "slot/1", "attributes": ["n"], "position": position}]
            writes = [{"entity": "slot/1", "set": {"holder": "me"}}]
            answer = call(new, "transact", reads=reads, writes=writes)
            return answer.get("outcome") or answer["error"]["code"]

        assert [claim(it["position"]) for it in lost] == ["invalid"] * 3
        assert [claim(0), claim(kept["position"])] == ["expired"] * 2
        for it in kept, *lost:
            read = call(new, "read", entities=["slot/1"], bookmark=it["bookmark"])
            assert read["error"]["code"] == "invalid"
        watch = httpx.get(f"{new.url()}/v1/watch?after=1", timeout=PATIENCE)
        assert "too_old" in watch.text
        read = call(new, "read", entities=["slot/1"])
        assert read["entities"] == {"slot/1": {"n": {"value": 1, "version": kept["position"]}}}
        assert call(new, "read", entities=["slot/1"], at_time=time)["position"] == kept["position"]
        assert claim(read["position"]) == "committed"


def test_a_damaged_backup_is_refused_and_leaves_the_cluster_empty(
    backed_up: tuple[Cluster, Path], tmp_path: Path
) -> None:
    old, backup = backed_up
    victim = max(backup.rglob("*.parquet"))
    sound = victim.read_bytes()
    with Cluster.alone(tmp_path / "new") as new:
        restore = "restore", "--no-erasures", "--from", backup, "--cluster", new.file
        for damage in lambda: victim.write_bytes(b"Q" + sound[1:]), victim.unlink:
            damage()
            assert victim.name in refusal("backup", "--check", backup)
            assert victim.name in refusal(*restore)
            assert call(new, "read", entities=KEYS, latest=True)["position"] == 0
        victim.write_bytes(sound)
        assert meridian(*restore) == meridian(*restore)
        assert answers(new) == answers(old)
        assert "not empty" in refusal(*restore, "--at", 1)
        assert "another cluster" in refusal("backup", "--to", backup, "--cluster", new.file)
    assert "not empty" in refusal(
        "restore", "--no-erasures", "--from", backup, "--cluster", old.file
    )


def test_a_backup_on_s3_copies_only_what_it_lacks_after_a_kill(
    s3: S3, own: str, tmp_path: Path
) -> None:
    def kill_at_the_third_object(request: Any, forward: Callable[[], Any]) -> Any:
        if request.command == "PUT" and ".parquet" in request.path:
            puts.append(request.path)
            if len(puts) == 3:
                return first.signal(signal.SIGKILL)
        return forward()

    puts: list[str] = []
    url = f"s3://{s3.BUCKET}/{own}backup"
    with Proxy(s3.url, kill_at_the_third_object) as proxy, Cluster.alone(tmp_path / "old") as old:
        env = s3.env | {"AWS_ENDPOINT": f"http://{proxy.address}"}
        for _ in range(4):
            changer(old, None, [])()
            # Smaller objects would be joined into one.
            for _ in range(3):
                old.client().write(update("bulk").set(bytes=os.urandom(1 << 20)))
            old.run("backup", "--to", tmp_path / "makes-a-save")
        words = "backup", "--to", url, "--cluster", old.file
        first = Process([BINARY, *words], tmp_path / "first.log", env=env)
        with first:
            assert first.child.wait(PATIENCE) == -signal.SIGKILL
        assert "no finished backup" in refusal("backup", "--check", url, env=env)
        position = meridian(*words, env=env)["position"]
        assert len(puts) == 5
        before, new = s3.list(own), Cluster.alone(tmp_path / "new")
        assert meridian("backup", "--check", url, env=env)["position"] == position
        assert (
            meridian("restore", "--no-erasures", "--from", url, "--dir", new.dir, env=env)[
                "position"
            ]
            > position
        )
        assert s3.list(own) == before
        with new:
            assert answers(new) == answers(old)


def test_a_restore_goes_on_after_its_node_dies_with_the_entry_logged_and_nothing_saved(
    backed_up: tuple[Cluster, Path], s3: S3, own: str, tmp_path: Path
) -> None:
    def kill_at_the_save(request: Any, forward: Callable[[], Any]) -> Any:
        if request.path.endswith("manifest.json") and b".parquet" in request.body:
            return new.signal(signal.SIGKILL)
        return forward()

    old, backup = backed_up
    with Proxy(s3.url, kill_at_the_save) as proxy:
        env = s3.env | {"AWS_ENDPOINT": f"http://{proxy.address}"}
        url = f"s3://{s3.BUCKET}/{own}archive"
        with Cluster.alone(tmp_path / "new", "--archive", url, env=env) as new:
            command = [BINARY, "restore", "--no-erasures", "--from", backup, "--cluster", new.file]
            with Process(command, tmp_path / "restore.log"):
                new.child.wait(PATIENCE)
            proxy.meddle = lambda _, forward: forward()
            Process.start(new)
            new.run("restore", "--no-erasures", "--from", backup)
            assert answers(new) == answers(old)
            assert new.run("verify")["agree"]


@pytest.mark.parametrize("commit", ["78791c6", "c448077"])
def test_archives_from_before_the_first_release_are_restored(commit: str, tmp_path: Path) -> None:
    with tarfile.open(ROOT / f"testing/interop/old_archives/{commit}.tar.xz") as packed:
        packed.extractall(tmp_path / "old")
    expected, new = json.loads((tmp_path / "old/answers.json").read_text()), Cluster.alone(tmp_path)
    restore = "restore", "--no-erasures", "--from", tmp_path / "old", "--dir", new.dir, "--at"
    assert "the backup ends at" in refusal(*restore, expected["position"] + 1)
    assert meridian(*restore, expected["position"])["restored_through"] == expected["position"]
    with new:
        assert call(new, "read", entities=KEYS)["entities"] == expected["read"]
        for key in KEYS:
            changes = call(new, "history", entity=key)["changes"]
            # Those builds put an import at position 0, and had no times.
            old = [it | {"position": max(it["position"], 1)} for it in expected[key]]
            blank = {"time": None, "origin": None}
            assert [blank | it for it in changes] == [blank | it for it in old]
        assert new.run("verify")["agree"]
    (tmp_path / "old/archive-1/manifest.json").unlink()
    assert "archive-1" in refusal("backup", "--check", tmp_path / "old")


def test_the_procedures_in_the_manual(tmp_path: Path) -> None:
    env = os.environ | {"PATH": f"{BINARY.parent}{os.pathsep}{os.environ['PATH']}"}
    backing_up, restoring, looking, migrating = examples("docs/operations/backups.md", "sh")

    def run(script: str, cluster: Cluster, **variables: str) -> None:
        (tmp_path / "cluster.toml").write_text(cluster.file.read_text())
        shell = ["sh", "-ec", script]
        subprocess.run(shell, env=env | variables, cwd=tmp_path, check=True, timeout=PATIENCE)

    with Cluster.alone(tmp_path / "first") as old, Cluster.alone(tmp_path / "second") as new:
        call(old, "write", entity=KEYS[0], set={"status": "held"})
        before = answers(old)
        call(old, "write", entity=KEYS[0], set={"status": "spoiled"})
        run(backing_up, old)
        run(restoring, new)
        assert answers(new) == answers(old)
        run(looking, old, TIME=before[KEYS[0]][0]["time"])
    past = Cluster.alone(tmp_path / "third")
    (tmp_path / "past").rename(past.dir)
    with past:
        assert answers(past) == before
    with tarfile.open(ROOT / "testing/interop/old_archives/78791c6.tar.xz") as packed:
        packed.extractall(tmp_path / "old")
    expected = json.loads((tmp_path / "old/answers.json").read_text())
    with Cluster.alone(tmp_path / "fourth") as new:
        run(migrating, new, POSITION=str(expected["position"]))
        assert call(new, "read", entities=KEYS)["entities"] == expected["read"]


def test_a_backup_goes_on_from_another_copy_when_its_donor_fails(tmp_path: Path) -> None:
    def cut_short(request: Any, forward: Callable[[], Any]) -> Any:
        status, headers, body = forward()
        if request.path == "/admin/archive/pull":
            cuts.append(len(body))
            body = body[:-10]
        return status, headers, body

    cuts: list[int] = []
    with Cluster.demo(tmp_path / "old") as old:
        changer(old, "east", [])()
        # A backup passes over a copy that lacks the last write. This waits until every copy has it.
        bookmark = call(old, "read", entities=KEYS[:1], latest=True)["bookmark"]
        assert old.run("verify", "--bookmark", bookmark)["agree"]
        [donor, *_] = (it["api"] for it in old.nodes.values() if "archive/0" in it["roles"])
        with Proxy(donor, cut_short) as proxy:
            file = tmp_path / "cluster.toml"
            file.write_text(old.file.read_text().replace(donor, proxy.address))
            assert "error" not in meridian("backup", "--cluster", file, "--to", tmp_path / "backup")
        assert cuts
        with Cluster.alone(tmp_path / "new") as new:
            new.run("restore", "--no-erasures", "--from", tmp_path / "backup")
            assert answers(new) == answers(old)


def test_a_backup_is_not_extended_by_a_cluster_that_has_lost_its_writes(
    backed_up: tuple[Cluster, Path], tmp_path: Path
) -> None:
    old, backup = backed_up
    old.kill()
    shutil.copytree(old.dir, tmp_path / "earlier")
    lost = call(old.start(), "write", entity=KEYS[0], set={"n": 1})["position"]
    old.run("backup", "--to", backup)
    old.kill()
    shutil.rmtree(old.dir)
    (tmp_path / "earlier").rename(old.dir)
    call(old.start(), "write", entity=KEYS[0], set={"n": 2})
    assert "has lost" in refusal("backup", "--cluster", old.file, "--to", backup)
    assert meridian("backup", "--check", backup)["position"] == lost
