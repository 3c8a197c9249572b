"""A purge takes an erased value out of every file, object and row, also when nodes are killed."""

import json
import os
import random
import re
import secrets
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import httpx
import pyarrow
import pytest
from meridian import Client, update

from harness import BINARY, Cluster, Process, eventually, repeating, settled
from servers import S3, Tables
from test_postgres import Small

ZSTD_FRAME = re.compile(re.escape(b"\x28\xb5\x2f\xfd"))
STORES = [f"{kind}/{n}" for kind in ["kv", "archive", "stream"] for n in (0, 1)]
REPLICAS = ["gateway", "hub", "stripe/0", "stripe/1"]


def unpacked(data: bytes) -> Iterator[bytes]:
    """The bytes, and whatever each zstd frame among them decodes to."""
    yield data
    for frame in ZSTD_FRAME.finditer(data):
        stream = pyarrow.CompressedInputStream(pyarrow.BufferReader(data[frame.start() :]), "zstd")
        # It fails at whatever follows the frame, and gives nothing of the read that meets that.
        parts = []
        with suppress(OSError):
            while part := stream.read(16):
                parts.append(part)
        yield b"".join(parts)


class Secret:
    """A value that compression may cut up, so any dozen of its letters in a row count."""

    def __init__(self) -> None:
        self.value = secrets.token_hex(32)
        pieces = [self.value[start : start + 12] for start in range(len(self.value) - 11)]
        self.pattern = re.compile("|".join(pieces).encode())

    def is_in(self, data: bytes) -> bool:
        return any(map(self.pattern.search, unpacked(data)))

    def files_in(self, folder: Path) -> set[Path]:
        found = set()
        # A node may be deleting files and folders meanwhile.
        for path in (Path(it, name) for it, _, names in os.walk(folder) for name in names):
            with suppress(FileNotFoundError):
                found |= {path} if self.is_in(path.read_bytes()) else set()
        return found

    def keys_in(self, s3: S3, prefix: str) -> set[str]:
        found = set()
        for key in s3.list(prefix):
            with suppress(s3.api.exceptions.NoSuchKey):
                found |= {key} if self.is_in(s3.get(key)) else set()
        return found


class Site(Small):
    """Three replicas. `a` keeps its archives on S3, and `sql` its copies in PostgreSQL."""

    def __init__(self, folder: Path, stack: ExitStack, on_s3: dict[str, str], url: str) -> None:
        self.dir, self.file, self.nodes = folder, folder / "cluster.toml", {}
        folder.mkdir()
        self.processes: dict[str, Process] = {}
        nodes: list[tuple[str, dict[str, str] | None, dict[str, Any]]] = [
            ("a", on_s3, {"roles": REPLICAS + STORES}),
            ("b", None, {"roles": REPLICAS + STORES}),
            ("c", None, {"roles": [*REPLICAS, "index/0", "index/1"]}),
            ("sql", None, {"roles": ["kv/0", "kv/1"], "postgres": url}),
        ]
        for name, env, fields in nodes:
            self.env = env
            self.processes[name] = self.add(name, **fields)
        self.id, self.edition = random.getrandbits(48), 3
        self.describe(self.nodes)
        attributes = 'replicas = 3\nattributes = { indexed = ["email"] }'
        self.file.write_text(self.file.read_text().replace("replicas = 1", attributes))
        for process in self.processes.values():
            stack.enter_context(process)
        self.run("init", "--found")

    def has_begun(self, kind: str) -> bool:
        sets = httpx.get(f"{self.url('c')}/admin/configuration", timeout=30).json()["sets"]
        return any(it["kind"] == kind and "purged_through" in it for it in sets)

    def client_of_all(self) -> Client:
        return Client([self.url(name) for name in "abc"], timeout=30)


