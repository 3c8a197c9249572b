"""Logical subscribers to a copy in PostgreSQL, whose tables are replaced on the primary."""

import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import eventually
from known_issues import open_bug
from servers import postgres_programs
from test_postgres import Small
from test_postgres_upkeep import write
from test_postgres_views import COUNT, publisher_and_subscriber, subscribe

BARE = pytest.param(
    "restore with no comments",
    marks=open_bug("subscriber-loses-rows-of-replaced-tables", "2 tables are published"),
)


@pytest.mark.parametrize("change", ["restart", "drop", "restore", "restore a schema", BARE])
def test_only_tables_that_have_been_replaced_are_unpublished(tmp_path: Path, change: str) -> None:
    with ExitStack() as stack:
        source, copy = publisher_and_subscriber(stack)
        cluster, programs = Small(tmp_path, stack, source.url).found().grow(), postgres_programs()
        source.at(write(cluster))
        published = "TABLE meridian.versions, meridian.shards"
        subscribe(source, copy, "TABLES IN SCHEMA meridian" if "schema" in change else published)
        eventually("it follows", lambda: write(cluster) and copy.query(COUNT) == (1,))
        for node in cluster.sql:
            node.kill()
        if change == "drop":
            assert source.query("DROP TABLE meridian.shards CASCADE") == ()
        elif change != "restart":
            dump = subprocess.check_output([programs / "pg_dump", "-Fc", source.url])
            assert source.query("DROP SCHEMA meridian CASCADE; CREATE SCHEMA meridian") == ()
            restore = [programs / "pg_restore", "-1", "-n", "meridian"]
            restore += ["--no-comments"] if "comments" in change else []
            subprocess.run([*restore, "-d", source.url], input=dump, check=True)
        for node in cluster.sql:
            node.start()
        source.at(write(cluster, "b"))
        [count] = source.query("SELECT count(*) FROM pg_publication_tables")
        assert count == (2 if change == "restart" else 0), f"{count} tables are published"
