"""Data and passwords reach nobody who has no right to them, or no longer has one."""

# mypy: allow-untyped-defs

import ssl
import stat
import subprocess
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import httpx
import pytest
from meridian import Client

from addresses import own_address
from harness import BINARY, PATIENCE, Cluster, Process, eventually
from test_misdated_backups import stepped_date


class Secured(Cluster):
    """A secured cluster of one node."""

    process: Process

    def __init__(self, folder: Path, machine: str) -> None:
        self.dir, self.file, self.address = folder, folder / "cluster.toml", machine
        self.run("init", f"east={machine}/8/100", "--replicas", "1")
        self.nodes = {it["name"]: it for it in tomllib.loads(self.file.read_text())["nodes"]}
        self.tls = ssl.create_default_context(cafile=folder / "secrets/ca.pem")

    def token(self, *options: str, holder: str = "depot", prefixes: tuple[str, ...] = ("",)) -> str:
        rights = [f"--{right}={it}" for right in ("read", "write") for it in prefixes]
        return self.run("token", holder, *rights, *options)["token"]

    def client(self, region: None = None, **options: Any) -> Client:
        return Client(self.address, tls=self.tls, timeout=30, **options)

    def status_of_a_read(self, token: str) -> int:
        headers, body = {"authorization": f"Bearer {token}"}, {"entities": ["a"]}
        url = f"https://{self.address}/v1/read"
        answer = httpx.post(url, json=body, headers=headers, verify=self.tls, timeout=PATIENCE)
        return answer.status_code


@contextmanager
def secured(folder: Path, env: dict[str, str] | None = None) -> Iterator[Secured]:
    machine = own_address()
    node = Secured(folder, machine)
    words = ["--cluster", node.file, "--node", "east-1", "--dir", folder / "east-1"]
    with Process([BINARY, "start", *words], folder / "east-1.log", env=env) as node.process:
        node.run("init", "--found")
        yield node


def test_a_lone_node_whose_date_is_set_back_takes_no_expired_token(tmp_path):
    steps = tmp_path / "steps"
    steps.write_bytes(bytes(3_600))
    with secured(tmp_path, stepped_date(steps)) as node:
        expired, good = node.token("--valid", "30m"), node.token("--valid", "2h")
        assert node.status_of_a_read(expired) == 401
        steps.write_bytes(bytes(36_000))
        assert node.status_of_a_read(good) == 401
        steps.write_bytes(b"")
        eventually("the brief leap is forgotten", lambda: node.status_of_a_read(good) == 200)
        assert node.status_of_a_read(expired) == 401


def test_nor_does_one_that_is_started_with_its_date_behind(tmp_path: Path) -> None:
    steps = tmp_path / "steps"
    steps.write_bytes(bytes(3_600))
    with secured(tmp_path, stepped_date(steps)) as node:
        expired, good = node.token("--valid", "30m"), node.token("--valid", "2h")
        assert node.status_of_a_read(expired) == 401
        steps.write_bytes(b"")
        node.process.restart().until_logged("serves clients", 2)
        eventually("it serves", lambda: node.status_of_a_read(good) == 200)
        assert node.status_of_a_read(expired) == 401
        # The operator says that the earlier date was the wrong one.
        (tmp_path / "east-1/last-date").unlink()
        node.process.restart().until_logged("serves clients", 3)
        eventually("it goes by its clock", lambda: node.status_of_a_read(expired) == 200)


def test_a_backups_folder_is_as_private_as_a_nodes(tmp_path):
    with Cluster.alone(tmp_path) as node:
        command = [BINARY, "backup", "--cluster", node.file, "--to", tmp_path / "backup"]
        subprocess.run(command, check=True, umask=0o022)
    assert stat.S_IMODE((tmp_path / "backup").stat().st_mode) == 0o700


@pytest.mark.parametrize(
    "url",
    [
        "postgres://meridian:sesame@127.0.0.1/freight",
        "postgres://meridian@127.0.0.1/freight?sslmode=disable&password=sesame",
        "host=127.0.0.1 password = sesame",
    ],
)
def test_no_node_starts_from_a_file_with_another_nodes_password(tmp_path, url):
    """It would serve that file at `/admin/configuration`."""
    machine, api, peer = own_address(), own_address(), own_address()
    file = Secured(tmp_path, machine).file
    other = f'name = "sql"\nregion = "east"\napi = "{api}"\npeer = "{peer}"\nroles = ["kv/0"]'
    file.write_text(f'{file.read_text()}\n[[nodes]]\n{other}\npostgres = "{url}"\n')
    words = ["--cluster", file, "--node", "east-1", "--dir", tmp_path / "east-1"]
    with Process([BINARY, "start", *words], tmp_path / "east-1.log") as node:
        has_begun = (tmp_path / "east-1").exists
        eventually("it ends or begins", lambda: node.child.poll() or has_begun())
        assert node.logged("PGPASSWORD")
        assert not node.logged("sesame")
