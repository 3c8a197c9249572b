"""Copies in PostgreSQL, while their nodes, their database and their cluster are killed.

The stores' contract suite runs on them too, in `crates/stores/tests/postgres`.
"""

import base64
import copy
import json
import random
import shutil
import signal
import time
from contextlib import suppress
from functools import partial

import httpx
import pytest
from meridian import Entry, remove, update

from addresses import own_address
from harness import (
    BINARY,
    PATIENCE,
    Cluster,
    Port,
    Process,
    a_random_moment,
    eventually,
    repeating,
    settled,
    state,
)
from servers import PgBouncer, Postgres, Tables

MAIN = ["gateway", "hub"]
MAIN += [f"{kind}/{n}" for kind in ["stripe", "kv", "index", "archive", "stream"] for n in (0, 1)]


class Small(Cluster):
    """One region. `main` has every role, and each of two more nodes keeps a shard in PostgreSQL."""

    def __init__(self, folder, stack, url, env=None, *, edition=3):
        self.dir, self.file, self.stack, self.env = folder, folder / "cluster.toml", stack, env
        self.id, self.nodes, self.edition = random.getrandbits(48), {}, edition
        folder.mkdir(exist_ok=True)
        self.main = self.add("main", roles=MAIN)
        self.sql = [self.add(f"sql-{n}", roles=[f"kv/{n}"], postgres=url) for n in (0, 1)]

    def add(self, name, **fields):
        api, peer = own_address(), own_address()
        self.nodes[name] = {"name": name, "region": "east", "api": api, "peer": peer} | fields
        command = [
            BINARY,
            "start",
            "--cluster",
            self.file,
            "--node",
            name,
            "--dir",
            self.dir / name,
        ]
        return Process(command, self.dir / f"{name}.log", env=self.env)

    def describe(self, names):
        lines = [f"id = {self.id}", 'regions = ["east"]', "replicas = 1", "stripes = 2"]
        lines += [f"edition = {self.edition}"]
        lines += ["shards = { kv = 2, index = 2, archive = 2, stream = 2 }"]
        for name in names:
            lines += ["[[nodes]]", *(f"{k} = {json.dumps(v)}" for k, v in self.nodes[name].items())]
        self.file.write_text("\n".join(lines))

    def found(self):
        """With `main` alone."""
        self.describe(["main"])
        self.stack.enter_context(self.main)
        self.run("init", "--found")
        return self

    def grow(self):
        self.describe(self.nodes)
        self.main.restart()
        for node in self.sql:
            self.stack.enter_context(node)
        return self

    def metric(self, node, name):
        """Its samples, or none while the node is down."""
        with suppress(httpx.TransportError):
            lines = httpx.get(f"{self.url(node)}/metrics").text.splitlines()
            return [float(it.split()[1]) for it in lines if it.startswith(f"meridian_{name}")]
        return []

    def seedings(self, node):
        return sum(self.metric(node, "seedings_total"))


@pytest.fixture(params=[2, 3], ids="edition-{}".format)
def small(request):
    """Makes a `Small`. One that was founded by 0.3.0 writes edition 2 until its upgrade ends."""
    return partial(Small, edition=request.param)


def churn(client, keys):
    """Sets, unsets or removes a few of the keys in one transaction."""
    edits = [
        lambda key: update(key).set({random.choice("abc"): random.random()}),
        lambda key: update(key).add(count=1),
        lambda key: update(key).unset("a", "b", "c", "count", "status"),
        lambda key: remove(key).set(a="again"),
        remove,
    ]
    updates = [random.choice(edits)(key) for key in random.sample(keys, 6)]
    return settled(client, lambda: client.write_if([], updates))


def replay(entities, entry):
    for write in entry.writes:
        kept = {} if write.removed else entities.get(write.entity, {})
        entities[write.entity] = {k: v for k, v in (kept | write.set).items() if v is not None}
        if not entities[write.entity]:
            del entities[write.entity]


