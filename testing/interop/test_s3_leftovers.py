"""The objects of an archive on S3 go when its copy has moved or been resharded, and not before."""

# mypy: allow-untyped-defs

import re
import shutil
import subprocess
from contextlib import ExitStack

import httpx
import pytest

from harness import BINARY, PATIENCE, Cluster, Process, eventually, state
from known_issues import open_bug
from servers import Proxy
from test_backup import call, refusal
from test_backup_faults import fill
from test_postgres import Small
from test_postgres_removal import remove
from test_s3 import history


def objects(s3, own, folder):
    return {key for key in s3.list(own) if f"/{folder}/" in key and key.endswith(".parquet")}


def fill_and_save(cluster, tmp_path):
    fill(cluster)
    shutil.rmtree(tmp_path / "makes-a-save", ignore_errors=True)
    cluster.run("backup", "--to", tmp_path / "makes-a-save")
    return history(cluster.client(), "shipment/1")


def with_a_node_for_archives(s3, own, tmp_path, stack, meddle=None):
    env = s3.env | {"MERIDIAN_ARCHIVE": f"s3://{s3.BUCKET}/{own.rstrip('/')}"}
    if meddle:
        env["AWS_ENDPOINT"] = f"http://{stack.enter_context(Proxy(s3.url, meddle)).address}"
    cluster = Small(tmp_path / "cluster", stack, "", env)
    other = cluster.add("other", roles=["archive/0", "archive/1"])
    spare = cluster.add("spare", roles=["gateway"])
    cluster.describe(["main", "other", "spare"])
    for node in cluster.main, other, spare:
        stack.enter_context(node)
    cluster.run("init", "--found")
    return cluster, other


def test_a_reshard_deletes_the_objects_of_the_old_shards(s3, own, tmp_path):
    url = f"s3://{s3.BUCKET}/{own}archives"
    with Cluster.alone(tmp_path / "node", "--archive", url, env=s3.env) as node:
        before = fill_and_save(node, tmp_path)
        assert objects(s3, own, "archive-0")
        node.run("reshard", "--archive", "2")
        eventually("they are deleted", lambda: not objects(s3, own, "archive-0"))
        assert history(node.restart().client(), "shipment/1") == before


def test_a_node_deletes_its_objects_before_it_is_removed(s3, own, tmp_path):
    with ExitStack() as stack:
        cluster, _ = with_a_node_for_archives(s3, own, tmp_path, stack)
        before = fill_and_save(cluster, tmp_path)
        eventually("it has saved", lambda: objects(s3, own, "other"))
        cluster.run("node", "remove", "other")
        assert not objects(s3, own, "other")
        assert history(cluster.client(), "shipment/1") == before


@pytest.mark.parametrize("lasts", [False, True])
def test_a_leaving_node_outwaits_a_failure_or_has_its_copy_named(s3, own, tmp_path, lasts):
    def refuse_to_list_folders(request, forward):
        if refusals and re.search("prefix=[^&]*other(/|%2F)(&|$)", request.path):
            # Until its roles have gone, it only looks.
            if not lasts and not httpx.get(f"{cluster.url('other')}/admin/status").json()["roles"]:
                refusals.clear()
            return 403, [("Content-Length", "0")], b""
        return forward()

    with ExitStack() as stack:
        refusals = []
        cluster, _ = with_a_node_for_archives(s3, own, tmp_path, stack, refuse_to_list_folders)
        fill_and_save(cluster, tmp_path)
        eventually("it has saved", lambda: objects(s3, own, "other"))
        refusals.append(403)
        said = remove(cluster, "other")
        assert bool(objects(s3, own, "other")) == lasts
        assert not lasts or re.search("cannot look for old copies in s3://.*/other", said), said


def test_the_objects_of_a_node_that_was_removed_while_down_are_named(s3, own, tmp_path):
    with ExitStack() as stack:
        cluster, other = with_a_node_for_archives(s3, own, tmp_path, stack)
        fill_and_save(cluster, tmp_path)
        kept = eventually("it has saved", lambda: objects(s3, own, "other"))
        other.kill()
        cluster.run("node", "remove", "other")
        cluster.main.until_logged("/other has the archives of a node that was removed")
        assert kept <= objects(s3, own, "other")


