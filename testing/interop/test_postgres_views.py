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


def test_a_logical_subscriber_refuses_until_it_has_both_tables(tmp_path: Path) -> None:
    with ExitStack() as stack:
        postgres = stack.enter_context(Postgres())
        source, copy = Tables(postgres), Tables(postgres)
        source.query("ALTER SYSTEM SET wal_level = logical")
        source.query("ALTER SYSTEM SET wal_retrieve_retry_interval = 100")
        postgres.restart()
        cluster = Small(tmp_path, stack, source.url).found().grow()
        source.at(write(cluster))
        programs = postgres_programs()
        dump = subprocess.check_output([programs / "pg_dump", "-Fc", "--schema-only", source.url])
        subprocess.run([programs / "pg_restore", "-d", copy.url], input=dump, check=True)
        source.query("CREATE PUBLICATION p FOR ALL TABLES")
        source.query("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
        copy.query("ALTER TABLE meridian.versions ADD CONSTRAINT held_back CHECK (false)")
        origin = f"CONNECTION '{source.url}' PUBLICATION p"
        copy.query(f"CREATE SUBSCRIPTION s {origin} WITH (create_slot = false)")
        eventually("it has `shards`", lambda: write(cluster) and has_reached(copy, 1))
        with pytest.raises(psycopg.Error, match="no position"), postgres.connect(copy.url) as it:
            it.execute(COUNT)
        copy.query("ALTER TABLE meridian.versions DROP CONSTRAINT held_back")
        eventually("it has both", lambda: write(cluster) and copy.query(COUNT) == (1,))
