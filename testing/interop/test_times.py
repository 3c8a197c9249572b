"""Times, origins and reads at a time, in the Python client, the command line and DuckDB."""

import shutil
import signal
from datetime import UTC, datetime, timedelta, timezone
from itertools import islice
from pathlib import Path

import duckdb
import pytest
from meridian import Entry, Refused, TooOld, remove, update

from harness import BINARY, Cluster, eventually, settled
from old_site import Site
from test_docs import examples
from test_old_data import unpack

REGIONS = ["east", "central", "west"]
TICK = timedelta(microseconds=1)


def documented_view(copy: Path) -> duckdb.DuckDBPyConnection:
    script = "".join(examples("docs/guide/archive.md", "sql"))
    database = duckdb.connect()
    database.execute(script.replace(script.split("'")[1], f"{copy}/"))
    return database


def stop(node: Cluster) -> None:
    node.signal(signal.SIGTERM)
    assert node.child.wait() == 0


def test_the_documented_state_has_the_writes_that_won(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path) as node, node.client() as client:
        client.write(update("a").set(late=1, gone=None, cleared=1, tied=1, set=1).as_of(200))
        client.write(update("a").set(cleared=2))
        client.write_if([], [update("a").set(set=2).set_as_of(150)])
        client.write(update("a").set(late=3, gone=3, cleared=3, set=3).as_of(100))
        client.write(update("a").set(tied=3).as_of(200))
        client.write(update("b").set(old=1, again=1).as_of(200))
        client.write_if([], [remove("b")])
        client.write(update("b").set(again=2).as_of(100))
        next(client.history("b"))
        found = client.read(["a", "b"])
        stop(node)
    query = "SELECT entity, attribute, value.as_integer, mark FROM state"
    assert {*documented_view(node.dir / "archive-0").sql(query).fetchall()} == {
        (key, name, value, found.marks[key][name])
        for key in "ab"
        for name, value in found[key].items()
    }


def test_every_region_gives_one_time_for_a_write_and_one_position_for_a_time(
    demo: Cluster, own: str
) -> None:
    clients, key = [demo.client(region) for region in REGIONS], f"{own}crate"
    began = datetime.now(UTC)
    positions = [settled(it, lambda it=it: it.write(update(key).set(by=it.name))) for it in clients]
    ended, times = datetime.now(UTC), set()
    for client in clients:
        [page] = client.history(key, latest=True)
        entries = (
            it for it in client.watch(entity=key, after=positions[0]) if isinstance(it, Entry)
        )
        facts = [(it.position, it.origin, it.time) for it in page.items]
        assert [fact[:2] for fact in facts] == list(zip(positions, REGIONS, strict=True))
        assert [(it.position, it.origin, it.time) for it in islice(entries, 2)] == facts[1:]
        times.add(tuple(it.time for it in page.items))
    [(first, second, third)] = times
    assert began < first < second < third < ended

    answers = set()
    for client in clients:
        at, before = (client.read(key, at_time=time) for time in (second, second - TICK))
        assert [it[key]["by"] for it in (before, at)] == [it.name for it in clients[:2]]
        answers.add((before.position, at.position))
    assert len(answers) == 1

    elsewhere = second.astimezone(timezone(timedelta(hours=-7))).isoformat()
    pages = list(clients[2].history(key, at_time=elsewhere, limit=1))
    assert [it.position for page in pages for it in page.items] == positions[:2]
    assert demo.run("read", key, "--at-time", elsewhere)["position"] == pages[0].position


def test_the_present_is_waited_for_and_the_times_outside_the_log_are_not(
    demo: Cluster, own: str
) -> None:
    client = demo.client("west", timeout=3)
    settled(client, lambda: client.write(update(own).set(status=own)))
    [page] = client.search({"status": own}, at_time=datetime.now(UTC) + timedelta(seconds=0.3))
    assert page.items == [own]
    with pytest.raises(Refused, match="in the future"):
        client.read(own, at_time=datetime.now(UTC) + timedelta(days=1))
    with pytest.raises(TooOld):
        client.read(own, at_time="2001-01-01T00:00:00Z")
    with pytest.raises(ValueError, match="time zone"):
        client.read(own, at_time=datetime(2027, 1, 5))


def test_a_clean_stop_saves_every_write_and_duckdb_reads_each_once(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path) as node:
        client, copy = node.client(), node.dir / "archive-0"
        for amount in range(3):
            eventually("the node is healthy", node.is_healthy)
            settled(client, lambda n=amount: client.write(update("invoice").set(amount=n)))
            stop(node)
            orphan = next(copy.glob("objects/**/*.parquet"))
            shutil.copy(orphan, orphan.with_name("0-0.parquet"))
            rows = documented_view(copy).execute(
                "SELECT position, epoch_us(time), origin, id.client FROM writes ORDER BY position"
            )
            rows = rows.fetchall()
            node.start()
            [page] = settled(client, lambda: list(client.history("invoice")))
            epoch = datetime.fromtimestamp(0, UTC)
            changes = [(it.position, (it.time - epoch) // TICK, it.origin) for it in page.items]
            assert len(rows) == amount + 1
            assert rows == [(*change, client.name) for change in changes]
        assert client.read("invoice", at_time=page.items[1].time)["invoice"] == {"amount": 1}


def test_entries_from_before_times_were_kept_have_none_and_duckdb_reads_them_among_the_rest(
    tmp_path: Path,
) -> None:
    folder = unpack("bare", tmp_path / "953ad49e")
    copy = folder / "bare/archive-0"
    [(key,)] = documented_view(copy).execute("SELECT mode(entity) FROM writes").fetchall()
    with Site(BINARY, folder) as site:
        site.start()
        site.until_healthy()
        site.ask("transact", writes=[{"entity": key, "set": {"note": "dated"}}])
        *old, new = site.ask("history", entity=key, latest=True, limit=10_000)["changes"]
        assert {(it["time"], it["origin"]) for it in old} == {(None, None)}
        assert site.ask("read", entities=[key], at_time=new["time"])["position"] == new["position"]
        body = {
            "entities": [key],
            "at_time": (datetime.fromisoformat(new["time"]) - TICK).isoformat(),
        }
        assert site.send({"verb": "read", "region": 0, "body": body})["error"]["code"] == "too_old"
        site.stop(signal.SIGTERM)
    query = "SELECT position, origin FROM writes WHERE entity = ? ORDER BY position"
    rows = documented_view(copy).execute(query, [key]).fetchall()
    assert rows == [(it["position"], it["origin"]) for it in [*old, new]]
    assert new["origin"] == site.regions[0]
    query = "SELECT DISTINCT position FROM writes WHERE entity = 'shipment/100'"
    assert documented_view(copy).execute(query).fetchall() == [(1,)], "it was only ever imported"
