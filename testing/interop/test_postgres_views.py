"""The views of a copy in PostgreSQL, once they have been dropped or replicated."""

import subprocess
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import psycopg
import pytest

from harness import eventually
from servers import Postgres, Tables, postgres_programs
from test_postgres import Small
from test_postgres_upkeep import has_reached, write

COUNT = "SELECT count(*) FROM meridian.entities"


def test_a_view_that_is_dropped_comes_back(
    tables: Tables, stack: ExitStack, tmp_path: Path
) -> None:
    cluster = Small(tmp_path, stack, tables.url).found().grow()
    tables.at(write(cluster))
    for view in "progress", "entities", "entity_attributes":
        assert tables.query(f"DROP VIEW meridian.{view}") == ()
        write(cluster)
        eventually("it is back", partial(tables.query, f"TABLE meridian.{view}"))
        eventually("SQL goes on", partial(has_reached, tables, write(cluster)))


def publisher_and_subscriber(stack: ExitStack) -> tuple[Tables, Tables]:
    """Each has its own server. In one, a table's first copy waits for every open transaction,
    while it holds a lock that one of those may be waiting for."""
    source, copy = (Tables(stack.enter_context(Postgres())) for _ in range(2))
    source.query("ALTER SYSTEM SET wal_level = logical")
    copy.query("ALTER SYSTEM SET wal_retrieve_retry_interval = 100")
    for tables in source, copy:
        tables.postgres.restart()
    return source, copy


def subscribe(source: Tables, copy: Tables, published: str, first: str = "SELECT") -> None:
    """The subscriber runs `first` once it has the schema."""
    programs = postgres_programs()
    dump = subprocess.check_output([programs / "pg_dump", "-Fc", "--schema-only", source.url])
    subprocess.run([programs / "pg_restore", "-d", copy.url], input=dump, check=True)
    source.query(f"CREATE PUBLICATION p FOR {published}")
    source.query("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    copy.query(first)
    origin = f"CONNECTION '{source.url}' PUBLICATION p"
    copy.query(f"CREATE SUBSCRIPTION s {origin} WITH (create_slot = false)")


def test_a_logical_subscriber_refuses_until_it_has_both_tables(tmp_path: Path) -> None:
    with ExitStack() as stack:
        source, copy = publisher_and_subscriber(stack)
        cluster = Small(tmp_path, stack, source.url).found().grow()
        source.at(write(cluster))
        hold_back = "ALTER TABLE meridian.versions ADD CONSTRAINT held_back CHECK (false)"
        subscribe(source, copy, "ALL TABLES", hold_back)
        eventually("it has `shards`", lambda: write(cluster) and has_reached(copy, 1))
        connection = copy.postgres.connect(copy.url)
        with connection as it, pytest.raises(psycopg.Error, match="no position"):
            it.execute(COUNT)
        copy.query("ALTER TABLE meridian.versions DROP CONSTRAINT held_back")
        eventually("it has both", lambda: write(cluster) and copy.query(COUNT) == (1,))


def test_a_subscriber_to_every_table_goes_on_with_a_dropped_tables_successor(
    tmp_path: Path,
) -> None:
    with ExitStack() as stack:
        source, copy = publisher_and_subscriber(stack)
        cluster = Small(tmp_path, stack, source.url).found().grow()
        source.at(write(cluster))
        subscribe(source, copy, "ALL TABLES")
        eventually("it follows", lambda: write(cluster) and copy.query(COUNT) == (1,))
        assert source.query("DROP TABLE meridian.versions CASCADE") == ()
        position = write(cluster, "b")
        eventually("it goes on", lambda: write(cluster) and has_reached(copy, position))
        assert eventually("it answers", lambda: write(cluster) and copy.query(COUNT)) == (2,)