def test_every_query_sees_one_position_whatever_is_killed(tables, postgres, own, stack, tmp_path):
    demo = stack.enter_context(Cluster.demo(tmp_path, "--postgres", tables.url))
    client, keys, seen = demo.client("central"), [f"{own}{n}" for n in range(40)], []
    start = client.write(update("elsewhere").set(n=0))

    def look():
        if (sight := tables.look(own)) and (not seen or sight != seen[-1]):
            seen.append(sight)

    def briefly(kind, target):
        with demo.fault(kind, target):
            a_random_moment(0.3)

    faults = [lambda: briefly("kill", "east-sql")] * 15 + [postgres.restart] * 3
    faults += [lambda: briefly("kill", "east"), lambda: briefly("pause", "east/stripe")]
    with repeating(look, *[lambda: churn(client, keys)] * 6):
        for fault in random.sample(faults, len(faults)):
            a_random_moment(0.15)
            fault()
            head = demo.client("central").read("elsewhere", latest=True).position
            eventually("the table moves on", lambda head=head: seen and seen[-1][0] > head)

    positions = [position for position, *_ in seen]
    assert positions == sorted(positions)
    assert any(do_shards_differ for *_, do_shards_differ in seen)
    expected, entries = {}, (it for it in client.watch(after=start, prefix=own))
    event = next(entries)
    settled(client, lambda: client.write(update(own).set(end=True)))
    for position, rows, _ in seen:
        while not isinstance(event, Entry) or event.position <= position:
            replay(expected, event) if isinstance(event, Entry) else None
            event = next(entries)
        assert rows == expected, f"at position {position}"
    eventually("the demo is healthy", demo.is_healthy)
    digests = demo.run("verify")
    assert digests["agree"] and any(it["copy"] == 1 for it in digests["copies"])


def test_an_import_is_seen_whole_or_not_at_all_though_it_is_killed(small, tables, stack, tmp_path):
    cluster = small(tmp_path, stack, tables.url).found().grow()
    # `status` fails while no node is listening.
    cluster.main.until_logged("serves clients", 2)
    eventually("it is healthy", cluster.is_healthy)
    client, keys = cluster.client(), [f"shipment/{n}" for n in range(0, 36_000, 7)]
    is_loading = "SELECT 1 FROM pg_stat_activity WHERE query LIKE 'SELECT add_versions%'"

    def look():
        assert (tables.query("SELECT count(*) FROM meridian.entities") or [35_000])[0] > 30_000

    cluster.sql[1].signal(signal.SIGSTOP)
    with repeating(look):
        cluster.load(35_000)
        with repeating(*[lambda: churn(client, keys)] * 2):
            done = "SELECT 1 FROM meridian.shards WHERE position > 0"
            eventually("one shard has its part", lambda: tables.query(done))
            assert tables.query("SELECT position FROM meridian.progress") == (None,)
            cluster.sql[0].kill()
            for _ in range(2):
                cluster.sql[1].kill()
                eventually("no import is running", lambda: not tables.query(is_loading))
                cluster.sql[1].start()
                eventually("the other is importing", lambda: tables.query(is_loading))
            cluster.sql[0].start()
    position, entities = state(client)
    assert tables.at(position) == entities


