"""Runs the examples in docs/. The one in Rust is a doctest of `meridian-stores`."""

import os
import re
import sqlite3
import sys
from contextlib import ExitStack, closing, suppress

from meridian import remove, update

from harness import BINARY, ROOT, Cluster, Process, a_random_moment, eventually, repeating, state


def examples(page, language):
    text = (ROOT / "docs" / page).read_text()
    found = re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    assert found
    return found


def test_python(demo, monkeypatch):
    monkeypatch.setenv("EAST", demo.url("east-1"))
    monkeypatch.setenv("WEST", demo.url("west-1"))
    exec("".join(examples("python.md", "python")), {})


def test_postgres_and_s3(demo, postgres, s3, tmp_path):
    env = s3.env | {"DATABASE": postgres.url, "MERIDIAN_CLUSTER": str(demo.file)}
    env["PATH"] = f"{BINARY.parent}{os.pathsep}{os.environ['PATH']}"
    following, archiving = (
        ["sh", "-c", f"{it}wait"] for it in examples("postgres-and-s3.md", "sh")
    )
    [query] = examples("postgres-and-s3.md", "sql")
    with Process(following, tmp_path / "replica.log", env=env) as replica:
        replica.until_logged("following the log")
        with postgres.connect() as connection:
            assert sum(count for *_, count in connection.execute(query)) >= 20_000
            connection.execute("UPDATE meridian.progress SET position = NULL, step = step + 1")
            demo.client("east").write(update("elsewhere").set(n=0))
            replica.until_logged("following the log", times=2)
    del env["MERIDIAN_CLUSTER"]
    with Process(archiving, tmp_path / "node.log", env=env, cwd=tmp_path):
        layout = re.compile(r"meridian/\w+/local-1/archive-0/1/manifest.json")
        eventually("it has a manifest", lambda: any(map(layout.match, s3.list("meridian/"))))


def test_your_own_store(tmp_path):
    [program], file = examples("your-own-store.md", "python"), tmp_path / "cells.db"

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
