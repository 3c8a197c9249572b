"""A logical subscriber to a copy in PostgreSQL shows every entity of its position, or refuses."""

import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from meridian import update

from harness import ROOT, eventually
from servers import Tables, postgres_programs
from test_postgres import Small
from test_postgres_upkeep import has_reached, write
from test_postgres_views import COUNT, publisher_and_subscriber, subscribe

BOTH = "TABLE meridian.versions, meridian.shards"


class Replication:
    """A cluster whose copy has a subscriber, and the position at which each entity was written."""

    def __init__(self, folder: Path, stack: ExitStack, edition: int = 3) -> None:
        self.source, self.copy = publisher_and_subscriber(stack)
        self.cluster = Small(folder, stack, self.source.url, edition=edition).found().grow()
        self.written: dict[str, int] = {}
        self.source.query("CREATE TABLE public.marks (mark serial)")
        self.write("first")

    def write(self, key: str) -> None:
        self.written[key] = write(self.cluster, key)
        self.source.at(self.written[key])

    def subscribe(self, published: str = BOTH) -> None:
        subscribe(self.source, self.copy, f"{published}, TABLE public.marks")
        copying = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate <> 'r'"
        eventually(
            "it has copied",
            lambda: write(self.cluster, "first") and self.copy.query(copying) == (0,),
        )

    def has_stopped(self) -> bool:
        return bool(
            self.copy.query("SELECT 1 FROM pg_stat_subscription_stats WHERE apply_error_count > 0")
        )

    def shown(self) -> set[str] | None:
        """The subscriber's keys, once it has applied all that it can; or `None` if it refuses."""
        [mark] = self.source.query("INSERT INTO public.marks DEFAULT VALUES RETURNING mark")
        arrived = f"SELECT 1 FROM public.marks WHERE mark = {mark}"
        eventually("it catches up or stops", lambda: self.copy.query(arrived) or self.has_stopped())
        sight = self.copy.look()
        if sight is None:
            return None
        position, rows, _ = sight
        assert rows.keys() == {key for key, at in self.written.items() if at <= position}
        return set(rows)


def test_a_subscriber_that_misses_nothing_answers_through_restarts_and_repairs(
    tmp_path: Path, stack: ExitStack
) -> None:
    it = Replication(tmp_path, stack)
    it.subscribe()
    for count in range(100):
        it.cluster.client().write(update("first").set(n=count))
    it.copy.postgres.restart()
    it.source.query("DELETE FROM meridian.versions")
    it.write("second")
    assert it.shown() == {"first", "second"}


@pytest.mark.parametrize("tables", [BOTH, "TABLE meridian.versions"])
def test_a_subscriber_refuses_once_its_tables_are_published_again(
    tmp_path: Path, stack: ExitStack, tables: str
) -> None:
    it = Replication(tmp_path, stack)
    it.subscribe()
    it.source.query(f"ALTER PUBLICATION p DROP {tables}")
    it.write("missed")
    it.source.query(f"ALTER PUBLICATION p ADD {tables}")
    it.write("later")
    assert it.shown() is None


def test_a_subscriber_refuses_if_its_publication_leaves_rows_out(
    tmp_path: Path, stack: ExitStack
) -> None:
    it = Replication(tmp_path, stack)
    it.write("hidden")
    it.subscribe("TABLE meridian.versions WHERE (key <> 'hidden'), meridian.shards")
    it.write("later")
    assert it.shown() is None


@pytest.mark.parametrize("table", ["versions", "shards"])
def test_a_subscriber_lacks_no_row_after_a_published_table_is_dropped(
    tmp_path: Path, stack: ExitStack, table: str
) -> None:
    it = Replication(tmp_path, stack)
    it.subscribe()
    assert it.source.query(f"DROP TABLE meridian.{table} CASCADE") == ()
    it.write("later")
    assert it.shown() is None


@pytest.mark.parametrize("published", [BOTH, "TABLES IN SCHEMA meridian"])
def test_a_subscriber_refuses_after_a_restore_of_rows_that_it_was_never_sent(
    tmp_path: Path, stack: ExitStack, published: str
) -> None:
    it, programs = Replication(tmp_path, stack), postgres_programs()
    it.subscribe(published)
    it.source.query(f"ALTER PUBLICATION p DROP {published}")
    it.write("missed")
    for node in it.cluster.sql:
        node.kill()
    it.source.query(f"ALTER PUBLICATION p ADD {published}")
    dump = subprocess.check_output([programs / "pg_dump", "-Fc", "--no-comments", it.source.url])
    assert it.source.query("DROP SCHEMA meridian CASCADE; CREATE SCHEMA meridian") == ()
    restore = [programs / "pg_restore", "-1", "-n", "meridian", "-d", it.source.url]
    subprocess.run(restore, input=dump, check=True)
    for node in it.cluster.sql:
        node.start()
    it.write("later")
    assert it.shown() is None


def test_a_subscriber_of_version_7_stops_at_the_upgrade_until_it_has_the_check(
    tmp_path: Path, stack: ExitStack
) -> None:
    it = Replication(tmp_path, stack, edition=2)
    it.subscribe()
    it.write("before")
    assert it.shown() == {"first", "before"}
    for node in it.cluster.sql:
        node.kill()
    version_7 = (ROOT / "crates/stores/src/postgres/tables.sql").read_text().split("-- GUARDS")[1]
    undo = f"""SET search_path = meridian; DROP TRIGGER replicated_row ON versions;
        ALTER TABLE shards DROP COLUMN needs_version_8; DROP TABLE IF EXISTS replicated_checksums;
        {version_7}"""
    assert [it.source.query(undo), it.copy.query(undo)] == [(), ()]
    assert it.shown() == {"first", "before"}
    for node in it.cluster.sql:
        node.start()
    eventually("it stops", lambda: write(it.cluster, "first") and it.has_stopped())
    it.write("after")
    assert it.shown() == {"first", "before"}

    check = (ROOT / "crates/stores/src/postgres/version_8.sql").read_text()
    assert it.copy.query(f"SET search_path = meridian; {check}") == ()
    eventually("it goes on", lambda: has_reached(it.copy, it.written["after"]))
    assert it.copy.query(COUNT) == (3,)


def test_a_subscriber_is_checked_before_an_upgrade_is_finished(
    tmp_path: Path, stack: ExitStack
) -> None:
    it = Replication(tmp_path, stack, edition=2)
    it.subscribe()
    it.source.query("DROP TABLE meridian.versions CASCADE")
    it.write("later")
    assert it.shown() is None


def test_a_node_can_take_over_a_subscribers_tables(tmp_path: Path, stack: ExitStack) -> None:
    it = Replication(tmp_path, stack)
    it.subscribe()
    it.copy.query("DROP SUBSCRIPTION s")
    promoted: Tables = it.copy
    for node in it.cluster.sql:
        node.kill()
        it.cluster.nodes[node.log.stem]["postgres"] = promoted.url
    it.cluster.grow()
    assert promoted.at(write(it.cluster, "second")).keys() == {"first", "second"}