def test_it_joins_a_running_cluster_and_can_stand_in_for_lost_copies(
    small, tables, stack, tmp_path
):
    cluster = small(tmp_path, stack, tables.url).found()
    cluster.load(2_000)
    client, keys = cluster.client(), [f"shipment/{n}" for n in range(40)]

    def trimmed():
        return min(cluster.metric("main", 'group_trimmed{role="stripe'), default=0)

    with repeating(lambda: churn(client, keys)):
        eventually("the log's beginning is gone", trimmed)
        # A trim is durable only with its stripe's next sync, which a plain write needs.
        for key in keys:
            client.write(update(key).set(a=0))
        cluster.grow()
        tables.at(churn(client, keys).position)
        # A seeding is counted a moment after its rows can be seen.
        eventually("both were seeded", lambda: all(map(cluster.seedings, ["sql-0", "sql-1"])))
    position, entities = state(client)
    assert tables.at(position) == entities

    cluster.main.kill()
    for n in (0, 1):
        shutil.rmtree(tmp_path / f"main/kv-{n}")
    cluster.main.start()
    assert state(client)[1] == entities
    eventually("the usual copies are seeded from it", lambda: cluster.seedings("main") == 2)
    assert cluster.run("verify")["agree"]

    tables.query("CREATE VIEW mine AS SELECT key FROM meridian.entities")
    tables.query("UPDATE meridian.versions SET state = 'spoilt'")
    position = client.write_if([], [update(f"shipment/{n}").set(a=1) for n in range(99)]).position
    assert tables.at(position) == state(client)[1]
    assert cluster.sql[0].logged("damaged") and tables.query("SELECT 1 FROM mine")


def test_a_machine_that_was_replaced_does_not_take_its_shard_back(small, tables, stack, tmp_path):
    cluster = small(tmp_path, stack, tables.url).found().grow()
    tables.at(cluster.client().write(update("a").set(n=1)))
    old, owner = cluster.sql[0], "SELECT boot FROM meridian.shards WHERE shard = 0"
    old.signal(signal.SIGSTOP)
    before = tables.query(owner)
    # Its transaction, if it is in one, would time out.
    tables.query("""SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
        WHERE datname = current_database() AND pid <> pg_backend_pid()""")
    (tmp_path / "sql-0").rename(tmp_path / "old")
    (tmp_path / "sql-0.log").rename(tmp_path / "old.log")
    old.log = tmp_path / "old.log"
    successor = cluster.add("sql-0", roles=["kv/0"], postgres=tables.url)
    cluster.describe(cluster.nodes)
    cluster.main.restart()
    stack.enter_context(successor)
    eventually("the successor has the shard", lambda: tables.query(owner) != before)
    taken, client = tables.query(owner), cluster.client()

    old.signal(signal.SIGCONT)
    old.until_logged("trying again")
    # Several times the pause before a copy is opened again.
    time.sleep(2)
    tables.at(settled(client, lambda: client.write(update("a").set(n=2))))
    assert tables.query(owner) == taken


@pytest.mark.parametrize("log", ["restored", "founded again"])
def test_sql_shows_nothing_of_a_copy_that_its_log_disputes(small, tables, stack, tmp_path, log):
    cluster = small(tmp_path, stack, tables.url).found().grow()
    main, folder, client = cluster.main, tmp_path / "main", cluster.client()
    tables.at(client.write(update("slot").set(holder="nobody")))
    main.kill()
    shutil.copytree(folder, tmp_path / "backup")
    main.start()
    for n in range(20):
        last = settled(client, lambda n=n: client.write(update("slot").set(holder=n)))
    held = tables.at(last)

    main.kill()
    folder.rename(tmp_path / "newest")
    if log == "restored":
        (tmp_path / "backup").rename(folder)
        main.start()
    else:
        # `init` refuses while it can reach a copy that has data.
        for node in cluster.sql:
            node.kill()
        cluster.found().grow()
    eventually("the view is refused", lambda: tables.query("TABLE meridian.progress") == (None,))
    assert tables.look() is None

    main.kill()
    shutil.rmtree(folder)
    (tmp_path / "newest").rename(folder)
    main.start()
    assert tables.at(last) == held


