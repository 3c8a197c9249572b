"""Apache Kafka from its jars: a broker, Connect workers with our plugin, and console consumers."""

import json
import re
import secrets
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import httpx

from addresses import own_address
from harness import PATIENCE, Process, eventually
from java_build import built_connector
from test_docs import examples
from tools import output

Json = dict[str, Any]

GUIDE = "docs/guide/kafka.md"
CONSUMER = "org.apache.kafka.tools.consumer.ConsoleConsumer"
STRINGS = "org.apache.kafka.connect.storage.StringConverter"
LARGEST_RECORD = 16 << 20
QUICK_START = "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-Xmx1g"
"""A test's JVMs do too little to repay the optimising compiler."""


def java(main_class: str, options: tuple[str, ...] = QUICK_START) -> list[str]:
    """The plugin's own jars are left out, so that a worker must find them in the plugin."""
    target = built_connector() / "target"
    ours = {it.name for it in target.glob("plugins/meridian/*") if "jackson" not in it.name}
    jars = [str(it) for it in sorted(target.glob("dependency/*.jar")) if it.name not in ours]
    return ["java", *options, "-cp", ":".join(jars), main_class]


class Topic(Process):
    """A consumer that follows a topic from its beginning."""

    def __init__(self, broker: str, name: str, isolation: str, folder: Path) -> None:
        command = [*java(CONSUMER), "--bootstrap-server", broker, "--topic", name]
        command += "--from-beginning", "--isolation-level", isolation
        command += "--command-property", "allow.auto.create.topics=false"
        for field in "timestamp", "partition", "offset", "key":
            command += "--formatter-property", f"print.{field}=true"
        super().__init__(command, folder / f"{name}.{secrets.token_hex(4)}.{isolation}.log")
        self.by_offset: dict[tuple[int, int], Json] = {}
        self.bytes_read = 0

    def records(self) -> list[Json]:
        """Each partition's in order. A value's fields are joined by the record's own.

        A consumer that rejoins its group reads some offsets again, so each is kept once.
        """
        assert self.child.poll() is None, self.log.read_text()[-2_000:]
        with self.log.open("rb") as log:
            log.seek(self.bytes_read)
            lines, newline, _ = log.read().rpartition(b"\n")
        self.bytes_read += len(lines + newline)
        for line in lines.decode().split("\n"):
            if line.startswith("CreateTime:"):
                *numbers, key, value = line.split("\t")
                timestamp, partition, offset = (int(it.partition(":")[2]) for it in numbers)
                own = {"key": key, "partition": partition, "timestamp": timestamp}
                self.by_offset[partition, offset] = own | (json.loads(value) or {"kind": None})
        return [self.by_offset[it] for it in sorted(self.by_offset)]

    def __exit__(self, *_: object) -> None:
        self.kill()


class Lag(Process):
    """Kafka's own tool, which prints the lag of a connector's first task over and over."""

    def readings(self) -> list[float]:
        assert self.child.poll() is None, self.log.read_text()
        return [float(it) for it in re.findall(r"lag-seconds=(.*)\n", self.log.read_text())]


class Worker(Process):
    """A Connect worker with the guide's settings. Its group gives up on a silent one quickly."""

    def __init__(self, broker: str, log: Path, options: tuple[str, ...]) -> None:
        self.url = f"http://{own_address()}"
        settings = log.with_suffix(".properties")
        lines = [
            *examples(GUIDE, "properties"),
            f"bootstrap.servers={broker}",
            f"listeners={self.url}",
            f"plugin.path={built_connector()}/target/plugins",
            "plugin.discovery=service_load",
            "group.id=workers",
            "session.timeout.ms=6000",
            "heartbeat.interval.ms=500",
            "scheduled.rebalance.max.delay.ms=0",
            "offset.storage.partitions=1",
            "status.storage.partitions=1",
            *(f"{it}.converter={STRINGS}" for it in ("key", "value")),
        ]
        for it in "config", "offset", "status":
            lines += f"{it}.storage.topic=connect-{it}", f"{it}.storage.replication.factor=1"
        settings.write_text("\n".join(lines))
        main = "org.apache.kafka.connect.cli.ConnectDistributed"
        host, _, port = own_address().partition(":")
        self.jmx_url = f"service:jmx:rmi:///jndi/rmi://{host}:{port}/jmxrmi"
        jmx = f"host={host}", f"port={port}", f"rmi.port={port}", "authenticate=false", "ssl=false"
        options += tuple(f"-Dcom.sun.management.jmxremote.{it}" for it in jmx)
        options += f"-Djava.rmi.server.hostname={host}", "-Dlog4j2.level=INFO"
        super().__init__([*java(main, options), settings], log)

    def lag(self, connector: str, every_ms: int = 100) -> Lag:
        command = [*java("org.apache.kafka.tools.JmxTool"), "--jmx-url", self.jmx_url]
        command += "--object-name", f"kafka.connect:type=plugins,connector={connector},task=0"
        command += "--report-format", "properties", "--reporting-interval", str(every_ms)
        return Lag(command, self.log.with_name(f"{connector}.lag.log"))