def fails(cluster: Cluster, *arguments: object) -> str:
    command = [str(it) for it in (BINARY, *arguments, "--cluster", cluster.file)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert done.returncode == 1, done.stdout + done.stderr
    return done.stdout + done.stderr


def places(secret: Secret, site: Site, keys: set[str], tables: Tables) -> set[str]:
    """Where it is, by the first word of each folder's name."""
    files = secret.files_in(site.dir)
    found = {path.relative_to(site.dir).parts[1].split("-")[0] for path in files}
    found |= {"bucket"} if keys else set()
    row = tables.query("""SELECT string_agg(convert_to(concat(attributes, unindexed), 'UTF8')
        || state, '') FROM meridian.versions""")
    return found | ({"postgres"} if secret.is_in(row[0]) else set())


@pytest.mark.timeout(600)
def test_a_value_is_found_everywhere_before_a_purge_and_nowhere_after(
    s3: S3, own: str, tables: Tables, tmp_path: Path, stack: ExitStack
) -> None:
    on_s3 = s3.env | {"MERIDIAN_ARCHIVE": f"s3://{s3.BUCKET}/{own.rstrip('/')}"}
    site = Site(tmp_path / "site", stack, on_s3, tables.url)
    erased, kept, client = Secret(), Secret(), site.client_of_all()
    log = tmp_path / "purge.log"

    def where(secret: Secret) -> set[str]:
        return places(secret, site, secret.keys_in(s3, own), tables)

    def purge() -> Process:
        command = [BINARY, "purge", "--through", "now", "--json", "--cluster", site.file]
        return stack.enter_context(Process(command, log))

    # A plain write goes through the stripes' logs, and a transaction through the hubs'.
    before = client.write(update("person/7").set(name="Ada"))
    client.write(update("person/7").set(email=erased.value))
    client.write_if([], [update("person/7").set(note=erased.value)])
    tables.at(client.write(update("person/8").set(email=kept.value)))
    read = {"entity": "person/7", "attributes": ["email"], "position": before}
    stale = {"reads": [read], "writes": [{"entity": "a", "set": {"n": 1}}]}
    stale["id"] = {"client": "clerk", "sequence": 1}
    assert erased.value in post(site, "transact", stale).text
    stores = {"kv", "index", "archive", "stream", "bucket", "postgres"}
    eventually("the search finds it", lambda: where(erased) == stores | {"hub", "stripe"})
    site.run("backup", "--to", tmp_path / "old-backup")
    assert erased.files_in(tmp_path / "old-backup")

    client.erase("person/7")
    assert post(site, "transact", stale).json()["values_omitted"]
    assert site.run("purge")["purged"] == 0, "by default it waits for a day"
    assert "OVERDUE: person/7" in fails(site, "erasure", "status", "--within", "1ms")
    site.processes["sql"].kill()
    assert "sql does not answer" in fails(site, "purge", "--through", "now")
    site.processes["b"].kill()
    shutil.copytree(site.dir / "b/kv-0", site.dir / "b/kv-0.damaged")
    shutil.copytree(site.dir / "b/stripe-0", site.dir / "b/stripe-0.lost")
    site.processes["b"].start()
    site.processes["sql"].start()
    site.processes["a"].kill()
    held = min(erased.keys_in(s3, own)).split("/objects/")[0]
    s3.put(next(key for key in s3.list(held + "/") if key.endswith(".postings")), b"damaged")
    site.processes["a"].start()
    site.processes["a"].until_logged("starts empty")
    eventually("it has recovered", lambda: is_healthy(site))

    def write() -> None:
        settled(client, lambda: client.write(update(f"crate/{random.randrange(99)}").set(n=1)))

    with repeating(write):
        for has_come_so_far, victims in [
            (lambda: site.has_begun("kv"), ["a", "sql"]),
            (lambda: site.has_begun("archive"), ["b"]),
            (lambda: "verifying" in log.read_text(), ["c"]),
        ]:
            running = purge()
            eventually("the purge has gone on", has_come_so_far)
            running.kill()
            for name in victims:
                site.processes[name].restart()
            eventually("it has recovered", lambda: is_healthy(site))
        assert "stripe-0.lost, which only an operator" in fails(site, "purge", "--through", "now")
        assert site.run("erasure", "status")["unpurged"] == 1
        shutil.rmtree(site.dir / "b/stripe-0.lost")
        running = purge()
        eventually(
            "it has come to the logs",
            lambda: running.logged("has old files") or running.child.poll() is not None,
        )
        site.processes["a"].restart()
        assert running.child.wait(300) == 0

    assert where(erased) == set()
    assert where(kept) >= stores - {"stream"}
    assert site.run("erasure", "status", "--within", "1ms")["unpurged"] == 0
    assert "use a new folder" in fails(site, "backup", "--to", tmp_path / "old-backup")
    site.run("backup", "--to", tmp_path / "backup")
    assert kept.files_in(tmp_path / "backup") and not erased.files_in(tmp_path / "backup")
    verified = site.run("verify")
    assert {it.get("unpurged") for it in verified["copies"] if it["store"] == "archive"} == {0}
    assert tables.at(verified["position"])["person/8"] == {"email": kept.value}

    def check_old_read(client: Client) -> None:
        past = client.read(["person/7"], at=before)
        assert (past["person/7"], past.redacted) == ({}, True)
        assert not client.read(["person/7"]).redacted

    check_old_read(client)
    restored = tmp_path / "restored"
    restored.mkdir()
    restore = [
        "restore",
        "--from",
        tmp_path / "backup",
        "--no-erasures",
        "--dir",
        restored / "data",
    ]
    subprocess.run([BINARY, *map(str, restore)], check=True)
    with Cluster.alone(restored, attributes="") as node:
        check_old_read(node.client())
        assert node.run("erasure", "status", "--within", "1ms")["unpurged"] == 0


def post(cluster: Cluster, call: str, body: object) -> httpx.Response:
    return httpx.post(f"{cluster.url('c')}/v1/{call}", json=body, timeout=30)


def is_healthy(cluster: Cluster) -> bool:
    command = [str(BINARY), "status", "--json", "--cluster", str(cluster.file)]
    return bool(json.loads(subprocess.run(command, capture_output=True).stdout).get("healthy"))
