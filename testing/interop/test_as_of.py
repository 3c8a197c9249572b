"""What every client must do with writes that have an `as_of`."""

import re
from collections.abc import Iterator
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from typing import Any

import pytest
from meridian import update

from harness import Cluster, eventually
from test_scenarios import Scene, Script, failure, lose_answer
from test_scenarios import command as command
from test_scenarios import scene as scene


@pytest.fixture(scope="module")
def demo(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """These writes would end other tests' watches of the shared demo."""
    with Cluster.demo(tmp_path_factory.mktemp("demo")) as demo:
        eventually("the demo is healthy", demo.is_healthy)
        yield demo


def write(key: str, as_of: int | None, **values: Any) -> dict[str, Any]:
    return {"entity": key, "set": values} | ({} if as_of is None else {"as_of": as_of})


def test_a_late_write_loses_and_every_query_shows_the_marks(scene: Scene, own: str) -> None:
    client = scene.client()
    client.do("write", **write(own, 200, status="delivered", note=None))
    client.do("write_many", writes=[write(own, 100, status="in transit", note="late", kg=3)])
    client.do("write", entity=own, set={"gate": 4}, as_of_time="1970-01-01T01:00:01.000002+01:00")
    client.transact(["set_as_of", own, "kg", 5, 50])
    values, marks = {"status": "delivered", "kg": 5, "gate": 4}, {"status": 200, "kg": 50}
    assert client.do("marks", entity=own) == [
        {"values": values, "marks": marks | {"gate": 1_000_002}},
        {"values": values, "marks": marks | {"gate": 1_000_002, "note": 200}},
        [[200, None], [100, None], [1_000_002, None], [None, 50]],
    ]


@pytest.mark.parametrize("option", ["marks", "values"])
def test_a_follower_that_asks_has_the_winners(scene: Scene, own: str, option: str) -> None:
    client = scene.client()
    client.do("write", **write(own, 200, n=None, kg=1))
    writes = [write(own, at, n=n) for n, at in enumerate([100, 300, 250, 300, None, 1])]
    options = {"marks": False, "values": False, option: True}
    states = client.do("follow", entity=own, writes=writes, **options)
    assert [it["values"].get("n") for it in states] == [None, 1, 1, 3, 4, 5]
    assert [it["marks"].get("n") for it in states[1:]] == [300, 300, 300, None, 1]


def test_a_follower_that_does_not_ask_fails(scene: Scene, own: str) -> None:
    client = scene.client()
    client.write(own, n=0)
    order: dict[str, Any] = {"entity": own, "writes": [write(own, 1, n=1)]}
    assert failure(lambda: client.do("follow", marks=False, values=False, **order)) == "invalid"


def is_invalid_at_once(scene: Scene, write: dict[str, Any]) -> bool:
    """It goes alone. Another write's ack may be slow, and the resend would then leave doubt."""
    return bool(scene.client().do("write_many", writes=[write]) == [None])


def test_a_time_that_one_gateway_finds_too_far_ahead_ends_no_doubt(scene: Scene, own: str) -> None:
    """The first send may have gone to a gateway whose clock is ahead."""
    ahead = (datetime.now(UTC) + timedelta(hours=1)).isoformat()
    writes = [write(own, 1, n=1), {"entity": own, "set": {"n": 2}, "as_of_time": ahead}]
    assert is_invalid_at_once(scene, writes[1])
    client = scene.client(scene.faulty(writes=Script(lose_answer)))
    assert failure(lambda: client.do("write_many", writes=writes)) == "unknown"


@pytest.fixture(scope="module")
def unfinished(demo: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A demo whose cluster file is as release 0.3.0 wrote it."""
    folder = tmp_path_factory.mktemp("unfinished")
    (folder / "data").mkdir()
    text = re.sub(r"edition = \d+", "edition = 2", demo.file.read_text())
    (folder / "data/cluster.toml").write_text(text)
    with Cluster.demo(folder) as unfinished:
        eventually("the demo is healthy", unfinished.is_healthy)
        yield unfinished


def test_a_gateway_that_lacks_edition_3_ends_no_doubt(
    command: list[str], unfinished: Cluster, own: str
) -> None:
    """The first send may have gone to a gateway that has it."""
    with ExitStack() as stack:
        scene = Scene(command, unfinished, stack)
        writes = [write(own, None, n=1), write(own, 1, n=2)]
        assert is_invalid_at_once(scene, writes[1]), "the demo was upgraded"
        client = scene.client(scene.faulty(writes=Script(lose_answer)))
        assert failure(lambda: client.do("write_many", writes=writes)) == "unknown"


def test_the_stream_settles_a_forgotten_id_among_such_writes(scene: Scene, own: str) -> None:
    before = scene.set(own, n=0)
    scene.bystander.write(update(own).set(n=1).as_of(200))
    script = Script(lose_answer, then=lambda call: call.error("too_old", look_after=before))
    client = scene.client(scene.faulty(write=script))
    assert failure(lambda: client.do("write", **write(own, 100, n=2))) == "unknown"
    assert failure(lambda: client.do("settle")) == "too_old"
    expected = eventually("the first send has run", lambda: [*scene.history(own)][2:])
    assert client.do("find_in_stream") == expected