class Kafka:
    """One broker and some workers. A call to Connect goes to any worker that answers."""

    def __init__(
        self, folder: Path, stack: ExitStack, workers: int, options: tuple[str, ...] = QUICK_START
    ) -> None:
        self.folder, self.address, self.controller = folder, own_address(), own_address()
        self.broker = stack.enter_context(
            self.new_broker(
                1,
                "process.roles=broker,controller",
                f"listeners=PLAINTEXT://{self.address},CONTROLLER://{self.controller}",
                options=options,
            )
        )
        # A worker gives up if it has found no broker within a minute.
        eventually("the broker listens", self.is_listening)
        self.workers = [
            stack.enter_context(Worker(self.address, folder / f"worker-{it}.log", options))
            for it in range(workers)
        ]
        self.call("GET", "/connectors")

    def new_broker(self, id: int, *own: str, options: tuple[str, ...] = QUICK_START) -> Process:
        """Formats a broker with these settings of its own, and does not start it."""
        settings = self.folder / f"broker-{id}.properties"
        lines = [
            f"node.id={id}",
            *own,
            "controller.listener.names=CONTROLLER",
            f"controller.quorum.voters=1@{self.controller}",
            f"log.dirs={self.folder}/broker-{id}",
            "auto.create.topics.enable=false",
            "broker.session.timeout.ms=3000",
            "broker.heartbeat.interval.ms=500",
            "group.initial.rebalance.delay.ms=0",
            "log.cleaner.enable=false",
            "offsets.topic.num.partitions=1",
            "offsets.topic.replication.factor=1",
            "transaction.state.log.num.partitions=1",
            "transaction.state.log.replication.factor=1",
            "transaction.state.log.min.isr=1",
        ]
        settings.write_text("\n".join(lines))
        output(*java("kafka.tools.StorageTool"), "format", "-t", "meridian", "-c", settings)
        return Process([*java("kafka.Kafka", options), settings], settings.with_suffix(".log"))

    def create(self, topic: str, partitions: int, *settings: str) -> None:
        command = [*java("org.apache.kafka.tools.TopicCommand"), "--bootstrap-server", self.address]
        command += "--create", "--topic", topic, "--partitions", str(partitions)
        output(*command, *(word for it in settings for word in ("--config", it)))

    def is_listening(self) -> bool:
        assert self.broker.child.poll() is None, self.broker.log.read_text()
        host, _, port = self.address.partition(":")
        with socket.socket() as probe:
            return probe.connect_ex((host, int(port))) == 0

    def call(self, method: str, path: str, body: Json | None = None) -> httpx.Response:
        """Its first answer that is neither a rebalance nor a start."""

        def attempt() -> httpx.Response | None:
            for worker in self.workers:
                with suppress(httpx.TransportError):
                    if httpx.get(f"{worker.url}/health", timeout=2).is_success:
                        url = worker.url + path
                        answer = httpx.request(method, url, json=body, timeout=PATIENCE)
                        if answer.status_code != 409 and not answer.is_server_error:
                            return answer
            return None

        return eventually(f"Connect answers {method} {path}", attempt)

    def put(self, name: str, settings: Json) -> httpx.Response:
        """Creates or changes a connector, whose topic has its name."""
        usual = {
            "connector.class": "meridian.connect.MeridianSource",
            "exactly.once.support": "required",
            "meridian.shares": 2,
            "topic": name,
            "topic.partitions": 3,
            "topic.creation.default.partitions": 3,
            "topic.creation.default.replication.factor": 1,
            "topic.creation.default.max.message.bytes": LARGEST_RECORD,
            "producer.override.max.request.size": LARGEST_RECORD,
            "producer.override.batch.size": 256 << 10,
        }
        body = {key: str(value) for key, value in (usual | settings).items() if value is not None}
        return self.call("PUT", f"/connectors/{name}/config", body)

    def configure(self, name: str, settings: Json) -> None:
        answer = self.put(name, settings)
        assert answer.is_success, answer.text

    def tasks(self, name: str) -> list[Json]:
        return self.call("GET", f"/connectors/{name}/status").json().get("tasks", [])

    def failure(self, name: str) -> str:
        """Waits for a task to fail, and gives its trace."""
        traces = lambda: [it["trace"] for it in self.tasks(name) if "trace" in it]  # noqa: E731
        return eventually(f"a task of {name} fails", traces)[0]

    def offsets(self, name: str) -> list[Json]:
        """Those that are committed, for the shares that have any."""
        saved = self.call("GET", f"/connectors/{name}/offsets").json().get("offsets", [])
        return [it["offset"] for it in saved]

    def has_passed(self, name: str, position: int, shares: int = 2) -> bool:
        return sum(it.get("position", -1) >= position for it in self.offsets(name)) == shares

    def topic(self, name: str, isolation: str = "read_committed") -> Topic:
        return Topic(self.address, name, isolation, self.folder)


@contextmanager
def running_kafka(
    folder: Path, workers: int = 1, options: tuple[str, ...] = QUICK_START
) -> Iterator[Kafka]:
    with ExitStack() as stack:
        yield Kafka(folder, stack, workers, options)