def test_sql_shows_a_lost_branch_only_until_one_of_its_nodes_runs(small, tables, stack, tmp_path):
    cluster = small(tmp_path, stack, tables.url).found().grow()
    main, folder, client = cluster.main, tmp_path / "main", cluster.client()
    tables.at(client.write(update("slot").set(holder="nobody")))
    main.kill()
    shutil.copytree(folder, tmp_path / "backup")
    main.start()
    lost = settled(client, lambda: client.write(update("slot").set(holder="lost")))
    tables.at(lost)
    for node in [main, *cluster.sql]:
        node.kill()
    shutil.rmtree(folder)
    (tmp_path / "backup").rename(folder)
    main.start()

    # A limit of the fault model: nothing has told the database.
    assert tables.look()[:2] == (lost, {"slot": {"holder": "lost"}})
    cluster.sql[0].start()
    eventually("the view is refused", lambda: tables.query("TABLE meridian.progress") == (None,))


@pytest.mark.parametrize("setting", ["fsync", "full_page_writes"])
def test_a_server_that_may_lose_commits_is_not_used(small, stack, tmp_path, setting):
    tables = Tables(stack.enter_context(Postgres()))

    def turn(value):
        tables.query(f"ALTER SYSTEM SET {setting} = {value}")
        tables.query("SELECT pg_reload_conf()")
        eventually("it is reloaded", lambda: tables.query(f"SHOW {setting}") == (value,))

    cluster = small(tmp_path, stack, tables.url).found().grow()
    client = cluster.client()
    tables.at(client.write(update("slot").set(holder="first")))
    turn("off")
    last = client.write(update("slot").set(holder="second"))
    for node in cluster.sql:
        node.until_logged(f"set {setting} = on")
    assert tables.look()[1] == {"slot": {"holder": "first"}}
    turn("on")
    assert tables.at(last) == {"slot": {"holder": "second"}}


def test_it_holds_what_postgresql_cannot_spell(small, tables, stack, tmp_path):
    client = small(tmp_path, stack, tables.url).found().grow().client()
    odd = {"\0": "a\0'\\u0000", "\1": b"\0", "least": -(2**63), "tiny": 5e-324, "flag": False}
    updates = [update("\0").set(odd), update("\1\1").set(a=1), update("\0" * 512).set(a=2)]
    assert tables.at(client.write_if([], updates).position) == {
        "\1\1": {
            "\1\1": "a\1\1'\\u0000",
            "\1\2": {"base64": base64.b64encode(b"\0").decode()},
            **{name: odd[name] for name in ["least", "tiny", "flag"]},
        },
        "\1\2\1\2": {"a": 1},
        "\1" * 1024: {"a": 2},
    }


def test_it_checks_the_servers_certificate_and_whose_tables_they_are(
    small, tables, stack, tmp_path
):
    url = f"{tables.url}?sslmode=verify-full"
    trust = {"SSL_CERT_FILE": str(tables.postgres.authority)}
    wary = small(tmp_path / "wary", stack, url).found().grow()
    wary.sql[0].until_logged("certificate verify failed")
    assert wary.client().write(update("unharmed").set(n=1))

    first = small(tmp_path / "first", stack, url, trust).found().grow()
    assert tables.at(first.client().write(update("a").set(n=1))) == {"a": {"n": 1}}
    small(tmp_path / "other", stack, url, trust).found().grow().sql[0].until_logged(
        "another cluster"
    )
    command = [BINARY, "demo", "--postgres", tables.url, "--dir", tmp_path / "demo"]
    demo = stack.enter_context(Process(command, tmp_path / "demo.log"))
    assert demo.child.wait(60) == 1 and demo.logged("another cluster")
    twin = first.add("twin", roles=["kv/0"], postgres=url)
    first.describe(first.nodes)
    first.main.restart()
    stack.enter_context(twin).until_logged("kept by sql-0 of this cluster")
    careless = first.add("careless", roles=["kv/0"], postgres=url.replace("@", ":hunter2@"))
    first.describe(first.nodes)
    assert stack.enter_context(careless).child.wait(60) == 1
    assert careless.logged("PGPASSWORD") and not careless.logged("hunter2")


