"""What the commands say of erased keys that are wrong, overdue or in use again."""

import json
from pathlib import Path

from meridian import erase, update

from harness import Cluster, eventually
from test_backup import call
from test_erasure import LEDGER, run
from test_purge import fails


def test_an_entity_that_has_come_back_fails_until_it_is_vouched_for_or_erased(
    tmp_path: Path,
) -> None:
    vouch = "--vouch", tmp_path / "reused"
    with Cluster.alone(tmp_path) as node, node.client() as client:
        assert client.write_if([], [erase("closed").set(closed=True), erase("late")])
        assert node.run("erasure", "status")["written_again"] == []
        client.write(update("late").set(address="1 Secret Street"))
        for command in ("erasure", "status", "--within", "30d"), ("purge",):
            assert ": late" in fails(node, *command)
        vouch[1].write_text(run(node, "erasure", "list", "--prefix", "late").stdout)
        assert node.run("erasure", "status", *vouch)["written_again"] == ["late"]
        assert node.run("purge", *vouch)["purged"] == 0
        client.erase("late")
        assert node.run("purge")["purged"] == 0
        client.write(update("late").set(address="2 Secret Street"))
        assert ": late" in fails(node, "purge", *vouch)


def test_entities_of_any_size_and_name_are_listed(tmp_path: Path) -> None:
    keys = ["\x1b[2J\nalbum", *(f"album/{nth}" for nth in range(1, 10))]
    with Cluster.alone(tmp_path) as node, node.client() as client:
        node.run("erase", "album/", *keys)
        for key in keys:
            for side in "front", "back":
                client.write(update(key).set({side: "x" * 900_000}))
        status = json.loads(run(node, "erasure", "status", "--json").stdout)
        assert status["written_again"] == keys
        assert "\\u{1b}[2J\\nalbum, album/1" in run(node, "erasure", "status").stdout


def test_a_retention_hides_no_overdue_erasure(tmp_path: Path) -> None:
    def is_trimmed() -> bool:
        changes = call(node, "history", entity=LEDGER + "twice", latest=True)["changes"]
        return [it.get("forgotten") for it in changes] == [True]

    with Cluster.alone(tmp_path) as node:
        old = {"entity": "twice", "erase": True, "erased_at": "2020-01-01T00:00:00Z"}
        call(node, "transact", writes=[old])
        node.run("retention", "set", "1s")
        eventually("the first erasure is trimmed", is_trimmed)
        node.run("retention", "set", "forever")
        node.run("erase", "twice", "once")
        status = run(node, "erasure", "status", "--within", "30d", "--json")
        assert (status.returncode, json.loads(status.stdout)["overdue"]) == (1, ["twice"])


def test_an_erasure_names_the_keys_that_no_entity_had(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path) as node, node.client() as client:
        client.write_many([update(key).set(name="Ada") for key in ("person/7", "person/8")])
        done = run(node, "erase", "person/7 ", "person/8", "--json")
        assert 'spelling: "person/7 "\n' in done.stderr
        assert (done.returncode, json.loads(done.stdout)["absent"]) == (0, ["person/7 "])


def test_a_time_before_1970_is_not_stored_as_another(tmp_path: Path) -> None:
    time = "1969-07-20T20:17:00Z"
    with Cluster.alone(tmp_path) as node:
        for write in {"erase": True, "erased_at": time}, {"set": {"n": 1}, "set_as_of_time": time}:
            assert (
                time in call(node, "transact", writes=[{"entity": "a"} | write])["error"]["message"]
            )
