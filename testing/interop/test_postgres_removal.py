"""What becomes of a copy's rows in PostgreSQL when its nodes are removed."""

import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

from harness import BINARY, PATIENCE, eventually
from servers import Postgres, Tables
from test_postgres import Small
from test_postgres_upkeep import write

ROWS = "SELECT (SELECT count(*) FROM meridian.versions), count(*) FROM meridian.shards"


def with_one_sql_node(tables: Tables, stack: ExitStack, folder: Path) -> Small:
    cluster = Small(folder, stack, tables.url).found().grow()
    tables.at(max(write(cluster, f"box/{n}") for n in range(20)))
    eventually("the cluster is healthy", cluster.is_healthy)
    assert "warning" not in remove(cluster, "sql-0")
    assert tables.query(ROWS) == (20, 2)
    return cluster


def remove(cluster: Small, name: str) -> str:
    command = [str(BINARY), "node", "remove", name, "--cluster", str(cluster.file)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE, check=True)
    return done.stderr


def test_a_dropped_copy_deletes_its_rows(tables: Tables, stack: ExitStack, tmp_path: Path) -> None:
    cluster = with_one_sql_node(tables, stack, tmp_path)
    assert "warning" not in remove(cluster, "sql-1")
    assert tables.query(ROWS) == (0, 0)


def test_the_rows_of_a_dead_node_are_named(
    tables: Tables, stack: ExitStack, tmp_path: Path
) -> None:
    cluster = with_one_sql_node(tables, stack, tmp_path)
    cluster.sql[1].kill()
    assert f"sql-1 has left rows in {tables.url}" in remove(cluster, "sql-1")
    assert tables.query(ROWS) == (20, 2)


def test_rows_that_the_log_has_lost_are_kept(
    tables: Tables, stack: ExitStack, tmp_path: Path
) -> None:
    cluster = Small(tmp_path, stack, tables.url).found().grow()
    tables.at(write(cluster, "kept"))
    cluster.main.kill()
    shutil.copytree(tmp_path / "main", tmp_path / "backup")
    cluster.main.start()
    tables.at(max(write(cluster, f"lost/{n}") for n in range(19)))
    cluster.main.kill()
    shutil.rmtree(tmp_path / "main")
    (tmp_path / "backup").rename(tmp_path / "main")
    cluster.main.start()
    eventually("it is disputed", lambda: tables.query("TABLE meridian.progress") == (None,))
    remove(cluster, "sql-0")
    assert "has left rows" in remove(cluster, "sql-1")
    assert tables.query(ROWS) == (20, 2)


def test_a_database_that_is_down_holds_up_no_removal(stack: ExitStack, tmp_path: Path) -> None:
    tables = Tables(stack.enter_context(Postgres()))
    cluster = with_one_sql_node(tables, stack, tmp_path)
    tables.postgres.kill()
    stack.callback(tables.postgres.start)
    assert f"cannot check {tables.url}" in remove(cluster, "sql-1")