def test_a_url_may_name_certificates_as_for_psql(small, tables, stack, tmp_path):
    server, pem = tables.postgres, tables.postgres.client_pem
    roots = str(server.authority).replace("/", "%2F")
    url = f"{tables.url}?sslmode=verify-full&sslrootcert={roots}&sslcert={pem}&sslkey={pem}"
    cluster = small(tmp_path, stack, url).found().grow()
    assert tables.at(cluster.client().write(update("a").set(n=1))) == {"a": {"n": 1}}
    assert tables.query("SELECT 1 FROM pg_stat_ssl WHERE client_dn LIKE '%CN=meridian'")

    misnamed = cluster.add(
        "misnamed", roles=["kv/0"], postgres=url.replace("127.0.0.1", "localhost")
    )
    typo = cluster.add("typo", roles=["kv/0"], postgres=url.replace("verify-full", "verify_full"))
    cluster.describe(cluster.nodes)
    cluster.main.restart()
    stack.enter_context(misnamed).until_logged("hostname mismatch")
    assert stack.enter_context(typo).child.wait(60) == 1 and typo.logged("sslmode must be")


def test_it_works_through_pgbouncer_and_notices_a_dropped_schema(small, tables, stack, tmp_path):
    def through(*settings: str) -> str:
        pooler = stack.enter_context(PgBouncer(tables.postgres, *settings))
        return tables.url.replace(f":{tables.postgres.port.number}/", f":{pooler.port.number}/")

    cluster = small(tmp_path, stack, through()).found().grow()
    assert tables.at(cluster.client().write(update("a").set(n=1))) == {"a": {"n": 1}}

    url = through("ignore_startup_parameters = options") + "?options=-csearch_path%3Dother"
    misled = cluster.add("misled", roles=["kv/0"], postgres=url)
    cluster.describe(cluster.nodes)
    cluster.main.restart()
    stack.enter_context(misled).until_logged("dropped the URL's search_path")


def test_a_frozen_server_is_left_for_the_next_in_the_url(small, tables, stack, tmp_path):
    first, name = stack.enter_context(Postgres()), tables.url.rpartition("/")[2]
    with first.connect() as connection:
        connection.execute(f"CREATE DATABASE {name}")
    second = stack.enter_context(tables.postgres.connect())
    second.execute(f"ALTER DATABASE {name} ALLOW_CONNECTIONS false")
    url = tables.url.replace("@", f"@127.0.0.1:{first.port.number},") + "?connect_timeout=3"
    old = copy.copy(tables)
    old.url = tables.url.replace(f":{tables.postgres.port.number}/", f":{first.port.number}/")
    client = small(tmp_path, stack, url).found().grow().client()
    assert old.at(client.write(update("a").set(n=1))) == {"a": {"n": 1}}
    stack.callback(first.signal, signal.SIGCONT)
    stack.callback(first.freeze, signal.SIGCONT)
    first.freeze()
    second.execute(f"ALTER DATABASE {name} ALLOW_CONNECTIONS true")
    assert tables.at(client.write(update("b").set(n=2))) == {"a": {"n": 1}, "b": {"n": 2}}


def test_a_cluster_is_founded_and_restored_while_its_database_is_down(stack, tmp_path):
    with Cluster.alone(tmp_path / "old", attributes="") as old:
        old.run("write", "a", "n=1")
        old.run("backup", "--to", tmp_path / "backup")
    nowhere = f"postgresql://nobody@127.0.0.1:{stack.enter_context(Port()).number}/none"
    new = Small(tmp_path / "new", stack, nowhere)
    new.describe(new.nodes)
    for node in new.main, *new.sql:
        stack.enter_context(node)
    new.run("init", "--found")
    command = [
        BINARY,
        "restore",
        "--no-erasures",
        "--from",
        tmp_path / "backup",
        "--cluster",
        new.file,
    ]
    restore = stack.enter_context(Process(command, tmp_path / "restore.log"))
    assert restore.child.wait(2 * PATIENCE) == 0
    assert restore.logged("not in every copy: kv/0 on sql-0")
    assert new.run("read", "a")["entities"]["a"]["n"]["value"] == 1
