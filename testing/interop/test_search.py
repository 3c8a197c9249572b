"""Filters, sorts, counts and scans: against DuckDB, and against a scan among writes and faults."""

import itertools
import operator
import random
from pathlib import Path
from typing import Any

import duckdb
import httpx
import pytest
from meridian import Client, Invalid, remove, update

from harness import PATIENCE, Cluster, repeating, settled
from test_transfer import import_flights, own_folders  # noqa: F401

BOUNDS = {
    "less_than": ("<", operator.lt),
    "at_most": ("<=", operator.le),
    "greater_than": (">", operator.gt),
    "at_least": (">=", operator.ge),
}
Row = dict[str, Any]


def draw(rng: random.Random, rows: list[Row], indexed: list[str], ordered: list[str]) -> Row:
    """The arguments of a sorted search, with operands from these rows."""

    def operand(name: str) -> Any:
        return rng.choice([row[name] for row in rows if row[name] is not None])

    where = {}
    for name in rng.sample(indexed, rng.randint(0, min(2, len(indexed)))):
        where[name] = rng.choice([operand(name), {"any_of": [operand(name) for _ in range(3)]}])
    for name in rng.sample(ordered, rng.randint(0, 2)):
        where[name] = {word: operand(name) for word in rng.sample([*BOUNDS], rng.randint(1, 2))}
    order = {"sort": rng.choice(ordered), "descending": rng.random() < 0.5}
    shown = {"attributes": rng.sample(indexed + ordered, 2), "count": rng.random() < 0.5}
    return {"where": where, **order, **shown}


def as_sql(search: Row) -> tuple[str, list[Any]]:
    tests, operands = [], []
    for name, wanted in search["where"].items():
        for word, it in wanted.items() if isinstance(wanted, dict) else [("any_of", [wanted])]:
            tests.append(f"{name} {'IN' if word == 'any_of' else BOUNDS[word][0]} ?")
            operands.append(it)
    return " AND ".join(tests) or f"{search['sort']} IS NOT NULL", operands


def test_searches_of_real_flights_equal_duckdb(tmp_path: Path) -> None:
    indexed, ordered = ["carrier", "dest"], ["dep_delay", "distance", "tailnum", "time_hour"]
    db, rng = duckdb.connect(), random.Random(1)
    lists = "--indexed=dest", f"--ordered={','.join(ordered[:-1])}"
    with Cluster.alone(tmp_path / "cluster", *lists) as cluster:
        import_flights(cluster, db)
        client = cluster.client(timeout=PATIENCE)
        with pytest.raises(Invalid, match="meridian index add time_hour --kind ordered"):
            next(client.search(sort="time_hour"))
        cluster.run("index", "add", "time_hour", "--kind=ordered")
        rows = db.sql("FROM imported WHERE hash(entity) % 500 = 0 ORDER BY entity")
        rows = [dict(zip(rows.columns, row, strict=True)) for row in rows.fetchall()]
        for _ in range(100):
            search, limit = draw(rng, rows, indexed, ordered), rng.choice([1, 10, 300])
            (where, operands), names = as_sql(search), search["attributes"]
            expected = db.execute(
                f"""SELECT count(*) OVER (), entity, {", ".join(names)} FROM imported WHERE {where}
                ORDER BY {search["sort"]} {"DESC" * search["descending"]} NULLS LAST, entity
                LIMIT {3 * limit}""",
                operands,
            ).fetchall()
            pages = [*itertools.islice(client.search(**search, limit=limit, latest=True), 3)]
            hits = [(key, *map(it.values[key].get, names)) for it in pages for key in it.items]
            assert hits == [row[1:] for row in expected], search
            count = expected[0][0] if expected else 0
            assert {it.count for it in pages} == {count if search["count"] else None}, search

        where = "FROM imported WHERE dest IN ('HNL', 'ANC', 'SJU') AND dep_delay >= 60"
        late = db.sql(f"SELECT entity, dep_delay {where} ORDER BY 2 DESC, 1").fetchall()
        terms = "dest=HNL", "dest=ANC", "dest=SJU", "dep_delay>=60"
        options = "--sort=dep_delay", "--descending", "-a", "dep_delay", "--count", "--all"
        shown = cluster.run("search", *terms, *options)
        assert [(it, shown["values"][it]["dep_delay"]["value"]) for it in shown["entities"]] == late
        assert shown["count"] == len(late) > 100
        assert cluster.run("search", *terms, "--count", "--limit=0")["count"] == len(late)
        keys = db.sql("SELECT entity FROM imported WHERE entity LIKE 'flight/123%' ORDER BY 1")
        scanned = cluster.run("scan", "flight/123", "--all")["entities"]
        assert [(key,) for key in scanned] == keys.fetchall()


