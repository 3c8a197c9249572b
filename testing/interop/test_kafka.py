"""The Kafka connector's lints, own tests, guide, settings and gaps."""

import json
import os
import re
import shlex
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest
from meridian import Client, remove, update

from addresses import own_address
from harness import Cluster, Process, eventually, settled
from java_build import built, built_connector, mvn
from kafka_servers import CONSUMER, GUIDE, Json, Kafka, Topic, java, running_kafka
from test_backup import meridian
from test_docs import examples


@pytest.fixture(scope="module")
def kafka(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Kafka]:
    with running_kafka(tmp_path_factory.mktemp("kafka")) as kafka:
        yield kafka


@pytest.fixture
def node(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster.alone(tmp_path / "node") as node:
        yield node


def once_it_has(topic: Topic, count: int) -> list[Json]:
    eventually(f"the topic has {count} records", lambda: len(topic.records()) >= count)
    return topic.records()


def start(kafka: Kafka, name: str, settings: Json) -> None:
    """Returns once both shares have saved a position."""
    kafka.configure(name, settings)
    eventually(f"{name} has started", lambda: kafka.has_passed(name, 0))


def stop(kafka: Kafka, name: str) -> None:
    kafka.call("PUT", f"/connectors/{name}/stop")
    eventually(f"{name} has stopped", lambda: not kafka.tasks(name))


def test_it_is_formatted_and_its_javadoc_is_sound_and_its_own_tests_pass() -> None:
    """The build itself fails on any warning from the compiler."""
    goals = "spotless:check", "javadoc:javadoc-no-fork", "surefire:test", "-DfailIfNoTests"
    mvn(*goals, cwd=built_connector())


def test_the_plugin_holds_this_checkouts_client() -> None:
    [client] = built().glob("target/meridian-client-*.jar")
    plugin = built_connector() / "target/plugins/meridian"
    assert (plugin / client.name).read_bytes() == client.read_bytes()


def test_the_guides_example_gives_the_records_that_it_shows(
    kafka: Kafka, node: Cluster, tmp_path: Path
) -> None:
    def shape(record: str) -> str:
        return re.sub(
            r'"(share|position|time|origin|id|lag_seconds)":(\{.*?\}|[^,}]*)', r"\1", record
        )

    script = tmp_path / "kafka-console-consumer.sh"
    script.write_text(f'#!/bin/sh\nexec {shlex.join(java(CONSUMER))} "$@"\n')
    script.chmod(0o755)
    env = {"CONNECT": kafka.workers[0].url, "KAFKA": kafka.address}
    env |= {"EAST": node.url(), "WEST": node.url(), "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    [example], shown = examples(GUIDE, "sh"), "".join(examples(GUIDE, "json")).splitlines()
    snapshot, write, _, progress = map(shape, shown)

    node.client().write(update("parcel/1").set(kg=2.0, status="packed"))
    with Process(["sh", "-ec", example], tmp_path / "shell.log", env=env) as shell:
        assert shape(shell.until_logged('"snapshot"')).endswith(snapshot)
        node.client().write(update("parcel/1").set(status="loaded"))
        assert shape(shell.until_logged('"write"')) == write
    with kafka.topic("parcels.progress") as topic:
        assert shape(topic.until_logged('"progress"')).endswith(progress)
    kafka.call("DELETE", "/connectors/parcels")


def test_a_wrong_setting_is_refused_by_name(kafka: Kafka, node: Cluster) -> None:
    for name, value in [
        ("meridian.gateways", None),
        ("meridian.gateways", "ftp://gateway"),
        ("meridian.gateways", own_address()),
        ("meridian.prefx", "parcel/"),
        ("meridian.prefix", "p" * 513),
        ("meridian.shares", 0),
        ("meridian.start", "earliest"),
        ("meridian.start", "now"),
        ("meridian.ca", node.dir / "missing.pem"),
        ("meridian.ca", node.file),
        ("topic", "two words"),
        ("topic.partitions", None),
        ("topic.partitions", 0),
        ("topic.partitions", 2),
        ("topic.creation.default.cleanup.policy", "compact"),
        ("exactly.once.support", None),
        ("errors.tolerance", "all"),
    ]:
        answer = kafka.put("wrong", {"meridian.gateways": node.url(), name: value})
        assert answer.status_code == 400 and name in answer.text, (name, answer.text)


def test_it_starts_from_a_position_and_fails_if_its_shares_are_changed(
    kafka: Kafka, node: Cluster
) -> None:
    client = node.client()
    position = client.write_if([], [update("before").set(n=1)]).position
    settings = {"meridian.gateways": node.url(), "meridian.start": position}
    start(kafka, "now", settings)
    stop(kafka, "now")
    client.write(update("while stopped").set(label=b"\xff", name='"é"\n'))
    kafka.configure("now", settings | {"meridian.shares": 4, "tasks.max": 4})
    kafka.call("PUT", "/connectors/now/resume")
    assert "Put those settings back" in kafka.failure("now")
    eventually("all fail", lambda: [it["state"] for it in kafka.tasks("now")] == ["FAILED"] * 4)

    kafka.configure("now", settings)
    with kafka.topic("now") as topic:
        [record] = once_it_has(topic, 1)
    assert record["key"] == "while stopped"
    assert record["set"] == {"label": {"base64": "/w=="}, "name": '"é"\n'}
    kafka.call("DELETE", "/connectors/now")


def test_it_fails_rather_than_move_entities_to_other_partitions(
    kafka: Kafka, node: Cluster
) -> None:
    settings = {"meridian.gateways": node.url()}
    start(kafka, "moved", settings)
    fewer = {"topic.partitions": 2, "topic.creation.default.partitions": 2}
    kafka.configure("moved", settings | fewer)
    assert "Put those settings back" in kafka.failure("moved")
    kafka.call("DELETE", "/connectors/moved")


def test_it_fails_at_a_topic_that_it_cannot_use(kafka: Kafka, node: Cluster) -> None:
    settings = {"meridian.gateways": node.url(), "meridian.records": "state"}
    kafka.create("narrow", 2)
    kafka.create("compacted", 3, "cleanup.policy=compact")
    kafka.configure("narrow", settings)
    kafka.configure("compacted", settings | {"meridian.on.gap": "snapshot"})
    assert "only 2 of the 3 partitions" in kafka.failure("narrow")
    assert "no tombstone" in kafka.failure("compacted")
    for name in "narrow", "compacted":
        assert kafka.offsets(name) == []
        kafka.call("DELETE", f"/connectors/{name}")


def test_a_late_write_shows_its_mark_as_a_change_and_loses_in_a_state(
    kafka: Kafka, node: Cluster, stack: ExitStack
) -> None:
    """The parcel takes more than a page, so a state of it is read whole."""
    client, label = node.client(), "x" * 900_000
    client.write(update("emptied").set(note=None).as_of(7))
    client.write(update("parcel").set(status="delivered", note=None).as_of(200))
    for name in "ab":
        client.write(update("parcel").set(**{name: label}))
    settings = {"meridian.gateways": node.url()}
    start(kafka, "marked", settings)
    start(kafka, "decided", settings | {"meridian.records": "state"})
    client.write(update("emptied").set(note="late").as_of(6))
    client.write(update("parcel").set(status="loaded", note="late", a=None, b=None).as_of(100))
    client.write_if([], [update("parcel").set(status="lost").set_as_of(300)])

    def found(name: str, count: int) -> list[Json]:
        records = once_it_has(stack.enter_context(kafka.topic(name)), count)
        fields = "key", "set", "state", "marks", "as_of", "set_as_of"
        records.sort(key=lambda it: it["key"])
        return [{field: it[field] for field in fields if field in it} for it in records]

    emptied, parcel = {"key": "emptied"}, {"key": "parcel"}
    assert found("decided", 4) == [
        emptied,
        parcel | {"state": {"a": label, "b": label, "status": "delivered"}},
        parcel | {"state": {"status": "delivered"}},
        parcel | {"state": {"status": "lost"}},
    ]
    marks = {"note": 200, "status": 200}
    assert found("marked", 6) == [
        emptied | {"set": {"note": None}, "marks": {"note": 7}},
        emptied | {"set": {"note": "late"}, "as_of": 6},
        parcel | {"set": {"a": label}},
        parcel | {"set": {"b": label, "note": None, "status": "delivered"}, "marks": marks},
        parcel | {"set": {"a": None, "b": None, "note": "late", "status": "loaded"}, "as_of": 100},
        parcel | {"set": {"status": "lost"}, "set_as_of": 300},
    ]
    for name in "marked", "decided":
        kafka.call("DELETE", f"/connectors/{name}")


def test_the_largest_write_arrives_and_a_large_entitys_state_is_whole(
    kafka: Kafka, node: Cluster, stack: ExitStack
) -> None:
    """JSON takes six bytes for a control character. The crates are too much for one read."""
    client, part = node.client(), "x" * 900_000
    for name in "abc":
        client.write(update("large").set(**{name: part}))
    crates = [f"crate/{it}" for it in range(20)]
    for crate in crates:
        client.write(update(crate).set(a=part))
    settings = {"meridian.gateways": node.url(), "meridian.shares": 1}
    kafka.configure("pieces", settings)
    kafka.configure("wholes", settings | {"meridian.records": "state"})
    for name in "pieces", "wholes":
        eventually("its snapshot has ended", partial(kafka.has_passed, name, 0, shares=1))
    largest = {"a": "\x01" * (1 << 20), "b": "x" * ((1 << 20) - 1_000)}
    client.write(update("largest").set(**largest))
    client.write_if([], [update(it).set(n=1) for it in crates])
    client.write_if([], [remove("large")])

    def values(name: str, count: int, field: str) -> dict[str, list[Json | None]]:
        found: dict[str, list[Json | None]] = {}
        for record in once_it_has(stack.enter_context(kafka.topic(name)), count):
            found.setdefault(record["key"], []).append(record.get(field))
        return found

    assert values("wholes", 43, "state") == {
        "large": [dict.fromkeys("abc", part), None],
        "largest": [largest],
    } | {it: [{"a": part}, {"a": part, "n": 1}] for it in crates}
    assert values("pieces", 45, "set") == {
        "large": [*({name: part} for name in "abc"), {}],
        "largest": [largest],
    } | {it: [{"a": part}, {"n": 1}] for it in crates}
    for name in "pieces", "wholes":
        kafka.call("DELETE", f"/connectors/{name}")


def test_a_gap_fails_or_is_announced_and_a_restore_always_fails(
    kafka: Kafka, node: Cluster, tmp_path: Path, stack: ExitStack
) -> None:
    """A restored cluster's stream starts at its backup, so an earlier position meets a gap.

    It refuses the old cluster's bookmarks, so those are taken out of the offsets that need a gap.
    """
    client, keys = node.client(), [f"crate/{it}" for it in range(30)]
    early = client.write_if([], [update(it).set(n=1) for it in keys]).position
    announcing = {"meridian.on.gap": "snapshot"}
    dropped, unresumable = {"position": early}, {"page": "from another cluster"}
    connectors: dict[str, tuple[Json, list[Json]]] = {
        "dropped": ({}, [dropped, dropped]),
        "unresumable": ({}, [unresumable, unresumable]),
        "announcing": (announcing, [dropped, unresumable]),
        "restored": (announcing, []),
    }
    for name, (settings, _) in connectors.items():
        kafka.configure(name, settings | {"meridian.gateways": node.url()})
    for name in connectors:
        eventually("its snapshot has ended", partial(kafka.has_passed, name, early))
        stop(kafka, name)
    client.write_if([], [remove(keys[0]), *(update(it).set(n=2) for it in keys[1:])])
    node.run("backup", "--to", tmp_path / "backup")
    restored = Cluster.alone(tmp_path / "restored")
    meridian("restore", "--no-erasures", "--from", tmp_path / "backup", "--dir", restored.dir)
    stack.enter_context(restored)

    for name, (settings, cursors) in connectors.items():
        kept = {it: kafka.offsets(name)[0][it] for it in ("settings", "complete_at_ms")}
        for share, cursor in enumerate(cursors):
            offset = {
                "partition": {"share": str(share)},
                "offset": kept | cursor | {"bookmark": ""},
            }
            kafka.call(
                "PATCH", f"/connectors/{name}/offsets", {"offsets": [offset]}
            ).raise_for_status()
        kafka.configure(name, settings | {"meridian.gateways": restored.url()})
        kafka.call("PUT", f"/connectors/{name}/resume")
    assert "Nothing has been skipped" in kafka.failure("dropped")
    assert "cannot be resumed. Nothing has been skipped" in kafka.failure("unresumable")
    assert "a new topic" in kafka.failure("restored")

    held: dict[str, Json] = {}
    records = once_it_has(stack.enter_context(kafka.topic("announcing")), 30 + 2 * 3 + 29)
    for record in records:
        if record["kind"] == "gap":
            gone = record["share"], record["partition"]
            held = {key: it for key, it in held.items() if (it["share"], it["partition"]) != gone}
        else:
            held[record["key"]] = record
    assert {key: it["set"] for key, it in held.items()} == {key: {"n": 2} for key in keys[1:]}
    shown = json.loads(examples(GUIDE, "json")[1])
    assert shown.keys() <= next(it for it in records if it["kind"] == "gap").keys()
    for name in connectors:
        kafka.call("DELETE", f"/connectors/{name}")


def test_the_lag_grows_while_meridian_is_down_and_then_falls(kafka: Kafka, node: Cluster) -> None:
    start(kafka, "lag", {"meridian.gateways": node.url()})
    with kafka.workers[0].lag("lag") as lag:
        eventually("the lag is low", lambda: any(it < 5 for it in lag.readings()[-1:]))
        node.kill()
        eventually("the lag grows", lambda: lag.readings()[-1] > 5)
        node.start()
        eventually("the lag falls, though nothing is written", lambda: lag.readings()[-1] < 5)
    kafka.call("DELETE", "/connectors/lag")


def test_it_uses_a_token_and_never_shows_it(kafka: Kafka, tmp_path: Path) -> None:
    with Cluster.demo(tmp_path, "--empty", "--secure") as demo:
        token = demo.run("token", "kafka", "--read", "crate/", "--write", "crate/")["token"]
        (tmp_path / "token.properties").write_text(f"token={token}")
        gateway, ca = demo.url().replace("http:", "https:"), demo.dir / "secrets/ca.pem"
        settings = {"meridian.gateways": gateway, "meridian.ca": ca, "meridian.prefix": "crate/"}
        for name, wrong in [
            ("meridian.token", {}),
            ("meridian.token", {"meridian.token": f"{token}x"}),
            ("meridian.token", {"meridian.token": token, "meridian.prefix": "truck/"}),
            ("https", {"meridian.token": token, "meridian.gateways": demo.url()}),
        ]:
            answer = kafka.put("secured", settings | wrong)
            assert answer.status_code == 400 and name in answer.text, answer.text
            assert token not in answer.text

        from_file = f"${{file:{tmp_path}/token.properties:token}}"
        start(kafka, "secured", settings | {"meridian.token": from_file})
        client = Client(gateway, tls=ca, token=token, timeout=30)
        settled(client, lambda: client.write(update("crate/1").set(n=1)))
        with kafka.topic("secured") as topic:
            assert [it["set"] for it in once_it_has(topic, 1)] == [{"n": 1}]
        assert token not in kafka.call("GET", "/connectors/secured/tasks").text
        kafka.call("DELETE", "/connectors/secured")
    assert token not in kafka.workers[0].log.read_text()
