"""`import --as-of`, and the marks of an export."""

import itertools
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import duckdb
import pytest
from meridian import update

from faulty_gateway import Call, FaultyGateway
from harness import Cluster
from test_transfer import failure
from test_transfer import own_folders as own_folders


@pytest.fixture
def node(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster.alone(tmp_path / "node") as node:
        yield node


def scanned(node: Cluster, prefix: str) -> dict[str, Any]:
    """Each entity's values and marks, by the rest of its key."""
    [page] = node.client().scan(prefix, marks=True, latest=True)
    return {it.removeprefix(prefix): (page.values[it], page.marks.get(it, {})) for it in page.items}


def test_an_imported_row_replaces_nothing_newer(node: Cluster) -> None:
    node.client().write(update("s/2").set(status="delivered").as_of(3_000_000))
    Path("scans.csv").write_text(
        "id,at,status,truck\n"
        "1,1970-01-01T00:00:02Z,delivered,\n"
        "1,1970-01-01T00:00:01Z,in transit,\n"
        "2,2999999,in transit,\n"
        "2,,no time,\n"
        "2,1970-01-01T00:00:09,no zone,\n"
        "2,5,needs a transaction,t1\n"
    )
    arguments = "import", "scans.csv", "--key=id", "--prefix=s/"
    assert "for --as-of" in failure(node, *arguments, "--as-of=when")
    complaints = failure(node, *arguments, "--as-of=at", "--as-of-unit=none")
    assert [line for line in range(9) if f"scans.csv:{line}:" in complaints] == [5, 6, 7]
    assert scanned(node, "s/") == {
        "1": ({"status": "delivered"}, {"status": 2_000_000}),
        "2": ({"status": "delivered"}, {"status": 3_000_000}),
    }


def test_an_export_with_marks_imports_to_the_same_marks(node: Cluster) -> None:
    client = node.client()
    client.write(update("s/1").set(status="loaded", note=None).as_of(5))
    client.write(update("s/1").set(gate=4).as_of(2**53 - 1))
    client.write(update("s/1").set(kg=1.5))
    client.write_if([], [update("s/1").set(truck="t1").set_as_of(7)])
    client.write(update("s/2").unset("status").as_of(9))
    client.write(update("s/3").set(kg=2))
    expected = scanned(node, "s/")
    assert expected["2"] == ({}, {"status": 9})

    node.run("export", "--to=marked", "--prefix=s/")
    client.write(update("copy/s/1").set(status="delivered").as_of(6))
    node.run("import", "marked/entities.parquet", "--key=entity", "--prefix=copy/")
    values, marks = expected["1"]
    newer = values | {"status": "delivered"}, marks | {"status": 6}
    assert scanned(node, "copy/s/") == expected | {"1": newer}

    node.run("export", "--to=bare", "--prefix=s/", "--no-marks")
    node.run("import", "bare/entities.parquet", "--key=entity", "--prefix=bare/")
    assert scanned(node, "bare/s/") == {"1": (values, {}), "3": expected["3"]}


@pytest.mark.parametrize(
    ("edit", "ending", "options"),
    [
        ("* EXCLUDE (address)", "parquet", ["--ignore=address"]),
        ("* RENAME (address AS street)", "parquet", ["--ignore=address", "--ignore=street"]),
        ("* EXCLUDE (address)", "jsonl", ["--ignore=address"]),
        ("* REPLACE ('' AS address)", "csv", ["--ignore=address"]),
    ],
)
def test_a_missing_value_is_no_removal(
    node: Cluster, edit: str, ending: str, options: list[str]
) -> None:
    client = node.client()
    client.write(update("s/1").set(status="pakced", address="kept", note=None).as_of(5))
    node.run("export", "--to=out", "--prefix=s/", "--marks")
    client.write(update("s/1").set(note="as old").as_of(5))
    rows = f"SELECT * REPLACE ('packed' AS status) FROM (SELECT {edit} FROM 'out/*.parquet')"
    duckdb.sql(f"COPY ({rows}) TO 'edited.{ending}'")
    arguments = "import", f"edited.{ending}", "--key=entity"
    assert '"address": it has a mark but no value' in failure(node, *arguments)
    node.run(*arguments, *options)
    assert scanned(node, "s/")["1"][0] == {"status": "packed", "address": "kept"}


def test_a_misspelt_name_is_not_ignored_in_silence(node: Cluster) -> None:
    node.client().write(update("s/1").set(ssn="123").as_of(5))
    node.run("export", "--to=out")
    arguments = "import", "out/entities.parquet", "--key=entity", "--prefix=copy/"
    assert 'no file has a column "SSN"' in failure(node, *arguments, "--ignore=SSN")
    assert scanned(node, "copy/") == {}


def test_a_column_that_only_has_the_name_of_an_exports_own_is_not_dropped(node: Cluster) -> None:
    Path("a.csv").write_text("id,meridian:removed,kg\n1,by hand,2\n")
    assert "only beside marks" in failure(node, "import", "a.csv", "--key=id", "--prefix=s/")
    assert scanned(node, "s/") == {}


def test_an_export_needs_no_gateway_that_knows_marks(node: Cluster) -> None:
    node.client().write(update("s/1").set(kg=2))
    scans = itertools.count()

    def scan(call: Call) -> bytes:
        """The first only finds a position. The second asks for marks."""
        message = "field 1000 is of a later release, and cannot be ignored"
        return call.error("invalid", message=message) if next(scans) == 1 else call.forward()

    gateway = node.url().removeprefix("http://")
    with FaultyGateway(gateway, scan=scan) as old:
        node.file.write_text(node.file.read_text().replace(gateway, old.address))
        assert node.run("export", "--to=out")["entities"] == 1
    assert next(scans) == 3


@pytest.mark.parametrize("option", ["--ignore=entity_", "--ignore=entity"])
def test_nor_is_an_attribute_that_is_ignored_under_either_name(node: Cluster, option: str) -> None:
    node.client().write(update("s/1").set(entity="kept", status="packed").as_of(5))
    node.run("export", "--to=out", "--prefix=s/", "--marks")
    node.run("import", "out/entities.parquet", "--key=entity", option)
    assert scanned(node, "s/")["1"][0] == {"entity": "kept", "status": "packed"}


@pytest.mark.parametrize(("unit", "at"), [("seconds", 1357639200), ("milliseconds", 1357639200000)])
def test_a_time_in_another_unit_is_refused_until_that_is_named(
    node: Cluster, unit: str, at: int
) -> None:
    arguments = "--key=id", "--prefix=s/", "--as-of=at"
    Path("monday.csv").write_text("id,status,at\n1,loaded,2013-01-07T10:00:00Z\n2,loaded,7\n")
    assert "monday.csv:3: " in failure(node, "import", "monday.csv", *arguments)
    Path("tuesday.csv").write_text(f"id,status,at\n1,delivered,{at}\n")
    assert f"--as-of-unit {unit}" in failure(node, "import", "tuesday.csv", *arguments)
    node.run("import", "tuesday.csv", *arguments, f"--as-of-unit={unit}")
    assert scanned(node, "s/") == {"1": ({"status": "delivered"}, {"status": 1357639200000000})}
