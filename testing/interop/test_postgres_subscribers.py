"""Logical subscribers to a copy in PostgreSQL, whose tables are replaced on the primary."""

import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import eventually
from servers import postgres_programs
from test_postgres import Small
from test_postgres_upkeep import write
from test_postgres_views import COUNT, publisher_and_subscriber, subscribe


@pytest.mark.parametrize("change", ["restart", "drop", "restore"])
def test_only_tables_that_have_been_replaced_are_unpublished(tmp_path: Path, change: str) -> None:
    with ExitStack() as stack:
        source, copy = publisher_and_subscriber(stack)
        cluster, programs = Small(tmp_path, stack, source.url).found().grow(), postgres_programs()
        source.at(write(cluster))
        subscribe(source, copy, "TABLE meridian.versions, meridian.shards")
        eventually("it follows", lambda: write(cluster) and copy.query(COUNT) == (1,))
        for node in cluster.sql:
            node.kill()
        if change == "drop":
            assert source.query("DROP TABLE meridian.shards CASCADE") == ()
        elif change == "restore":
            dump = subprocess.check_output([programs / "pg_dump", "-Fc", source.url])
            restore = [programs / "pg_restore", "--clean", "-1", "-n", "meridian"]
            subprocess.run([*restore, "-d", source.url], input=dump, check=True)
        for node in cluster.sql:
            node.start()
        source.at(write(cluster, "b"))
        published = source.query("SELECT count(*) FROM pg_publication_tables")
        assert published == (2 if change == "restart" else 0,)
