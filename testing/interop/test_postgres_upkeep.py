"""Copies in PostgreSQL, while operators change their nodes, their servers and their tables."""

# mypy: allow-untyped-defs

import copy
import os
import signal
import socket
import socketserver
import subprocess
import threading
import time
from contextlib import ExitStack, suppress

import pytest
from meridian import update

from addresses import own_address
from harness import BINARY, PATIENCE, Process, eventually
from known_issues import open_bug
from servers import Postgres
from test_postgres import Small

SESSIONS = "FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()"
SESSIONS += " AND backend_type = 'client backend'"
REFUSED = "that schema is kept by"


def write(cluster, key="a"):
    with cluster.client() as client:
        return client.write(update(key).set(n=1))


def has_reached(tables, position, schema="meridian"):
    return bool(tables.query(f"SELECT 1 FROM {schema}.progress WHERE position >= {position}"))


def follows(tables, position, unless, schema="meridian"):
    """Whether SQL reaches the position, before `unless` shows that it never will."""
    eventually("SQL moves or sticks", lambda: has_reached(tables, position, schema) or unless())
    return has_reached(tables, position, schema)


@pytest.mark.parametrize(
    ("written", "schema"),
    [
        ("East", "east"),
        ("%22East%22", '"East"'),
        ("us-east", '"us-east"'),
        ("3pl.%C3%89,public", '"3pl.É"'),
        ("%22a,%22%22b%22,public", '"a,""b"'),
    ],
)
def test_a_schemas_name_is_read_as_postgresql_reads_it(tables, stack, tmp_path, written, schema):
    cluster = Small(tmp_path, stack, f"{tables.url}?options=-csearch_path%3D{written}")
    position = write(cluster.found().grow())
    assert follows(tables, position, lambda: cluster.sql[0].logged("not exist"), schema)


def test_tables_further_along_the_search_path_stay_in_use(tables, stack, tmp_path):
    """Given `East,public`, release 0.2.0 put them in `public`."""
    cluster = Small(tmp_path, stack, f"{tables.url}?options=-csearch_path%3DEast,public")
    position = write(cluster.found().grow())
    eventually("SQL is filled", lambda: has_reached(tables, position, "east"))
    for node in cluster.sql:
        node.kill()
    tables.query("DROP SCHEMA public; ALTER SCHEMA east RENAME TO public")
    for node in cluster.sql:
        node.start()
    position = write(cluster)
    eventually("SQL goes on", lambda: has_reached(tables, position, "public"))
    assert tables.query("SELECT to_regnamespace('east')") == (None,)


def test_published_tables_get_their_keys_back(tables, stack, tmp_path):
    cluster = Small(tmp_path, stack, tables.url).found().grow()
    tables.at(write(cluster))
    for node in cluster.sql:
        node.kill()
    tables.query("CREATE PUBLICATION everything FOR ALL TABLES")
    for name in "versions", "shards":
        tables.query(f"ALTER TABLE meridian.{name} DROP CONSTRAINT {name}_pkey")
        tables.query(f"DROP TRIGGER foreign_write ON meridian.{name}")
        tables.query(f"INSERT INTO meridian.{name} TABLE meridian.{name}")
    for node in cluster.sql:
        node.start()
    assert follows(tables, write(cluster), lambda: cluster.sql[0].logged("replica identity"))
    assert tables.query("SELECT count(*) FROM meridian.entities") == (1,)
    assert tables.query("SELECT count(*) FROM pg_class WHERE relreplident = 'f'") == (0,)


def test_only_the_writers_keep_their_connections(tables, stack, tmp_path):
    """A pooler has few, and makes everybody else wait for them."""
    cluster = Small(tmp_path, stack, tables.url).found().grow()
    tables.at(write(cluster))
    eventually("the cluster is healthy", cluster.is_healthy)
    cluster.run("verify")
    eventually("the readers close", lambda: tables.query(f"SELECT count(*) {SESSIONS}") == (2,))


