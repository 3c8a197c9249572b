"""The PostgreSQL replica, while it, its database and its cluster are killed."""

import base64
import os
import random
import secrets
import signal
from contextlib import suppress

import psycopg
import pytest
from meridian import Entry, TooOld, remove, update

from harness import BINARY, Cluster, Process, a_random_moment, eventually, repeating, settled, state


class Replica(Process):
    def __init__(self, cluster, postgres, folder, *arguments, schema=None, url=None, env=None):
        self.postgres, self.schema = postgres, schema or f"s{secrets.token_hex(4)}"
        command = [BINARY, "postgres", url or postgres.url, "--cluster", cluster.file, *arguments]
        log = folder / f"replica-{secrets.token_hex(2)}.log"
        super().__init__([*command, "--schema", self.schema], log, env=env)

    def query(self, sql):
        """The one row, or `None` while the database is down or the tables are not made."""
        absent = psycopg.OperationalError, psycopg.errors.UndefinedTable
        with suppress(*absent), self.postgres.connect() as connection:
            return connection.execute(sql.format(self.schema)).fetchone()

    def look(self):
        """The position and the rows, as one statement sees them."""
        rows = "SELECT coalesce(jsonb_object_agg(key, attributes), '{{}}') FROM {0}.entities"
        return self.query(f"SELECT position, ({rows}) FROM {{0}}.progress") or (None, {})

    def at(self, position):
        def has_reached():
            assert self.child.poll() is None, self.log.read_text()
            return ((self.query("SELECT position FROM {}.progress") or [0])[0] or 0) >= position

        eventually(f"the table reaches {position}", has_reached)
        return self.look()[1]

    def failure(self):
        with self:
            assert self.child.wait(timeout=60) == 1
        return self.log.read_text()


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


def test_every_query_sees_one_position_whatever_is_killed(demo, postgres, own, tmp_path):
    client, keys, seen = demo.client("central"), [f"{own}{n}" for n in range(40)], []
    start = client.write(update("elsewhere").set(n=0))
    first = Replica(demo, postgres, tmp_path, "--prefix", own)
    rival = Replica(demo, postgres, tmp_path, "--prefix", own, schema=first.schema)

    def look():
        position, rows = first.look()
        if position is None:
            assert rows == {}
        elif not seen or (position, rows) != seen[-1]:
            seen.append((position, rows))

    def after(fault):
        a_random_moment(0.15)
        fault()
        before = len(seen)
        eventually("the table moves on", lambda: len(seen) > before + 2)

    with first, repeating(look, *[lambda: churn(client, keys)] * 6):
        faults = [first.restart] * 15 + [postgres.restart] * 3
        for fault in random.sample(faults, len(faults)):
            after(fault)
        with demo.fault("kill", "east"):
            after(lambda: None)
        with rival:
            rival_or_first = lambda: rival.logged("another") + first.logged("another")  # noqa: E731
            eventually("the two replicas have met", rival_or_first)
            for _ in range(6):
                after(random.choice([first, rival]).restart)

    assert [position for position, _ in seen] == sorted({position for position, _ in seen})
    expected, entries = {}, (it for it in client.watch(after=start, prefix=own))
    event = next(entries)
    settled(client, lambda: client.write(update(own).set(end=True)))
    for position, rows in seen:
        while not isinstance(event, Entry) or event.position <= position:
            replay(expected, event) if isinstance(event, Entry) else None
            event = next(entries)
        assert rows == expected, f"at position {position}"


