"""The archive on an S3 server, while nodes and the server are killed."""

import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import httpx
import pytest
from meridian import Refused, Unknown, update

from harness import (
    BINARY,
    PATIENCE,
    Cluster,
    Process,
    a_random_moment,
    eventually,
    repeating,
    settled,
)
from servers import S3, Proxy, certified


@pytest.fixture
def url(s3, own):
    return f"s3://{s3.BUCKET}/{own.rstrip('/')}"


def history(client, entity):
    pages = settled(client, lambda: list(client.history(entity, limit=10_000, latest=True)))
    return [(change.position, change.set) for page in pages for change in page.items]


def manifests(s3, prefix):
    keys = (key for key in s3.list(prefix) if key.endswith("manifest.json"))
    return {key: json.loads(s3.get(key)) for key in keys}


def has_saved(s3, prefix, copies, position):
    saved = [it["saved"]["position"] for it in manifests(s3, prefix).values()]
    return len(saved) >= copies and sorted(saved)[-copies] >= position


def is_trimmed(cluster):
    nodes = (httpx.get(f"{cluster.url(node)}/admin/status").json() for node in cluster.nodes)
    statuses = [role["status"] or {} for node in nodes for role in node["roles"]]
    return all(it["group"]["base"] > 0 for it in statuses if it.get("role") == "stripe")


def start_with_a_sibling(node, url):
    """Starts a lone node in a cluster with one more, which is down, and has an archive too."""
    [(name, own)] = node.nodes.items()
    sibling = {"name": "sibling", "region": own["region"], "roles": ["archive/0"]}
    sibling |= {"peer": "127.0.0.1:1", "api": "127.0.0.1:2"}
    lines = ["", "[[nodes]]", *(f"{key} = {json.dumps(value)}" for key, value in sibling.items())]
    node.file.write_text(node.file.read_text() + "\n".join(lines))
    words = ["--cluster", node.file, "--node", name, "--dir", node.dir, "--archive", url]
    node.command = [BINARY, "start", *words]
    Process.start(node)


def save_an_import(node, s3, own):
    """Gives the history of an entity, the manifest's key, and an object's."""
    node.load(1_000)
    eventually("the import is saved", lambda: has_saved(s3, own, 1, 1))
    before = history(node.client(), "shipment/1")
    node.kill()
    [(key, manifest)] = manifests(s3, own).items()
    return before, key, key.replace("manifest.json", manifest["objects"][0]["file"]["path"])


def saved_files(s3, own):
    """A manifest's white space changes whenever its copy is opened."""
    return {key: s3.get(key).rstrip() for key in s3.list(own)}