def test_a_copy_stays_on_its_server_when_an_earlier_one_returns(tables, stack, tmp_path):
    first, name = stack.enter_context(Postgres()), tables.url.rpartition("/")[2]
    old = copy.copy(tables)
    old.url = tables.url.replace(f":{tables.postgres.port.number}/", f":{first.port.number}/")
    url = tables.url.replace("@", f"@127.0.0.1:{first.port.number},")
    cluster = Small(tmp_path, stack, url).found().grow()
    tables.at(write(cluster))
    eventually("the cluster is healthy", cluster.is_healthy)
    with first.connect() as connection:
        connection.execute(f"CREATE DATABASE {name}")
    cluster.run("verify")
    assert follows(tables, write(cluster), lambda: old.query("SELECT 1 FROM meridian.shards"))


@open_bug("index-on-key-stops-sql", "the copy has stopped")
def test_a_users_index_that_refuses_a_key_does_not_stop_the_copy(tables, stack, tmp_path):
    cluster = Small(tmp_path, stack, tables.url).found().grow()
    tables.at(write(cluster, "shipment/1"))
    index = "((split_part(key, '/', 2)::bigint)) WHERE key LIKE 'shipment/%'"
    assert tables.query(f"CREATE INDEX ON meridian.versions {index}") == ()
    position = write(cluster, "shipment/2-b")

    def is_stuck():
        return any(it.logged("invalid input syntax") for it in cluster.sql)

    assert follows(tables, position, is_stuck), "the copy has stopped"


def join(cluster: Small, name: str, stack: ExitStack) -> str:
    """Starts a node that waits to be added, and gives its machine."""
    machine: str = own_address()
    words = ["--join", cluster.nodes["main"]["api"], "--node", name, "--dir", cluster.dir / name]
    stack.enter_context(Process([BINARY, "start", *words], cluster.dir / f"{name}.log"))
    return machine


def test_a_copy_is_added_after_another_change(tables, stack, tmp_path):
    cluster = Small(tmp_path, stack, tables.url).found()
    position = write(cluster)
    cluster.run("reshard", "--kv", "4")
    machines = ",".join(join(cluster, name, stack) for name in "ab")
    for _ in range(2):
        cluster.run("node", "add", f"east={machines}", "--name", "a,b", "--postgres", tables.url)
    assert tables.at(position) == {"a": {"n": 1}}
    assert tables.at(write(cluster, "b")) == {"a": {"n": 1}, "b": {"n": 1}}
    eventually("the cluster is healthy", cluster.is_healthy)
    cluster.run("verify")


def test_a_copy_gives_way_to_one_in_another_schema(tables, stack, tmp_path):
    cluster = Small(tmp_path, stack, tables.url).found().grow()
    tables.at(write(cluster))
    eventually("the cluster is healthy", cluster.is_healthy)
    add = ["node", "add", f"east={join(cluster, 'new', stack)}", "--name", "new", "--postgres"]
    for url, why in [
        (tables.url, "already keeps kv/0"),
        (tables.url.replace("127.0.0.1", "localhost"), "is kept by sql-0"),
        (f"{tables.url}?options=-csearch_path%3Dmeridian", "is kept by sql-0"),
        (tables.url.replace("@", ":secret@"), "PGPASSWORD"),
        ("postgres://db?no_such_option=1", "malformed"),
    ]:
        command = [BINARY, *add, url, "--cluster", cluster.file]
        refused = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
        assert refused.returncode == 1
        assert why in refused.stderr
    assert cluster.run("status")["configuration"] == 0
    cluster.run(*add, f"{tables.url}?options=-csearch_path%3Dother")
    for name in "sql-0", "sql-1":
        cluster.run("node", "remove", name)
    position = write(cluster)
    eventually("SQL follows", lambda: has_reached(tables, position, "other"))
    eventually("the cluster is healthy", cluster.is_healthy)


