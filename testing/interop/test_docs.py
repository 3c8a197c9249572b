"""Runs the examples in the README and in docs/. Those in Rust are run by `cargo test`."""

import codeop
import json
import os
import re
import sqlite3
import subprocess
import sys
from contextlib import ExitStack, closing, suppress
from itertools import permutations

import httpx
from meridian import remove, update

from harness import (
    BINARY,
    PATIENCE,
    ROOT,
    Cluster,
    Process,
    a_random_moment,
    eventually,
    repeating,
    state,
)


def examples(page, language):
    text = (ROOT / page).read_text()
    found = re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    assert found
    return found


def test_python(demo, monkeypatch):
    monkeypatch.setenv("EAST", demo.url("east-1"))
    monkeypatch.setenv("WEST", demo.url("west-1"))
    exec("".join(examples("docs/guide/python.md", "python")), {})


def test_each_recipe_runs_by_itself(trucks, monkeypatch):
    monkeypatch.setenv("EAST", trucks.url("east-1"))
    monkeypatch.setenv("WEST", trucks.url("west-1"))
    opening, *recipes = examples("docs/guide/recipes.md", "python")
    for recipe in reversed(recipes):
        exec(opening + recipe, {})


def test_the_recipe_for_late_scans_is_right_for_scans_in_any_order(trucks, monkeypatch):
    monkeypatch.setenv("EAST", trucks.url("east-1"))
    monkeypatch.setenv("WEST", trucks.url("west-1"))
    opening, *recipes = examples("docs/guide/recipes.md", "python")
    names = {}
    exec(opening + next(it for it in recipes if "def scan(" in it), names)
    east, scan, correct = names["east"], names["scan"], names["correct"]
    hours = {"loaded": 10, "arrived": 12, "delivered": 16}
    for number, stages in enumerate(permutations(hours)):
        shipment = f"scanned/r-{number}"
        for stage in stages:
            scan(east, shipment, stage, f"2025-01-08T{hours[stage]}:00:00Z")
        assert east.get(shipment) == {"status": "delivered"}
        assert [it.set["status"] for it in next(east.history(shipment)).items] == [*stages]

    correct(east, shipment, "arrived", "2025-01-08T12:00:00Z")
    scan(east, shipment, "loaded", "2025-01-08T10:00:00Z")
    assert east.get(shipment) == {"status": "arrived"}


def test_late_writes(tmp_path, monkeypatch):
    with Cluster.alone(tmp_path) as node:
        monkeypatch.setenv("EAST", node.url())
        exec("".join(examples("docs/guide/late-writes.md", "python")), {})


def test_the_readme_and_the_tutorial_from_what_the_demo_prints(tmp_path):
    with Process([BINARY, "demo"], tmp_path / "demo.log", cwd=tmp_path) as demo:
        demo.until_logged("Ctrl-C")
        [export], (_, race, find) = demo.logged("export"), examples("README.md", "sh")
        script = f"{export}\n{race}{find}"
        with Process(["sh", "-ec", script], tmp_path / "shell.log") as shell:
            shell.until_logged("data: ")
        # Each comment shows an answer, with its own positions and with `...` for the rest.
        shown = re.findall(r"^# (.*)", race + find, re.MULTILINE)
        assert len(shown) == 5
        for answer in shown:
            pattern = re.sub(r"\b8\d\d\b", r"\\d+", re.escape(answer)).replace(r"\.\.\.", ".*")
            assert re.search(pattern, shell.log.read_text()), answer
        python = "".join(examples("docs/guide/tutorial.md", "python"))
        script = f'{export}\nmeridian status && "$0" -c "$1"'
        subprocess.run(["sh", "-ec", script, sys.executable, python], check=True, timeout=PATIENCE)


def test_the_tutorial_can_be_entered_at_the_python_prompt():
    # Before Python 3.13, a blank line ends a block there, and nothing else does.
    for example in examples("docs/guide/tutorial.md", "python"):
        entered = []
        for line in example.split("\n"):
            entered.append(line)
            if codeop.compile_command("\n".join(entered)):
                entered = []
        assert not entered