def test_an_import_is_copied_under_load_though_it_came_later(postgres, tmp_path):
    with Cluster.alone(tmp_path) as cluster, Replica(cluster, postgres, tmp_path) as replica:
        client, progress = cluster.client(), "SELECT copy, position, step FROM {}.progress"
        eventually("it waits", lambda: (replica.query(progress) or [None])[0])
        replica.signal(signal.SIGSTOP)
        cluster.load(35_000)
        keys, kills = [f"shipment/{n}" for n in range(0, 36_000, 7)], 0
        with repeating(*[lambda: churn(client, keys)] * 2):
            replica.signal(signal.SIGCONT)
            while (before := replica.query(progress))[1] is None:
                assert (
                    replica.query("SELECT FROM {0}.entities, {0}.progress WHERE position IS NULL")
                    is None
                )
                eventually("it takes a step", lambda: replica.query(progress)[2] > before[2])
                a_random_moment(0.1)
                replica.restart()
                kills += 1
        assert kills >= 2, "it was meant to be killed during the copy"
        position, entities = state(client)
        assert len(entities) > 30_000
        assert replica.at(position) == entities


def test_it_copies_afresh_once_the_stream_has_left_it_behind(postgres, tmp_path):
    cluster = Cluster.alone(tmp_path)
    with cluster:
        client = cluster.client()
        left_at = client.write_if([], [update(f"row/{n}").set(n=n) for n in range(3)]).position
    # The stream gets a sixteenth of the disk.
    cluster.file.write_text(cluster.file.read_text().replace("roles =", "disk_gb = 1\nroles ="))
    with cluster, Replica(cluster, postgres, tmp_path, "--prefix", "row/") as replica:
        assert len(replica.at(left_at)) == 3
        with postgres.connect() as connection:
            connection.execute(f"CREATE VIEW mine AS SELECT key FROM {replica.schema}.entities")
        replica.kill()
        client.write_if([], [remove("row/0"), update("row/1").set(n=1.0), update("row/3").set(n=3)])

        def is_left_behind():
            for _ in range(8):
                client.write(update("ballast").set(bytes=os.urandom(1 << 20)))
            try:
                next(client.watch(after=left_at, prefix="row/"))
            except TooOld:
                return True

        eventually("the stream drops the replica's position", is_left_behind)
        rows = replica.start().at(client.read("row/0").position)
        assert repr(rows) == repr({"row/1": {"n": 1.0}, "row/2": {"n": 2}, "row/3": {"n": 3}})
        assert replica.logged("copying afresh")
        assert replica.query("SELECT count(*) FROM mine") == (3,)


@pytest.mark.parametrize("is_copied", [True, False])
def test_it_holds_what_postgresql_cannot_spell(demo, postgres, own, tmp_path, is_copied):
    client, longest = demo.client("east"), own + "␀" * ((512 - len(own)) // 3)
    odd = {"\0": "a\0'\\u0000", "␀0": b"\0", "least": -(2**63), "tiny": 5e-324, "flag": False}
    updates = [update(own + "\0").set(odd), update(own + "␀0").set(a=1), update(longest).set(a=2)]
    with Replica(demo, postgres, tmp_path, "--prefix", own) as replica:
        if is_copied:
            replica.kill()
        else:
            replica.at(1)
        position = client.write_if([], updates).position
        if is_copied:
            replica.start()
        assert replica.at(position) == {
            own + "␀0": {
                "␀0": "a␀0'\\u0000",
                "␀␀0": {"base64": base64.b64encode(b"\0").decode()},
                **{name: odd[name] for name in ["least", "tiny", "flag"]},
            },
            own + "␀␀0": {"a": 1},
            longest.replace("␀", "␀␀"): {"a": 2},
        }


def test_it_checks_the_servers_certificate_and_whose_table_it_is(demo, postgres, own, tmp_path):
    secure = {"url": f"{postgres.url}?sslmode=require", "schema": f"s{secrets.token_hex(4)}"}
    trusting = secure | {"env": {"SSL_CERT_FILE": str(postgres.authority)}}
    with Replica(demo, postgres, tmp_path, "--prefix", own, **secure) as replica:
        replica.until_logged("UnknownIssuer")
    with Replica(demo, postgres, tmp_path, "--prefix", own, **trusting) as replica:
        replica.at(1)
    assert "has the prefix" in Replica(demo, postgres, tmp_path, **trusting).failure()
    with Cluster.alone(tmp_path) as other:
        assert "another cluster" in Replica(other, postgres, tmp_path, **trusting).failure()