@pytest.mark.parametrize("is_dead", [False, True])
def test_a_node_that_keeps_a_copy_is_replaced(tables, stack, tmp_path, is_dead):
    cluster = Small(tmp_path, stack, tables.url).found().grow()
    tables.at(write(cluster))
    eventually("the cluster is healthy", cluster.is_healthy)
    if is_dead:
        cluster.sql[0].kill()
    cluster.run("node", "replace", "sql-0", join(cluster, "heir", stack), "--name", "heir")
    if is_dead:
        cluster.sql[0].start()
        eventually(
            "the old node is kept out",
            lambda: cluster.sql[0].logged(REFUSED) or cluster.sql[0].child.poll() is not None,
        )
    assert tables.at(write(cluster, "b")) == {"a": {"n": 1}, "b": {"n": 1}}
    assert tables.query("SELECT node FROM meridian.shards WHERE shard = 0") == ("heir",)
    eventually("the cluster is healthy", cluster.is_healthy)


def test_a_copy_that_leaves_a_node_takes_its_spool_along(tables, stack, tmp_path):
    cluster = Small(tmp_path, stack, tables.url).found().grow()
    tables.at(write(cluster))
    eventually("the cluster is healthy", cluster.is_healthy)
    folder = cluster.dir / "sql-0"
    for name in "kv-0.spool", "kv-0.landing":
        (folder / name).mkdir(exist_ok=True)
        (folder / name / "9000-9001.feed").write_text("left by a seeding")
    cluster.run("node", "remove", "sql-0")
    eventually("they go", lambda: not any(it.startswith("kv-0") for it in os.listdir(folder)))


def test_a_removed_node_that_hears_nobody_leaves_its_heirs_row_alone(tables, stack, tmp_path):
    cluster = Small(tmp_path, stack, tables.url).found().grow()
    tables.at(write(cluster))
    eventually("the cluster is healthy", cluster.is_healthy)
    old, heir = cluster.sql
    old.kill()
    cluster.run("node", "remove", "sql-0")
    tables.at(write(cluster))
    heir.kill()
    cluster.main.kill()

    def is_taken():
        return tables.query("SELECT node FROM meridian.shards WHERE shard = 0") != ("sql-1",)

    old.log = tmp_path / "removed.log"
    old.start()
    eventually("it waits or opens", lambda: old.logged("waits for a message") or is_taken())
    assert not is_taken()


def test_a_repair_leaves_a_divided_copy_healthy(tables, stack, tmp_path):
    """A repair may as well move the shard as wait for its node."""

    def has_decided():
        said = str(cluster.run("status")["findings"])
        return "not being repaired" in said or cluster.sql[1].logged(REFUSED)

    cluster = Small(tmp_path, stack, tables.url).found().grow()
    tables.at(write(cluster))
    cluster.sql[0].kill()
    cluster.main.command += ["--repair-after", "5"]
    cluster.main.restart()
    follows(tables, write(cluster), has_decided)
    assert not cluster.sql[1].logged(REFUSED), "the database refuses the heir"
    cluster.sql[0].start()
    eventually("the cluster is healthy", cluster.is_healthy)


def freeze(stack, backends):
    for backend in backends:
        os.kill(backend, signal.SIGSTOP)
        stack.callback(os.kill, backend, signal.SIGCONT)


def block_writers(tables, stack, cluster):
    """Gives a connection that holds a lock, and the two backends that wait for it."""
    holder = stack.enter_context(tables.postgres.connect(tables.url))
    holder.execute("BEGIN; LOCK meridian.versions IN SHARE MODE")
    write(cluster)
    waiting = f"SELECT array_agg(pid) {SESSIONS} AND wait_event_type = 'Lock' HAVING count(*) = 2"
    return holder, eventually("both writers wait", lambda: tables.query(waiting))[0]