def plain_search(search: Row, entities: dict[str, Row]) -> list[str]:
    def meets(value: Any, wanted: Any) -> bool:
        if value is None or not isinstance(wanted, dict):
            return value == wanted
        tests = wanted.items()
        return all(value in it if w == "any_of" else BOUNDS[w][1](value, it) for w, it in tests)

    where, sort = search["where"].items(), search["sort"]
    hits = [key for key, it in entities.items() if all(meets(it.get(n), w) for n, w in where)]
    having = [key for key in hits if sort in entities[key]]
    lacking = [key for key in hits if sort not in entities[key] and where]
    return sorted(having, key=lambda it: entities[it][sort], reverse=search["descending"]) + lacking


def test_searches_across_shards_equal_a_scan_among_writes_and_faults(tmp_path: Path) -> None:
    def shipment(rng: random.Random) -> Row:
        eta = rng.choice([None, rng.randrange(-20, 20), rng.randrange(-40, 40) / 2])
        port = rng.choice([None, "", "Oslo", "x" * 300 + str(rng.randrange(9))])
        return {"status": rng.choice(["held", "late", "loaded", "lost"]), "eta": eta, "port": port}

    def write() -> None:
        keys = [f"box/{number}" for number in writes.sample(range(600), 40)]
        updates = [remove(keys[0]), *(update(key).set(**shipment(writes)) for key in keys[1:])]
        settled(writer, lambda: writer.write_if([], updates))

    def check(client: Client) -> None:
        for _ in range(15):
            search = draw(rng, rows, ["status"], ["eta", "port"])
            pages = [*client.search(**search, limit=rng.choice([40, 150]))]
            scan = client.scan(at=pages[0].position, limit=250)
            entities = {key: it for page in scan for key, it in page.values.items()}
            expected, names = plain_search(search, entities), search["attributes"]
            assert [key for page in pages for key in page.items] == expected, search
            assert pages[-1].count == (len(expected) if search["count"] else None)
            for key, values in (item for page in pages for item in page.values.items()):
                assert values == {name: it for name, it in entities[key].items() if name in names}
            if search["where"]:
                pages = [*client.search(search["where"], count=True, at=pages[0].position)]
                assert sorted(key for page in pages for key in page.items) == sorted(expected)
                for page in pages[:-1]:
                    resumed = next(client.search(search["where"], count=True, page=page.next))
                    assert resumed.count == len(expected)

    rng, writes = random.Random(1), random.Random(2)
    rows = [shipment(rng) for _ in range(100)]
    with Cluster.demo(tmp_path / "cluster", "--empty") as demo:
        writer, reader = (demo.client(region, timeout=PATIENCE) for region in ["east", "west"])
        with repeating(write):
            demo.run("index", "add", "eta", "port", "--kind=ordered")
            check(reader)
            for kind, target in [("kill", "west-2"), ("pause", "west-3"), ("cut", "central")]:
                with demo.fault(kind, target):
                    check(reader)
        demo.run("verify")