def test_the_shards_of_a_reshard_that_was_rolled_back_can_be_restored(s3, own, tmp_path):
    url, rescued = f"s3://{s3.BUCKET}/{own}archives", tmp_path / "rescued"
    with Cluster.alone(tmp_path / "node", "--archive", url, env=s3.env) as node:
        before, entities = fill_and_save(node, tmp_path), state(node.client())[1]
        node.kill()
        shutil.copytree(node.dir, tmp_path / "earlier")
        node.start().run("reshard", "--archive", "2")
        eventually("they are deleted", lambda: not objects(s3, own, "archive-0"))
        node.kill()
        shutil.rmtree(node.dir)
        (tmp_path / "earlier").rename(node.dir)
        node.start().until_logged("may be the last copy of some history, so keep it", times=2)

    for key in s3.list(own):
        if found := re.search(r"/archive-([12])/1/(.*)", key):
            path = rescued / f"archive-{int(found[1]) - 1}" / found[2]
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(s3.get(key))
    restored, file = tmp_path / "restored", rescued / "cluster.toml"
    restore = "restore", "--from", rescued, "--no-erasures", "--dir", restored / "data"
    file.write_text(node.file.read_text())
    assert "more shards than the 1" in refusal(*restore, "--vouch")
    file.write_text(node.file.read_text().replace("archive = 1", "archive = 2"))
    assert "nodes' own archives" in refusal(*restore)
    subprocess.run([BINARY, *restore, "--vouch"], check=True)
    with Cluster.alone(restored, attributes="") as node:
        assert history(node.client(), "shipment/1") == before != []
        assert state(node.client())[1] == entities


@open_bug("rollback-finds-its-s3-archive-deleted", "its history is refused")
def test_a_cluster_that_is_rolled_back_past_a_reshard_keeps_its_history(s3, own, tmp_path):
    url = f"s3://{s3.BUCKET}/{own}archives"
    with Cluster.alone(tmp_path / "node", "--archive", url, env=s3.env) as node:
        fill_and_save(node, tmp_path)
        # It trims the log, which could otherwise refill the archive.
        node.client().erase("person/7")
        node.run("purge", "--through", "now")
        node.kill()
        shutil.copytree(node.dir, tmp_path / "earlier")
        node.start().run("reshard", "--archive", "2")
        eventually("they are deleted", lambda: not objects(s3, own, "archive-1"))
        node.kill()
        shutil.rmtree(node.dir)
        (tmp_path / "earlier").rename(node.dir)
        Process.start(node).until_logged("may be the last copy of some history", times=2)
        body = {"entity": "shipment/1", "timeout_ms": 10_000}
        answer = httpx.post(f"{node.url()}/v1/history", json=body, timeout=PATIENCE).json()
        assert answer.get("changes"), "its history is refused"


def test_an_old_copy_that_has_what_the_log_has_lost_is_kept_and_named(s3, own, tmp_path):
    url = f"s3://{s3.BUCKET}/{own}archives"
    with Cluster.alone(tmp_path / "node", "--archive", url, env=s3.env) as node:
        fill_and_save(node, tmp_path)
        node.kill()
        shutil.copytree(node.dir, tmp_path / "earlier")
        earlier = {key: s3.get(key) for key in s3.list(own)}
        fill_and_save(node.start(), tmp_path)
        node.kill()
        lost = {key: s3.get(key) for key in s3.list(own)}

        shutil.rmtree(node.dir)
        (tmp_path / "earlier").rename(node.dir)
        for key, body in earlier.items():
            s3.put(key, body)
        call(node.start(), "write", entity="a", set={"n": 1})
        node.run("reshard", "--archive", "2")
        eventually("they are deleted", lambda: not objects(s3, own, "archive-0"))
        node.kill()
        for key, body in lost.items():
            s3.put(key, body)
        Process.start(node)
        node.until_logged("old folder of archive/0 holds what the log has lost")
        assert lost.keys() <= s3.list(own).keys()