@pytest.mark.parametrize("sets_role", [False, True])
def test_a_backend_that_hangs_is_left_for_a_new_one(tables, stack, tmp_path, sets_role):
    def has_frozen_outside_a_transaction():
        with ExitStack() as attempt:
            if tables.query(is_idle):
                freeze(attempt, [backend])
                return tables.query(is_idle) and stack.push(attempt.pop_all())

    url = f"{tables.url}?connect_timeout=2"
    if sets_role:
        name = tables.url.rpartition("/")[2]
        tables.query(f"CREATE ROLE {name}; GRANT CREATE ON DATABASE {name} TO {name}")
        url += f"&options=-crole%3D{name}"
    cluster = Small(tmp_path, stack, url).found().grow()
    tables.at(write(cluster))
    eventually("the cluster is healthy", cluster.is_healthy)
    holder, [backend, _] = block_writers(tables, stack, cluster)
    is_idle = f"SELECT 1 {SESSIONS} AND pid = {backend}"
    is_idle += " AND state = 'idle' AND wait_event = 'ClientRead'"
    holder.execute("COMMIT")
    eventually("a writer hangs", has_frozen_outside_a_transaction)
    tables.at(write(cluster))


def slow_link(stack, port):
    """Gives the port of a relay that carries at most 500 kB a second."""

    def pump(source, sink):
        with suppress(OSError):
            while chunk := source.recv(1 << 14):
                sink.sendall(chunk)
                time.sleep(len(chunk) / 500_000)
            sink.shutdown(socket.SHUT_RDWR)

    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", port)) as far:
                threading.Thread(target=pump, args=[far, self.request], daemon=True).start()
                pump(self.request, far)

    server = stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay))
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    stack.callback(server.shutdown)
    return server.server_address[1]


def test_a_backend_that_reads_from_a_slow_link_is_kept(tables, stack, tmp_path):
    port = tables.postgres.port.number
    url = tables.url.replace(f":{port}/", f":{slow_link(stack, port)}/")
    cluster = Small(tmp_path, stack, f"{url}?connect_timeout=2").found().grow()
    tables.at(write(cluster))
    large = update("large").set(a="x" * 1_000_000, b="x" * 1_000_000)
    position = cluster.client().write_if([], [large]).position

    def is_left():
        return any(it.logged("neither runs a statement") for it in cluster.sql)

    assert follows(tables, position, is_left)


def test_a_backend_that_waits_for_a_lock_is_kept(tables, stack, tmp_path):
    cluster = Small(tmp_path, stack, f"{tables.url}?connect_timeout=2").found().grow()
    tables.at(write(cluster))
    holder, _ = block_writers(tables, stack, cluster)
    said = f"waits for a lock, behind the processes [{holder.info.backend_pid}]"
    eventually("it says so thrice", lambda: cluster.sql[0].log.read_text().count(said) >= 3)
    assert not cluster.sql[0].logged("neither runs a statement")


def test_a_backend_that_hangs_inside_a_statement_is_left(tables, stack, tmp_path):
    cluster = Small(tmp_path, stack, f"{tables.url}?connect_timeout=2").found().grow()
    tables.at(write(cluster))
    holder, writers = block_writers(tables, stack, cluster)
    freeze(stack, writers)
    holder.execute("COMMIT")
    tables.at(write(cluster))


@open_bug("pg-hung-backend", "the copy still waits")
def test_so_is_one_that_has_locked_its_shards_row(tables, stack, tmp_path):
    cluster = Small(tmp_path, stack, f"{tables.url}?connect_timeout=2").found().grow()
    tables.at(write(cluster))
    holder = stack.enter_context(tables.postgres.connect(tables.url))
    holder.execute("BEGIN; SELECT FROM meridian.versions FOR SHARE")
    last = write(cluster)
    waiting = f"SELECT pid {SESSIONS} AND {holder.info.backend_pid} = ANY (pg_blocking_pids(pid))"
    [writer] = eventually("a writer waits", lambda: tables.query(waiting))
    freeze(stack, [writer])
    holder.execute("COMMIT")

    def is_named():
        return any(it.logged(f"behind the processes [{writer}]") for it in cluster.sql)

    assert follows(tables, last, is_named), "the copy still waits"
