"""A broker of a release that can lose records joins the cluster under a running connector."""

from collections.abc import Iterator
from contextlib import ExitStack
from typing import NamedTuple

import pytest

from addresses import own_address
from harness import Cluster, eventually
from kafka_servers import Kafka, running_kafka
from known_issues import open_bug


class Upgrade(NamedTuple):
    failure: str
    committed_before_the_failure: bool
    new_connectors_failure: str
    new_connectors_offsets: list[object]


def upgrade(kafka: Kafka, node: Cluster, stack: ExitStack) -> Upgrade:
    """The running task's first transaction stays open until its topic of progress exists."""
    settings = {"meridian.gateways": node.url(), "meridian.shares": 1}
    no_creation = dict.fromkeys(
        f"topic.creation.default.{it}"
        for it in ("partitions", "replication.factor", "max.message.bytes")
    )
    kafka.create("running", 3)
    kafka.configure("running", settings | no_creation)
    kafka.workers[0].until_logged("running.progress=UNKNOWN_TOPIC_OR_PARTITION")
    # With its unstable features on, a broker of 4.2 says what one of 4.3 says.
    own = "process.roles=broker", f"listeners=PLAINTEXT://{own_address()}"
    stack.enter_context(kafka.new_broker(2, *own, "unstable.feature.versions.enable=true"))
    kafka.workers[0].until_logged("Broker 2 runs Kafka 4.3")
    kafka.create("running.progress", 1)
    failure = kafka.failure("running")
    committed = kafka.has_passed("running", 0, shares=1)

    kafka.configure("new", settings)
    found = Upgrade(failure, committed, kafka.failure("new"), list(kafka.offsets("new")))
    kafka.configure("new", settings | {"meridian.brokers.fixed": "true"})
    eventually("it trusts fixed brokers", lambda: kafka.has_passed("new", 0, shares=1))
    return found


@pytest.fixture(scope="module")
def upgraded(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Upgrade]:
    folder = tmp_path_factory.mktemp("kafka")
    with ExitStack() as stack:
        kafka = stack.enter_context(running_kafka(folder))
        yield upgrade(kafka, stack.enter_context(Cluster.alone(folder / "node")), stack)


def test_tasks_refuse_a_faulty_broker(upgraded: Upgrade) -> None:
    assert "KAFKA-20734" in upgraded.failure
    assert "KAFKA-20734" in upgraded.new_connectors_failure
    assert upgraded.new_connectors_offsets == []


@open_bug("kafka-leaves-a-transaction-open", says="it was committed")
def test_a_transaction_that_is_under_way_is_not_committed(upgraded: Upgrade) -> None:
    assert not upgraded.committed_before_the_failure, "it was committed beside a faulty broker"