def test_archives_resume_exactly_whatever_is_killed(s3, url, own, tmp_path):
    """Every archive's requests pass a proxy, so that a kill can be timed to fall inside a save."""
    acked, objects, saving = {f"ledger/{n}": [] for n in range(4)}, {}, threading.Event()
    parts = []

    def watch_for_saves(request, forward):
        if request.command == "PUT" and "/objects/" in request.path:
            saving.node = next(node for node in demo.nodes if f"/{node}/" in request.path)
            saving.set()
        parts.extend(re.findall("partNumber=[0-9]+", request.path))
        return forward()

    def write(entity):
        value = {"value": os.urandom(16)}
        acked[entity].append(
            (settled(client, lambda: client.write(update(entity).set(value))), value)
        )
        a_random_moment(0.2)

    def note_objects():
        """Those that a manifest names must never change or go."""
        for key, manifest in manifests(s3, own).items():
            for file in (it["file"] for it in manifest["objects"]):
                objects[key.replace("manifest.json", file["path"])] = file["bytes"]

    with Proxy(s3.url) as proxy:
        env = s3.env | {"AWS_ENDPOINT": f"http://{proxy.address}", "MERIDIAN_ARCHIVE": url}
        with Cluster.demo(tmp_path, env=env) as demo:
            proxy.meddle, client = watch_for_saves, demo.client("central")
            # Enough for an object that is uploaded in parts.
            for _ in range(20):
                settled(
                    client,
                    lambda: client.write_regional(update("bulk").set(bytes=os.urandom(1 << 20))),
                )
            with repeating(*(lambda entity=entity: write(entity) for entity in acked)):
                assert saving.wait(PATIENCE)
                a_random_moment(0.02)
                with demo.fault("kill", saving.node):
                    note_objects()
                    s3.kill()
                    # Commits need no archive, and its failure takes no node with it.
                    before = sum(map(len, acked.values()))
                    eventually("more is acked", lambda: sum(map(len, acked.values())) > before + 8)
                s3.start()
                for kind in "kill", "wipe", "kill":
                    a_random_moment(0.3)
                    # By name, since every archive may still be closed after the server's outage.
                    with demo.fault(kind, saving.node):
                        note_objects()
                    eventually("the demo is healthy", demo.is_healthy)
            # One copy loses an object, and is seeded from another in files of several parts.
            eventually("the log has been trimmed", lambda: is_trimmed(demo))
            note_objects()
            lost = max(objects, key=objects.get)
            s3.api.delete_object(Bucket=s3.BUCKET, Key=lost)
            del objects[lost]
            with demo.fault("kill", lost.split("/archive-")[0].split("/")[-1]):
                pass
            eventually("it is being seeded", lambda: "partNumber=2" in parts)
            eventually("it has been seeded", lambda: has_saved(s3, own, 7, 1))
            for region in "east", "central", "west":
                for entity, writes in acked.items():
                    assert history(demo.client(region), entity) == writes
            assert demo.run("verify")["agree"]
            assert not demo.logged("starts it again"), "no node stopped by itself"
    assert not [*demo.dir.glob("*/archive-[0-9]")]
    assert len(objects) >= 6
    assert {key: len(s3.get(key)) for key in objects} == objects
    assert len(manifests(s3, own)) == 7, "no other copy was found damaged"


def test_a_copy_that_is_damaged_is_set_aside_and_a_late_manifest_is_refused(s3, url, own, tmp_path):
    def hold_a_manifest(request, forward):
        is_a_save = request.path.endswith("manifest.json") and b".parquet" in request.body
        if is_a_save and not held:
            held.append(request)
            assert released.wait(PATIENCE)
            statuses.append(forward()[0])
            return None
        # The next boot must be safe from it even before it has saved anything.
        if held and request.command == "PUT" and "/objects/" in request.path:
            released.set()
            eventually("the late manifest is answered", lambda: statuses)
        return forward()

    held, statuses, released = [], [], threading.Event()
    with Proxy(s3.url, hold_a_manifest) as proxy:
        env = s3.env | {"AWS_ENDPOINT": f"http://{proxy.address}"}
        with Cluster.alone(tmp_path, "--archive", url, env=env) as node:
            node.load(1_000)
            eventually("a save is under way", lambda: held)
            client = node.restart().client()
            eventually("the import is saved", lambda: has_saved(s3, own, 1, 1))
            assert statuses == [412]

            before = history(client, "shipment/1")
            [(key, manifest)] = manifests(s3, own).items()
            victim = key.replace("manifest.json", manifest["objects"][0]["file"]["path"])
            s3.put(victim, s3.get(victim)[:100])
            node.kill()
            start_with_a_sibling(node, url)
            assert history(client, "shipment/1") == before != []
            assert key.removesuffix("/manifest.json") in node.until_logged("starts empty")
            assert len(s3.get(victim)) == 100


def test_a_copy_that_was_repaired_before_it_could_be_set_aside_is_kept(s3, url, own, tmp_path):
    def refuse_the_marker(request, forward):
        if request.command == "PUT" and "/damaged-" in request.path:
            refused.set()
            return 403, [("Content-Length", "0")], b""
        return forward()

    refused = threading.Event()
    with Proxy(s3.url, refuse_the_marker) as proxy:
        env = s3.env | {"AWS_ENDPOINT": f"http://{proxy.address}"}
        with Cluster.alone(tmp_path, "--archive", url, env=env) as node:
            before, _, victim = save_an_import(node, s3, own)
            sound = s3.get(victim)
            s3.put(victim, sound[:100])
            start_with_a_sibling(node, url)
            assert refused.wait(PATIENCE)
            # As another machine might, while this one is cut off.
            s3.put(victim, sound)
            assert history(node.client(), "shipment/1") == before != []
            assert not node.logged("starts empty")


