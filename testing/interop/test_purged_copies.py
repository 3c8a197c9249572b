"""Each copy says how far it is clean, and purged values that come back are found or kept out."""

import shutil
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import httpx
from meridian import update

from harness import BINARY, PATIENCE, Cluster, eventually, settled
from servers import S3, Proxy, Tables
from test_postgres import Small
from test_postgres_removal import remove
from test_purge import Secret, fails, is_healthy

ON_TIME = "erasure", "status", "--within", "1ms"


def post(cluster: Cluster, call: str, **body: object) -> Any:
    return httpx.post(f"{cluster.url()}/v1/{call}", json=body, timeout=30).json()


def put_back(copy: Path, folder: Path) -> None:
    shutil.rmtree(folder)
    shutil.copytree(copy, folder)


def test_a_node_that_is_rolled_back_cleans_itself_and_is_overdue_until_then(
    tmp_path: Path, stack: ExitStack
) -> None:
    cluster, erased = Small(tmp_path / "site", stack, "", edition=4), Secret()
    roles = cluster.nodes["main"]["roles"]
    nodes = [cluster.main, *(cluster.add(name, roles=roles) for name in "bc")]
    cluster.describe(["main", "b", "c"])
    cluster.file.write_text(cluster.file.read_text().replace("replicas = 1", "replicas = 3"))
    last, folder = [stack.enter_context(node) for node in nodes][-1], cluster.dir / "c"
    cluster.run("init", "--found")
    client = cluster.client()
    client.write(update("person/7").set(email=erased.value))
    client.write_if([], [update("person/7").set(note=erased.value)])
    eventually("its hub has the value", lambda: erased.files_in(folder / "hub"))
    last.kill()
    shutil.copytree(folder, tmp_path / "old-disk")
    shutil.copytree(folder / "hub", tmp_path / "old-disk/hub.damaged")
    shutil.copytree(folder / "hub", tmp_path / "old-disk/hub.lost")
    last.start()
    eventually("it has recovered", lambda: is_healthy(cluster))
    settled(client, lambda: client.erase("person/7"))
    cluster.run("purge", "--through", "now")
    assert cluster.run(*ON_TIME)["unpurged"] == 0

    last.kill()
    assert "c has not said what it has left" in fails(cluster, *ON_TIME)
    put_back(tmp_path / "old-disk", folder)
    last.start()
    eventually("it has rejoined", lambda: is_healthy(cluster))
    # Each start recycles a spare file of each log.
    last.restart()
    eventually("it has rejoined", lambda: is_healthy(cluster))
    eventually(
        "only what an operator must delete is left",
        lambda: {it.parent.name for it in erased.files_in(folder)} == {"hub.lost"},
    )
    for command in ON_TIME, ["verify"]:
        assert "hub.lost, which only an operator deletes" in fails(cluster, *command)
    shutil.rmtree(folder / "hub.lost")
    cluster.run("verify")
    assert cluster.run(*ON_TIME)["unpurged"] == 0


def test_a_node_with_only_stores_is_clean_at_once_and_verify_waits_once_it_is_removed(
    tmp_path: Path, stack: ExitStack
) -> None:
    cluster = Small(tmp_path, stack, "", edition=4)
    roles = cluster.nodes["main"]["roles"]
    nodes = [cluster.main, *(cluster.add(name, roles=roles) for name in "bc")]
    stores = [cluster.add("d", roles=["kv/0"]), cluster.add("e", roles=["kv/1"])]
    cluster.describe(["main", *"bcde"])
    cluster.file.write_text(cluster.file.read_text().replace("replicas = 1", "replicas = 3"))
    last = [stack.enter_context(node) for node in stores + nodes][-1]
    cluster.run("init", "--found")
    client = cluster.client()
    settled(client, lambda: client.write(update("person/7").set(email="erased")))
    settled(client, lambda: client.erase("person/7"))
    eventually("it is healthy", lambda: is_healthy(cluster))
    cluster.run("purge", "--through", "now")
    assert cluster.run(*ON_TIME)["unpurged"] == 0

    remove(cluster, "e")
    last.kill()
    shutil.rmtree(tmp_path / "c")
    last.start()
    eventually("it has rejoined", lambda: is_healthy(cluster))
    # Its new logs have yet to be marked as clean.
    cluster.run("verify")


def test_a_transaction_that_is_repeated_without_its_stamp_runs_after_a_purge(
    tmp_path: Path,
) -> None:
    with Cluster.alone(tmp_path) as node:
        node.client().write(update("person/7").set(email="erased"))
        node.client().erase("person/7")
        node.run("purge", "--through", "now")
        repeat = "transact", "--add", "counter.n=1", "--id", f"cli-{int(time.time())}.0.0-lost:1"
        assert node.run(*repeat)["position"] == node.run(*repeat)["position"]
        assert node.client().read(["counter"], latest=True)["counter"] == {"n": 1}