def test_a_bad_search_or_scan_is_refused_with_its_reason(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path / "cluster", "--ordered=eta") as cluster:
        client = cluster.client()
        client.write_many([update(f"box/{number}").set(eta=number) for number in range(3)])
        hits, scan = next(client.search(sort="eta", limit=1)), next(client.scan("box/", limit=1))
        by_eta = {"attribute": "eta"}
        for call, body, reason in [
            ("search", {"where": {"status": {"at_most": "x"}}}, "add status --kind ordered"),
            ("search", {"where": {"eta": {"any_of": [1]}}}, "add eta --kind exact"),
            ("search", {"where": {"status": {"any_of": []}}}, "at least one"),
            ("search", {"where": {"status": {"any_of": [*range(1001)]}}}, "at most 1000"),
            ("search", {"where": {"eta": {"at_most": True}}}, "a number or a string"),
            ("search", {"where": {"eta": {"at_most": None, "at_least": 1}}}, "a value must be"),
            ("search", {"where": {"eta": {"below": 1}}}, "less_than"),
            ("search", {"where": {"eta": {}}}, "less_than"),
            ("search", {"count": True}, "0 conditions"),
            ("search", {"sort": by_eta, "limit": 0}, "0 results"),
            ("search", {"sort": by_eta | {"descending": True}, "page": hits.next}, "another query"),
            ("search", {"sort": by_eta, "page": scan.next}, "another query"),
            ("scan", {"page": hits.next}, "another query"),
            ("scan", {"prefix": "slot/", "page": scan.next}, "another query"),
            ("scan", {"prefix": "box/", "page": scan.next, "at": 0}, "another snapshot"),
        ]:
            answer = httpx.post(f"{cluster.url()}/v1/{call}", json=body, timeout=PATIENCE)
            assert (answer.status_code, reason in answer.text) == (400, True), answer.text


def test_the_longest_values_are_sorted_paged_and_scanned(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path / "cluster", "--ordered=a") as cluster:
        client = cluster.client()
        for number, name in itertools.product(range(3), "ab"):
            client.write(update(f"box/{number}").set(**{name: "x" * (2**20 - 1) + "cab"[number]}))
        pages = client.search(sort="a")
        assert [key for page in pages for key in page.items] == ["box/1", "box/2", "box/0"]
        assert cluster.run("search", "--sort=a", "--all")["entities"] == ["box/1", "box/2", "box/0"]
        assert [[*it] for it in cluster.run("scan", "--all")["entities"].values()] == [[*"ab"]] * 3


def test_a_scans_token_fits_only_its_own_prefix_time_and_cluster(
    demo: Cluster, own: str, tmp_path: Path
) -> None:
    def scan(cluster: Cluster, **body: Any) -> Any:
        answer = httpx.post(f"{cluster.url()}/v1/scan", json=body | patient, timeout=PATIENCE)
        return answer.json()["error"]["code"] if answer.is_error else answer.json()

    def fill(client: Any, n: int) -> str:
        settled(client, lambda: client.write_if([], [update(key).set(n=n) for key in keys]))
        return next(iter(client.history(keys[0]))).items[-1].time.isoformat()

    keys, patient = [f"{own}a/{it}" for it in range(3)], {"limit": 1, "timeout_ms": 60_000}
    with demo.client("east") as client:
        before, after = fill(client, 1), fill(client, 2)
    question = {"prefix": f"{own}a/", "at_time": before}
    page = scan(demo, **question)["next_page"]
    second = scan(demo, prefix=question["prefix"], page=page)
    third = scan(demo, **question, page=second["next_page"])
    assert third["entities"][keys[2]]["n"]["value"] == 1
    for other in {"prefix": own}, {"at_time": after}:
        assert scan(demo, **question | other, page=page) == "invalid"
    with pytest.raises(AssertionError, match="another query"):
        demo.run("scan", own, "--page", demo.run("scan", f"{own}a/", "--limit=1")["next_page"])
    page = scan(demo, prefix=own)["next_page"]
    with Cluster.alone(tmp_path) as later, later.client() as client:
        fill(client, 3)
        assert scan(later, prefix=own, page=page) == "invalid"