def test_the_only_copy_stops_when_it_is_damaged_and_can_be_mended(s3, url, own, tmp_path):
    with Cluster.alone(tmp_path, "--archive", url, env=s3.env) as node:
        before, key, victim = save_an_import(node, s3, own)
        sound = s3.get(victim)
        s3.put(victim, sound[:100])
        damaged = saved_files(s3, own)
        Process.start(node)
        said = node.until_logged("is damaged")
        assert "nothing was changed" in said and key.removesuffix("/1/manifest.json") in said
        assert saved_files(s3, own) == damaged

        s3.put(victim, sound)
        assert history(node.restart().client(), "shipment/1") == before != []

        # The runbook's way to have it refilled from the log.
        s3.put(victim, sound[:100])
        s3.put(key.replace("1/manifest.json", "damaged-1"), b"")
        assert history(node.restart().client(), "shipment/1") == before


@pytest.mark.parametrize("later_writes", [0, 5])
def test_an_archive_that_is_newer_than_its_log_is_kept_and_not_read(
    s3, url, own, tmp_path, later_writes
):
    with Cluster.alone(tmp_path, "--archive", url, env=s3.env) as node:
        node.kill()
        shutil.copytree(node.dir, tmp_path / "backup")
        before, *_ = save_an_import(node.start(), s3, own)
        saved = saved_files(s3, own)
        node.dir.rename(tmp_path / "newest")
        (tmp_path / "backup").rename(node.dir)
        Process.start(node)
        client = node.client()
        for n in range(later_writes):
            settled(client, lambda n=n: client.write(update("shipment/1").set(n=n)))
        for _ in range(2):
            with pytest.raises((Refused, Unknown)):
                list(node.client(timeout=2).history("shipment/1"))
        if later_writes:
            status = f"{node.url()}/admin/status"
            eventually("it says why", lambda: '"diverged"' in httpx.get(status).text)
        assert saved_files(s3, own) == saved

        node.kill()
        shutil.rmtree(node.dir)
        (tmp_path / "newest").rename(node.dir)
        assert history(node.start().client(), "shipment/1") == before != []


def test_a_node_refuses_an_archive_that_is_another_clusters(s3, url, own, tmp_path):
    with Cluster.alone(tmp_path / "other") as other:
        stamp = (other.dir / "archive-0/role.stamp").read_bytes()
    with Cluster.alone(tmp_path / "own", "--archive", url, env=s3.env) as node:
        [key] = manifests(s3, own)
    assert s3.get(key.replace("manifest.json", "role.stamp")) not in (b"", stamp)
    s3.put(key.replace("manifest.json", "role.stamp"), stamp)
    command = [BINARY, "start", "--listen", "127.0.0.1:0", "--dir", node.dir, "--archive", url]
    env = os.environ | s3.env
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE, env=env)
    assert (done.returncode, "belongs to another cluster" in done.stderr) == (1, True), done.stderr


def test_a_node_does_not_forget_where_its_archives_are(s3, url, tmp_path):
    for first, then, advice in [
        (["--archive", url], [], f"pass --archive {url}"),
        ([], ["--archive", url], f"move it to {url}/"),
    ]:
        with Cluster.alone(tmp_path / str(len(first)), *first, env=s3.env) as node:
            pass
        command = [BINARY, "start", "--listen", "127.0.0.1:0", "--dir", node.dir, *then]
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
        assert (done.returncode, advice in done.stderr) == (1, True), done.stderr


def test_a_node_can_be_killed_at_every_request_of_a_save(s3, url, own, tmp_path):
    def kill_in_turn(request, forward):
        nonlocal countdown
        is_fatal = (countdown := countdown - (request.command != "GET")) == 0
        answer = None if is_fatal and kills % 2 else forward()
        if is_fatal:
            node.signal(signal.SIGKILL)
        return answer

    countdown, kills = -1, 0
    serving, authority = certified(tmp_path)
    with Proxy(s3.url, kill_in_turn, serving) as proxy:
        env = s3.env | {"AWS_ENDPOINT": f"https://{proxy.address}", "SSL_CERT_FILE": authority}
        with Cluster.alone(tmp_path, "--archive", url, env=env) as node:
            proxy.meddle = lambda *_: None
            node.load(2_000)
            node.kill()
            proxy.meddle = kill_in_turn
            while not has_saved(s3, own, 1, 1):
                countdown, kills = kills // 2 + 1, kills + 1
                Process.start(node)
                is_over = lambda: node.child.poll() or has_saved(s3, own, 1, 1)  # noqa: E731
                eventually("it is killed, or has saved", is_over)
                node.kill()
            countdown = -1
            assert kills >= 6
            assert node.start().run("verify")["agree"]
            assert not node.logged("starts empty")
            [(key, manifest)] = manifests(s3, own).items()
            named = {key.replace("manifest.json", it["file"]["path"]) for it in manifest["objects"]}
            assert {key for key in s3.list(own) if key.endswith(".parquet")} == named