def test_a_resend_from_before_a_purge_logs_no_value(tmp_path: Path) -> None:
    def send(sequence: int, value: str, **more: object) -> Any:
        id = {"client": "clerk", "sequence": sequence, "stamp": stamp} | more
        return post(node, "transact", writes=[{"entity": "person/7", "set": {"v": value}}], id=id)

    erased, fresh = Secret(), Secret()
    with Cluster.alone(tmp_path) as node:
        stamp = post(node, "stamp")["stamp"]
        send(1, erased.value)
        remembered = send(2, erased.value, settled_below=2)["position"]
        node.client().erase("person/7")
        node.run("purge", "--through", "now")
        assert send(1, erased.value)["error"]["code"] == "too_old"
        assert send(2, erased.value, settled_below=2)["position"] == remembered
        # An idle client's stamp may be as old.
        assert send(3, fresh.value)["outcome"] == "committed"
        eventually("the log has been written that far", lambda: fresh.files_in(node.dir / "hub"))
        assert erased.files_in(node.dir) == set()


def test_a_purge_names_the_objects_of_a_set_that_the_log_has_lost(
    s3: S3, own: str, tmp_path: Path
) -> None:
    erased, url = Secret(), f"s3://{s3.BUCKET}/{own.rstrip('/')}"
    with Cluster.alone(tmp_path, "--archive", url, env=s3.env) as node:
        node.run("reshard", "--archive", "2")
        node.client().write(update("person/7").set(email=erased.value))
        node.run("backup", "--to", tmp_path / "makes-a-save")
        node.kill()
        shutil.copytree(node.dir, tmp_path / "old-disk")
        founding = {key: s3.get(key) for key in s3.list(own)}
        node.start().run("reshard", "--archive", "1")
        node.kill()
        put_back(tmp_path / "old-disk", node.dir)
        for key, body in founding.items():
            s3.put(key, body)
        # The purged set gets the lost one's numbers.
        node.start().client().erase("person/7")
        said = fails(node, "purge", "--through", "now")
        left = erased.keys_in(s3, own)
        assert left and all(key.split("/objects/")[0] in said for key in left), said


def test_a_look_that_ends_between_two_requests_is_not_begun_again(
    s3: S3, own: str, tmp_path: Path, stack: ExitStack
) -> None:
    def hold_each_look(request: Any, forward: Callable[[], object]) -> object:
        if is_slow and "delimiter" in request.path and "archive-" not in request.path:
            assert looks.acquire(timeout=PATIENCE)
        answer = forward()
        if is_slow and request.path.endswith("archive-1/damaged-1"):
            has_ended.set()
        return answer

    def ask() -> Any:
        body = {"cluster": tomllib.loads(node.file.read_text())["id"], "through": through}
        return httpx.post(f"{node.url()}/admin/remains", json=body, timeout=PATIENCE).json()

    is_slow, looks, has_ended = False, threading.Semaphore(0), threading.Event()
    proxy = stack.enter_context(Proxy(s3.url, hold_each_look))
    env, url = s3.env | {"AWS_ENDPOINT": f"http://{proxy.address}"}, f"s3://{s3.BUCKET}/{own}a"
    node = stack.enter_context(Cluster.alone(tmp_path, "--archive", url, env=env))
    node.client().erase("person/7")
    through = node.run("purge", "--through", "now")["purged_through"]
    eventually("it knows of the purge's end", lambda: ask()["clean_through"] == through)
    is_slow = True
    assert ask()["is_looking"]
    # One more, in case the node's own look is waiting too.
    looks.release(2)
    assert has_ended.wait(PATIENCE)
    looks.acquire(blocking=False)
    assert ask()["clean_through"] == through


def test_a_purge_takes_values_out_of_postgresqls_statistics_and_finds_a_dead_nodes_rows(
    tables: Tables, tmp_path: Path, stack: ExitStack
) -> None:
    def is_in_statistics() -> bool:
        [text] = tables.query("SELECT string_agg(s::text, ' ') FROM pg_stats AS s")
        return erased.is_in(text.encode())

    cluster, erased = Small(tmp_path, stack, tables.url, edition=4).found().grow(), Secret()
    client = cluster.client()
    settled(client, lambda: client.write(update("person/8").set(email="kept")))
    tables.at(client.write(update("person/7").set(email=erased.value)))
    tables.query("ANALYZE meridian.versions")
    assert is_in_statistics()
    client.erase("person/7")
    eventually("it is healthy", lambda: is_healthy(cluster))
    cluster.run("purge", "--through", "now")
    assert not is_in_statistics()

    remove(cluster, "sql-0")
    cluster.sql[1].kill()
    remove(cluster, "sql-1")
    client.erase("person/8")
    assert "sql-1 has left rows" in fails(cluster, "purge", "--through", "now")


def test_a_restart_does_not_keep_the_old_index_from_a_purge(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path) as node:
        node.client().erase("person/7")
        # It saves as it stops.
        node.child.terminate()
        node.child.wait()
        command = [str(BINARY), "purge", "--through", "now", "--cluster", str(node.start().file)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=180, check=True)
        assert "later pages" not in done.stderr
