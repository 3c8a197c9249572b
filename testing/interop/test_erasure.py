"""Erasure through every client and command, and where it meets cuts, restores and files."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from meridian import Client, update

from harness import BINARY, PATIENCE, Cluster, eventually, settled
from servers import Tables
from test_backup import meridian, refusal
from test_docs import examples
from test_postgres import Small
from test_scenarios import Scene, Script, lose_answer
from test_scenarios import command as command
from test_scenarios import scene as scene

LEDGER = "_meridian/erased/"


@pytest.fixture(scope="module")
def demo(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Other tests' watches of the shared demo do not expect the ledger."""
    with Cluster.demo(tmp_path_factory.mktemp("demo")) as demo:
        eventually("the demo is healthy", demo.is_healthy)
        yield demo


def run(cluster: Cluster, *words: object) -> subprocess.CompletedProcess[str]:
    command = [str(word) for word in (BINARY, *words, "--cluster", cluster.file)]
    return subprocess.run(command, capture_output=True, text=True, timeout=2 * PATIENCE)


def listed(cluster: Cluster, *words: str) -> dict[str, Any]:
    """Each erased key's date."""
    lines = map(json.loads, run(cluster, "erasure", "list", *words).stdout.splitlines())
    return {line["entity"]: line["erased_at"] for line in lines}


def story(client: Client, key: str) -> list[Any]:
    """What each change in the history set, or that it was an erasure."""
    changes = [it for page in client.history(key, latest=True) for it in page.items]
    return ["erased" if it.erased else it.set for it in changes]


def test_a_client_erases_once_though_an_answer_is_lost(scene: Scene, own: str) -> None:
    scene.set(own, n=1)
    client = scene.client(scene.faulty(transact=Script(lose_answer)))
    position, history = client.do("erase", entity=own)
    assert history == [[position, True, True]]
    assert len(story(scene.bystander, LEDGER + own)) == 1


@pytest.mark.parametrize("pipelined", [False, True])
def test_a_function_sees_its_erasure_and_may_write_after_it(
    scene: Scene, own: str, pipelined: bool
) -> None:
    scene.set(own, n=1)
    client = scene.client()
    steps = ["erase", own], ["get", own, "n"], ["set", own, "closed", True]
    assert client.transact(*steps, pipelined=pipelined)["seen"] == [None]
    assert story(scene.bystander, own) == ["erased"]
    assert scene.bystander.get(own) == {"closed": True}


def test_a_cut_off_region_erases_nothing_and_its_backlog_writes_the_entity_again(
    demo: Cluster, own: str
) -> None:
    with demo.client("east") as east, demo.client("west") as west:
        settled(west, lambda: west.write(update(own).set(name="Ada")))
        with demo.fault("cut", "west"):
            west.write_regional(update(own).set(status="seen"))
            assert run(demo, "erase", own, "--region", "east").returncode == 0
            cut_off = run(demo, "erase", "other", "--region", "west", "--timeout-ms", "500")
            assert cut_off.returncode != 0 and "run this again" in cut_off.stderr
        eventually("the backlog is merged", lambda: len(story(east, own)) == 2)
        eventually("the demo is healthy", demo.is_healthy)
        assert story(west, own) == ["erased", {"status": "seen"}]
        assert west.get(own) == {"status": "seen"}
        assert demo.run("verify")["agree"]


def test_a_restore_erases_again_what_a_list_a_newer_backup_or_its_own_end_has(
    tmp_path: Path,
) -> None:
    keys = [f"person/{n}" for n in range(250)] + ["é" * 256]
    with Cluster.alone(tmp_path / "old") as old, old.client() as client:
        client.write_many([update(key).set(name="Ada") for key in (*keys, "again", "kept")])
        old.run("erase", "again")
        early = client.write(update("again").set(name="Grace"))
        old.run("backup", "--to", tmp_path / "older")
        assert old.run("erase", *keys)["erased"] == len(keys)
        old.run("backup", "--to", tmp_path / "newer")
        (tmp_path / "list").write_text(run(old, "erasure", "list").stdout)
        dates = listed(old)
        assert dates.keys() == {*keys, "again"}
        assert listed(old, "--prefix", "é").keys() == {keys[-1]}

    older, newer = ("--from", tmp_path / "older"), ("--from", tmp_path / "newer")
    ways = [
        (*older, "--erasures", tmp_path / "list"),
        (*older, "--erasures", tmp_path / "newer"),
        (*newer, "--no-erasures", "--at", early),
    ]
    for nth, words in enumerate(ways):
        with Cluster.alone(tmp_path / str(nth)) as new, new.client() as client:
            restore = "restore", *words, "--cluster", new.file
            assert meridian(*restore)["erased_again"] == len(keys)
            assert listed(new) == dates
            assert story(client, keys[0]) == story(client, keys[-1]) == ["erased"]
            assert story(client, "again") == ["erased", {"name": "Grace"}]
            assert client.get("kept") == {"name": "Ada"}
            assert meridian(*restore)["erased_again"] == 0


