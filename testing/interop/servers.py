"""Other people's servers, on loopback ports, and a proxy that misbehaves to order."""

import http.client
import os
import secrets
import shutil
import signal
import ssl
import subprocess
import tempfile
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Self

import boto3
import psycopg
import trustme
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from harness import Port, Process, eventually
from tools import pgbouncer, seaweedfs


def postgres_programs():
    """Debian keeps them off the path."""
    found = [shutil.which("initdb"), *Path("/usr/lib/postgresql").glob("*/bin/initdb")]
    assert any(found), "`cargo xtask test interop` installs PostgreSQL"
    return Path(next(filter(None, found))).resolve().parent


class Postgres(Process):
    def __init__(self):
        # It will not run as root, and another user cannot reach pytest's folders.
        self.folder, self.port = Path(tempfile.mkdtemp()), Port()
        user = {"user": "nobody"} if os.geteuid() == 0 else {}
        authority, self.authority = trustme.CA(), self.folder / "authority.pem"
        authority.cert_pem.write_to_path(self.authority)
        key = self.folder / "server.pem"
        authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(key)
        key.chmod(0o600)
        self.client_pem = self.folder / "client.pem"
        client = authority.issue_cert("meridian", common_name="meridian")
        client.private_key_and_cert_chain_pem.write_to_path(self.client_pem)
        for path in (self.folder, key, self.authority) if user else ():
            shutil.chown(path, **user)
        programs, data = postgres_programs(), self.folder / "data"
        initdb = [programs / "initdb", data, "-Umeridian", "-Atrust", "-EUTF8", "--no-locale", "-N"]
        subprocess.run(initdb, check=True, cwd=self.folder, stdout=subprocess.DEVNULL, **user)
        command = [programs / "postgres", "-D", data, "-h127.0.0.1", f"-p{self.port.number}", "-l"]
        command += ["--unix_socket_directories=", f"--ssl_cert_file={key}", f"--ssl_key_file={key}"]
        command += [f"--ssl_ca_file={self.authority}"]
        super().__init__(command, self.folder / "postgres.log", cwd=self.folder, **user)
        self.url = f"postgres://meridian@127.0.0.1:{self.port.number}/postgres"

    def start(self):
        def is_up():
            # It refuses to start while any child of the last one is still exiting.
            if self.child.poll() is not None:
                Process.start(self)
            with suppress(psycopg.OperationalError), self.connect():
                return True

        super().start()
        eventually("PostgreSQL is up", is_up)
        return self

    def freeze(self, for_children: int = signal.SIGSTOP) -> None:
        """Each of its children is in a group of its own."""
        self.signal(signal.SIGSTOP)
        children = subprocess.run(["pgrep", "-P", str(self.child.pid)], capture_output=True)
        for pid in children.stdout.split():
            with suppress(ProcessLookupError):
                os.kill(int(pid), for_children)

    def kill(self):
        self.freeze(signal.SIGKILL)
        super().kill()

    def connect(self, url=None):
        return psycopg.connect(url or self.url, autocommit=True)

    def new_database(self):
        name = f"d{secrets.token_hex(4)}"
        with self.connect() as connection:
            connection.execute(f"CREATE DATABASE {name}")
        return self.url.replace("/postgres", f"/{name}")

    def __exit__(self, *error):
        # Only a server that is asked to stop frees its shared memory.
        self.signal(signal.SIGQUIT)
        self.child.wait()
        shutil.rmtree(self.folder)


class Tables:
    def __init__(self, postgres):
        self.postgres, self.url = postgres, postgres.new_database()

    def query(self, sql):
        """The one row, or `None` while the database is down, or refuses, or has no tables."""
        absent = psycopg.OperationalError, psycopg.errors.UndefinedTable
        with suppress(*absent), self.postgres.connect(self.url) as connection:
            cursor = connection.execute(sql)
            return cursor.fetchone() if cursor.description else ()

    def look(self, prefix=""):
        """The position, the rows, and whether the shards differ, as one statement sees them."""
        return self.query(f"""SELECT position,
            (SELECT coalesce(jsonb_object_agg(key, attributes), '{{}}') FROM meridian.entities
                WHERE key LIKE '{prefix}%'),
            (SELECT max(position) > min(position) FROM meridian.shards)
            FROM meridian.progress""")

    def at(self, position):
        reached = f"SELECT 1 FROM meridian.progress WHERE position >= {position}"
        eventually(f"the table reaches {position}", lambda: self.query(reached))
        return self.look()[1]