def test_a_distant_archive_reads_in_parallel_and_outlives_an_object_in_cold_storage(
    s3, url, own, tmp_path
):
    def delay(request, forward):
        nonlocal most_at_once
        if request.command == "GET" and any(key in request.path for key in cold):
            return 403, [("Content-Length", "0")], b""
        waiting.append(request)
        most_at_once = max(most_at_once, len(waiting))
        time.sleep(0.025)
        waiting.remove(request)
        return forward()

    cold, waiting, most_at_once = [], [], 0
    with Proxy(s3.url, delay) as proxy:
        env = s3.env | {"AWS_ENDPOINT": f"http://{proxy.address}"}
        with Cluster.alone(tmp_path, "--archive", url, env=env) as node:
            client, acked = node.client(), []
            for n, entity in enumerate(["ancient", *["recent"] * 20]):
                acked.append((client.write(update(entity).set(n=n)), {"n": n}))
                node.run("backup", "--to", tmp_path / "makes-a-save")
            assert history(client, "recent") == acked[1:]
            assert most_at_once > 4

            cold.append(min(key for key in s3.list(own) if key.endswith(".parquet")))
            with pytest.raises(Refused):
                list(node.client(timeout=1).history("ancient"))
            node.until_logged("did not give a file")
            assert history(client, "recent") == acked[1:]
            cold.clear()
            assert history(client, "ancient") == acked[:1]
            assert not node.logged("trying again")


def test_the_archive_of_a_set_that_the_log_has_lost_is_kept_and_stops_no_later_reshard(
    s3: S3, url: str, own: str, tmp_path: Path
) -> None:
    with Cluster.alone(tmp_path, "--archive", url, env=s3.env) as node:
        before, *_ = save_an_import(node, s3, own)
        shutil.copytree(node.dir, tmp_path / "backup")
        founding = {key: s3.get(key) for key in s3.list(own)}
        node.start().run("reshard", "--archive", "2")
        node.kill()
        # Only the new shards' objects are not put back.
        shutil.rmtree(node.dir)
        (tmp_path / "backup").rename(node.dir)
        for key, body in founding.items():
            s3.put(key, body)
        lasting = (key for key in s3.list(own) if key.endswith((".stamp", ".parquet")))
        lost = {key: s3.get(key) for key in lasting if "/archive-0/" not in key}
        assert len([key for key in lost if key.endswith(".stamp")]) == 2

        node.start().run("reshard", "--archive", "3")
        assert history(node.client(), "shipment/1") == before != []
        assert len(node.logged("that the log has lost")) == 2
        assert {key: s3.get(key) for key in lost} == lost


def test_nothing_is_sent_over_plain_http_by_default(s3, url, tmp_path):
    def redirect(request, _):
        return 307, [("Location", f"http://{plain.address}/"), ("Content-Length", "0")], b""

    seen, (serving, authority) = [], certified(tmp_path)
    with (
        Proxy(s3.url, lambda request, _: seen.append(request)) as plain,
        Proxy(s3.url, redirect, serving) as secure,
    ):
        for endpoint, why in [
            (f"http://{plain.address}", b"AWS_ALLOW_HTTP"),
            (f"https://{secure.address}", b"which is not followed"),
        ]:
            env = os.environ | s3.env | {"AWS_ENDPOINT": endpoint, "SSL_CERT_FILE": authority}
            del env["AWS_ALLOW_HTTP"]
            command = [BINARY, "backup", "--check", url]
            done = subprocess.run(command, capture_output=True, timeout=PATIENCE, env=env)
            assert (done.returncode, seen) == (1, [])
            assert why in done.stderr