def test_a_restore_to_between_two_erasures_repeats_the_second(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path / "old") as old, old.client() as client:
        client.erase("person/7")
        between = client.write(update("person/7").set(name="Ada"))
        client.erase("person/7")
        old.run("backup", "--to", tmp_path / "backup")
    new = Cluster.alone(tmp_path / "new")
    words = "--from", tmp_path / "backup", "--no-erasures", "--at", between, "--dir", new.dir
    assert meridian("restore", *words)["erased_again"] == 1
    with new, new.client() as client:
        assert story(client, "person/7") == ["erased"]


def test_a_restore_is_refused_without_word_of_later_erasures(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path / "old") as old, old.client() as client:
        for name in "older", "newer":
            client.write(update("person/7").set(name=name))
            old.run("backup", "--to", tmp_path / name)
    with Cluster.alone(tmp_path / "new") as new:
        restore = "restore", "--from", tmp_path / "newer"
        silent = run(new, *restore)
        assert silent.returncode == 2 and "--no-erasures" in silent.stderr
        restore_with = *restore, "--cluster", new.file, "--erasures"
        assert "needs a newer backup" in refusal(*restore_with, tmp_path / "older")
        assert "cannot read" in refusal(*restore_with, tmp_path / "absent")
        for line, words in ("person/7", "list:1"), ('{"entity": "person/7"}', "no `erased_at`"):
            (tmp_path / "list").write_text(line)
            assert words in refusal(*restore_with, tmp_path / "list")
        assert new.run(*restore, "--no-erasures")["erased_again"] == 0


def test_a_list_erases_only_what_the_cluster_lacks_and_a_bad_one_nothing(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path) as node, node.client() as client:
        client.erase("known")
        client.write_many([update(key).set(n=1) for key in ("known", "lost", "new")])
        lost = {"entity": "lost", "erased_at": "2020-01-01T00:00:00.000000Z"}
        text = f'{run(node, "erasure", "list").stdout}{json.dumps(lost)}\n\n{{"entity": "new"}}\n'
        file = tmp_path / "list"
        for bad in '{"entity": ""}', f'{{"entity": "{LEDGER}known"}}', "x" * 100_000:
            file.write_text(text + bad)
            assert "list:5" in refusal("erase", "--from", file, "--cluster", node.file)
        assert listed(node).keys() == {"known"}
        file.write_text(text)
        done = node.run("erase", "--from", file)
        assert (done["erased"], done["already_erased"]) == (2, 1)
        assert [len(story(client, key)) for key in ("known", "lost", "new")] == [2, 1, 1]
        assert listed(node)["lost"] == lost["erased_at"]
        assert "(erased)" in run(node, "history", "new", "--latest").stdout


def test_an_export_leaves_out_the_ledger_and_an_import_leaves_out_erased_keys(
    tmp_path: Path,
) -> None:
    with Cluster.alone(tmp_path) as node, node.client() as client:
        client.write_many([update(f"person/{n}").set(name="Ada") for n in (7, 8)])
        node.run("export", "--to", tmp_path / "before")
        node.run("transact", "--erase", "person/7", "--set", "person/8.friend=null")
        after = run(node, "export", "--to", tmp_path / "after")
        assert "exported 1 entities" in after.stdout and "erasure list" in after.stderr
        for folder, erased_rows in ("after", 0), ("before", 1):
            file = tmp_path / folder / "entities.parquet"
            done = run(
                node, "import", file, "--key", "entity", "--progress-dir", tmp_path, "--json"
            )
            assert done.returncode == 0, done.stderr
            assert json.loads(done.stdout)["erased_rows"] == erased_rows
            assert done.stderr.count('"person/7" has been erased') == erased_rows


def test_sql_loses_the_entity_and_has_its_record(
    tables: Tables, stack: ExitStack, tmp_path: Path
) -> None:
    cluster = Small(tmp_path, stack, tables.url).found().grow()
    cluster.main.until_logged("serves clients", 2)
    eventually("the cluster is healthy", cluster.is_healthy)
    meridian("write", "person/7", "name=Ada", "--cluster", cluster.file)
    tables.at(meridian("erase", "person/7", "--cluster", cluster.file)["position"])
    [query, *_] = examples("docs/guide/erasure.md", "sql")
    date = meridian("erasure", "list", "--cluster", cluster.file)["erased_at"]
    assert tables.query(query) == ("person/7", date)
    assert not tables.query("SELECT * FROM meridian.entities WHERE key = 'person/7'")


def test_the_guide(demo: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("EAST", demo.url("east-1"))
    exec("".join(examples("docs/guide/erasure.md", "python")), {})