class PgBouncer(Process):
    """At its defaults, but for `settings`."""

    def __init__(self, postgres: Postgres, *settings: str) -> None:
        self.port = Port()
        file, users = postgres.folder / f"{self.port.number}.ini", postgres.folder / "users"
        users.write_text('"meridian" ""\n')
        lines = ["[databases]", f"* = host=127.0.0.1 port={postgres.port.number}", "[pgbouncer]"]
        lines += ["listen_addr = 127.0.0.1", f"listen_port = {self.port.number}"]
        lines += ["unix_socket_dir =", "auth_type = trust", f"auth_file = {users}", *settings]
        file.write_text("\n".join([*lines, ""]))
        for path in file, users:
            path.chmod(0o644)
        user = ["--user", "nobody"] if os.geteuid() == 0 else []
        super().__init__([pgbouncer(), *user, file], file.with_suffix(".log"))

    def start(self) -> Self:
        super().start().until_logged("process up")
        return self


class S3(Process):
    """SeaweedFS, which checks signatures and honours conditional writes."""

    BUCKET = "freight"

    def __init__(self, folder):
        data = folder / "s3"
        data.mkdir()
        parts = "master", "volume", "filer", "s3"
        self.ports = {f"{part}.port{grpc}": Port() for part in parts for grpc in ("", ".grpc")}
        command = [seaweedfs(), "server", "-s3", f"-dir={data}"]
        command += [f"-{name}={port.number}" for name, port in self.ports.items()]
        command += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]
        command += ["-s3.port.iceberg=0", "-master.peers=none"]
        command += ["-master.volumeSizeLimitMB=256", "-volume.max=64", "-volume.minFreeSpace=0"]
        keys = {"AWS_ACCESS_KEY_ID": "meridian", "AWS_SECRET_ACCESS_KEY": "a-secret"}
        super().__init__(command, folder / "s3.log", env=keys, cwd=data)
        self.url = f"http://127.0.0.1:{self.ports['s3.port'].number}"
        self.env = keys | {"AWS_ENDPOINT": self.url, "AWS_ALLOW_HTTP": "true"}
        self.api = boto3.client(
            "s3",
            "us-east-1",
            endpoint_url=self.url,
            config=Config(retries={"total_max_attempts": 1}),
            **{name.lower(): value for name, value in keys.items()},
        )

    def start(self):
        def is_up():
            assert self.child.poll() is None, self.log.read_text()
            with suppress(BotoCoreError, ClientError):
                if not self.api.list_buckets()["Buckets"]:
                    self.api.create_bucket(Bucket=self.BUCKET)
                return self.put("probe", b"up")

        super().start()
        eventually("the S3 server is up", is_up)
        return self

    def put(self, key, body):
        return self.api.put_object(Bucket=self.BUCKET, Key=key, Body=body)

    def get(self, key):
        return self.api.get_object(Bucket=self.BUCKET, Key=key)["Body"].read()

    def list(self, prefix):
        """Each object's hash, by key."""
        pages = self.api.get_paginator("list_objects_v2")
        pages = pages.paginate(Bucket=self.BUCKET, Prefix=prefix)
        return {it["Key"]: it["ETag"] for page in pages for it in page.get("Contents", [])}


def certified(folder):
    """A server's side of TLS, and the file that its clients must trust."""
    authority, serving = trustme.CA(), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    authority.issue_cert("127.0.0.1").configure_cert(serving)
    authority.cert_pem.write_to_path(folder / "authority.pem")
    return serving, str(folder / "authority.pem")


class Proxy(ThreadingHTTPServer):
    """Passes each request to `meddle(request, forward)`, which gives the answer or `None`.

    An answer is a status, headers and a body. With `None` the connection is dropped.
    """

    # An archive opens a hundred connections at once.
    request_queue_size = 256

    def __init__(self, upstream, meddle=lambda request, forward: forward(), tls=None):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.upstream, self.meddle = upstream.removeprefix("http://"), meddle
        self.address = f"127.0.0.1:{self.server_port}"
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True)

    def handle_error(self, *_):
        """Callers and servers are killed at any moment."""

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class _Handler(BaseHTTPRequestHandler):
    def forward(self):
        connection = http.client.HTTPConnection(self.server.upstream)
        connection.request(self.command, self.path, self.body, dict(self.headers))
        with connection.getresponse() as answer:
            headers = [it for it in answer.getheaders() if it[0].lower() != "transfer-encoding"]
            return answer.status, headers, answer.read()

    def relay(self):
        self.body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if answer := self.server.meddle(self, self.forward):
            self.send_response_only(answer[0])
            for name, value in answer[1]:
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(answer[2])

    do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = relay