def test_api(demo):
    shown = "".join(examples("docs/guide/api.md", "text"))
    calls = re.findall(r"^(/v1/\w+) +(.*(?:\n {10,}[\"{].*)*)", shown, re.M)
    assert len(calls) == 9
    stamp = httpx.post(f"{demo.url()}/v1/stamp", timeout=PATIENCE).json()["stamp"]
    for path, body in calls:
        now = demo.client("east").read("slot/7", latest=True).position
        body = json.loads(body.replace("812", str(now)).replace("0101...", stamp))
        answer = httpx.post(demo.url() + path, json=body, timeout=PATIENCE)
        assert answer.status_code == 200 or answer.json().get("outcome") == "declined", answer.text


def test_postgres_and_s3(postgres, s3, tmp_path):
    env = s3.env | {"DATABASE": postgres.new_database()}
    env["PATH"] = f"{BINARY.parent}{os.pathsep}{os.environ['PATH']}"
    following, archiving = (
        ["sh", "-c", f"{it}wait"] for it in examples("docs/operations/postgres-and-s3.md", "sh")
    )
    with Process(following, tmp_path / "demo.log", env=env, cwd=tmp_path) as demo:
        demo.until_logged("Ctrl-C")
        index, query = examples("docs/operations/postgres-and-s3.md", "sql")
        with postgres.connect(env["DATABASE"]) as connection:
            connection.execute(index)
            assert sum(count for *_, count in connection.execute(query)) >= 20_000
    with Process(archiving, tmp_path / "node.log", env=env, cwd=tmp_path):
        layout = re.compile(r"meridian/\w+/local-1/archive-0/1/manifest.json")
        eventually("it has a manifest", lambda: any(map(layout.match, s3.list("meridian/"))))


def test_the_follower_stops_at_a_log_that_is_not_the_one_it_has_followed(tmp_path):
    [program], file = examples("docs/guide/your-own-store.md", "python"), tmp_path / "cells.db"

    def has_saved():
        with suppress(sqlite3.OperationalError), closing(sqlite3.connect(file)) as db:
            return db.execute("SELECT position FROM progress").fetchone()[0]

    for folder in [tmp_path / "first", tmp_path / "second"]:
        folder.mkdir()
        with Cluster.alone(folder) as cluster:
            cluster.client().write(update("shipment/1").set(log=folder.name))
            command = [sys.executable, "-c", program, cluster.url(), "shipment/", file]
            if file.exists():
                assert b"Invalid" in subprocess.run(command, capture_output=True, timeout=60).stderr
            else:
                with Process(command, folder / "log"):
                    eventually("it has saved a position", has_saved)


def test_your_own_store(tmp_path):
    [program], file = examples("docs/guide/your-own-store.md", "python"), tmp_path / "cells.db"

    def held():
        """The position and the entities, if the tables have been made."""
        with suppress(sqlite3.OperationalError), closing(sqlite3.connect(file)) as db:
            rows, entities = db.execute("SELECT * FROM progress LEFT JOIN cells").fetchall(), {}
            for _, entity, attribute, value in rows:
                entities.setdefault(entity, {})[attribute] = value
            return rows[0][0], entities

    def change():
        client.write_if([], [remove("shipment/1").set(a=1), update("shipment/2").add(n=1)])
        client.write(update("shipment/1").set(a=None, b=2))
        for mark, value in (2, None), (1, "late"):
            client.write(update("shipment/scanned").set(status=value, at=mark).as_of(mark))

    with ExitStack() as stack:
        cluster = stack.enter_context(Cluster.alone(tmp_path))
        command = [sys.executable, "-c", program, cluster.url(), "shipment/", file]
        follower, client = stack.enter_context(Process(command, tmp_path / "log")), cluster.client()
        eventually("it has begun", held)
        cluster.load(1_500)
        with repeating(change):
            for _ in range(4):
                before = held()[0]
                eventually("it moves on", lambda before=before: held()[0] > before)
                a_random_moment(0.1)
                follower.restart()
        expected = state(client, prefix="shipment/")
        assert len(expected[1]) >= 1_500
        eventually("it holds the state", lambda: held() == expected)
