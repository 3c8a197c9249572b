"""Real processes: Meridian, and the means to kill any of them."""

import json
import os
import random
import signal
import socket
import subprocess
import threading
import time
import tomllib
from contextlib import contextmanager, suppress
from pathlib import Path

import httpx
from meridian import Client, Refused, Unknown

from addresses import own_address, own_demo

ROOT = Path(__file__).parent.parent.parent
BINARY = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).absolute() / "debug/meridian"
FREIGHT = (
    "--indexed status,destination,carrier --text description --transactional slot,truck,holder"
)
PATIENCE = 90
"""Only a test that is going to fail waits this long."""


def eventually(what, check):
    """Gives the first true result of `check`."""
    deadline = time.monotonic() + PATIENCE
    while not (result := check()):
        assert time.monotonic() < deadline, f"it never came about that {what}"
        time.sleep(0.02)
    return result


def settled(client, call):
    """The result of a write or a transaction, however long the cluster takes to give it."""
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            return call()
        except (Refused, Unknown) as error:
            assert time.monotonic() < deadline, error
            if isinstance(error, Unknown):
                call = lambda prepared=error.prepared: client.settle(prepared)  # noqa: E731


def recipe(shipments):
    return f"freight:seed=1,shipments={shipments},containers=10,attributes=12,value_bytes=8-40"


def state(client, **filter):
    """The position and the entities of a whole snapshot."""
    entities = {}
    for page in client.watch(snapshot=True, **filter):
        entities = page.entities if page.first else entities | page.entities
        if not page.more:
            return page.position, entities


class Port(socket.socket):
    """A port of 127.0.0.1 for another program's server. It is bound but not listening, so it stays
    ours while that server is down."""

    def __init__(self):
        super().__init__()
        # Bound first, so that a port which anybody else holds is refused.
        self.bind(("127.0.0.1", 0))
        self.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.number = self.getsockname()[1]


class Process:
    """A program that can be killed with all its children, and started again."""

    def __init__(self, command, log, *, env=None, **options):
        self.command, self.log, self.child = [str(word) for word in command], log, None
        self.options = {"env": os.environ | (env or {}), "process_group": 0, **options}

    def start(self):
        with self.log.open("a") as log:
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log, **self.options)
        return self

    def signal(self, number):
        with suppress(ProcessLookupError):
            os.killpg(self.child.pid, number)

    def kill(self):
        if self.child.returncode is None:
            self.signal(signal.SIGKILL)
            self.child.wait()

    def restart(self):
        assert self.child.poll() is None, f"{self.command[0]} stopped by itself"
        self.kill()
        return self.start()

    def logged(self, words):
        return [line for line in self.log.read_text().splitlines() if words in line]

    def until_logged(self, words, times=1):
        def check():
            assert self.child.poll() is None, self.log.read_text()
            return self.logged(words)[times - 1 :]

        return eventually(f"{self.command[0]} said {words!r}", check)[0]

    def __enter__(self):
        return self.start()

    def __exit__(self, *_):
        self.kill()
        print(f"--- {self.log.name}", *self.log.read_text().splitlines()[-20:], sep="\n")


class Cluster(Process):
    """`meridian demo` or a bare `meridian start`, which is ready once it has been entered."""

    def __init__(self, folder, *arguments, env=None):
        folder.mkdir(exist_ok=True)
        self.dir, self.file = folder / "data", folder / "data/cluster.toml"
        command = [BINARY, *arguments, "--json", "--dir", self.dir]
        addresses = own_demo() if arguments[0] == "demo" else {}
        super().__init__(command, folder / "meridian.log", env=addresses | (env or {}))

    @classmethod
    def demo(cls, folder, *arguments, env=None):
        return cls(folder, "demo", "--idle", *arguments, env=env)

    @classmethod
    def alone(cls, folder, *arguments, env=None, attributes=FREIGHT):
        flags = "--listen", own_address(), *attributes.split()
        return cls(folder, "start", *flags, *arguments, env=env)

    def start(self):
        self.log.touch()
        starts = len(self.logged('"ready"'))
        super().start()
        try:
            self.until_logged('"ready"', starts + 1)
        except BaseException:
            self.kill()
            raise
        self.nodes = {node["name"]: node for node in tomllib.loads(self.file.read_text())["nodes"]}
        return self

    def url(self, node=None):
        return f"http://{self.nodes[node or next(iter(self.nodes))]['api']}"

    def gateways(self, region):
        return [self.url(name) for name, node in self.nodes.items() if node["region"] == region]

    def client(self, region=None, **options):
        return Client(self.gateways(region) if region else self.url(), **{"timeout": 30} | options)

    def run(self, *arguments):
        command = [BINARY, *arguments, "--json", "--cluster", self.file]
        done = subprocess.run(command, capture_output=True, text=True, timeout=2 * PATIENCE)
        assert done.returncode == 0, done.stdout + done.stderr
        return json.loads(done.stdout)

    @contextmanager
    def fault(self, kind, target):
        self.run("fault", kind, target)
        try:
            yield
        finally:
            self.run("heal")

    def is_healthy(self):
        return self.run("status")["healthy"]

    def load(self, shipments):
        body = {"recipe": recipe(shipments), "timeout_ms": 60_000}
        httpx.post(f"{self.url()}/v1/import", json=body, timeout=PATIENCE).raise_for_status()


@contextmanager
def repeating(*tasks):
    """Runs each task over and over in a thread of its own, and raises whatever any of them did."""
    stop, errors = threading.Event(), []

    def repeat(task):
        try:
            while not stop.is_set():
                task()
        except BaseException as error:
            errors.append(error)

    threads = [threading.Thread(target=repeat, args=[task], daemon=True) for task in tasks]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
        for thread in threads:
            thread.join()
        if errors:
            raise errors[0]


def a_random_moment(within):
    time.sleep(random.uniform(0, within))
