"""An import, or a revocation, that exits with 0 has done what its user meant."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from meridian import update

from harness import BINARY, PATIENCE, Cluster
from test_transfer import failure, values
from test_transfer import own_folders as own_folders


@pytest.fixture
def node(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster.alone(tmp_path / "node") as node:
        yield node


def run(*words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BINARY, *words], capture_output=True, text=True, timeout=PATIENCE)


def test_an_import_with_a_bad_row_writes_nothing_when_it_is_run_again(node: Cluster) -> None:
    Path("a.csv").write_text("id,status\n1,booked\n,booked\n")
    arguments = "import", "a.csv", "--key=id", "--prefix=s/"
    assert "a.csv:3" in failure(node, *arguments)
    node.client().write(update("s/1").set(status="delivered"))
    assert "a.csv:3" in failure(node, *arguments)
    assert values(node, "s/") == {"1": {"status": "delivered"}}
    for _ in range(2):
        assert "a.csv:3" in failure(node, *arguments, "--restart")
    assert values(node, "s/") == {"1": {"status": "booked"}}


def test_a_file_whose_contents_come_back_is_written_again(node: Cluster) -> None:
    for state in "open", "closed", "open":
        Path("a.csv").write_text(f"id,state\n1,{state}\n,a total\n")
        assert "a.csv:3" in failure(node, "import", "a.csv", "--key=id", "--prefix=s/")
        assert values(node, "s/") == {"1": {"state": state}}


def test_an_import_that_other_contents_have_overtaken_does_not_go_on(node: Cluster) -> None:
    arguments = "import", "a.csv", "--key=id", "--prefix=s/"
    Path("a.csv").write_text("id,state\n1,open\n")
    # With its result lost, it stays unfinished.
    with Path("/dev/full").open("w") as full:
        subprocess.run([BINARY, *arguments, "--cluster", node.file], stdout=full, timeout=PATIENCE)
    assert values(node, "s/") == {"1": {"state": "open"}}
    Path("a.csv").write_text("id,state\n1,closed\n")
    node.run(*arguments)
    Path("a.csv").write_text("id,state\n1,open\n")
    assert "imported with other contents" in failure(node, *arguments)
    node.run(*arguments, "--restart")
    assert values(node, "s/") == {"1": {"state": "open"}}


def test_an_import_that_has_left_out_erased_keys_cannot_go_on_as_if_it_had_not(
    node: Cluster,
) -> None:
    node.run("erase", "s/1")
    Path("a.csv").write_text("id,n\n1,1\n2,2\n,a total\n")
    arguments = "import", "a.csv", "--key=id", "--prefix=s/"
    assert "a.csv:4" in failure(node, *arguments)
    assert "begun without --write-erased" in failure(node, *arguments, "--write-erased")
    assert "a.csv:4" in failure(node, *arguments, "--write-erased", "--restart")
    assert values(node, "s/") == {"1": {"n": 1}, "2": {"n": 2}}


@pytest.mark.parametrize("column", ["name", "truck"])
def test_an_import_leaves_out_erased_keys_unless_it_is_told(node: Cluster, column: str) -> None:
    """`truck` needs a transaction. Some calls have no other row, and some have."""
    Path("a.csv").write_text(f"id,{column}\n" + "".join(f"{it},x\n" for it in range(80)))
    erased = [f"p/{it}" for it in range(0, 80, 2)]
    node.client().write_many([update(key).set(n=1) for key in erased])
    node.run("erase", *erased)
    arguments = "import", "a.csv", "--key=id", "--prefix=p/"
    counts = node.run(*arguments)
    assert (counts["rows"], counts["erased_rows"]) == (40, 40)
    assert set(values(node, "p/")) == {str(it) for it in range(1, 80, 2)}
    assert node.run(*arguments, "--write-erased")["rows"] == len(values(node, "p/")) == 80


def test_codes_that_look_like_numbers_do_not_replace_text(node: Cluster) -> None:
    Path("monday.csv").write_text("id,postcode,tariff\n1,01067,0303.11\n")
    Path("tuesday.csv").write_text("id,postcode,tariff\n2,80331,8471.30\n")
    node.run("import", "monday.csv", "--key=id", "--prefix=p/")
    arguments = "import", "tuesday.csv", "--key=id", "--prefix=p/"
    refusal = failure(node, *arguments)
    assert '"postcode", as in "p/1"; "tariff", as in "p/1"' in refusal
    assert '"8471.30", and if its last 0 matters' in refusal
    assert set(values(node, "p/")) == {"1"}
    node.run(*arguments, "--text=tariff", "--retype=postcode")
    assert values(node, "p/")["2"] == {"postcode": 80331, "tariff": "8471.30"}


@pytest.fixture(scope="module")
def secured(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster.demo(tmp_path_factory.mktemp("secured"), "--secure") as demo:
        yield demo


def test_an_import_needs_a_token_that_can_tell_what_was_erased(secured: Cluster) -> None:
    Path("a.csv").write_text("id,n\np/1,1\n")
    for name, rights in [("blind", []), ("reader", ["--read=p/"])]:
        Path(name).write_text(secured.run("token", name, "--write=p/", *rights)["token"])
    arguments = "import", "a.csv", "--key=id", "--json", f"--cluster={secured.file}"
    refused = run(*arguments, "--token-file=blind")
    assert refused.returncode == 1 and "--write-erased" in refused.stdout + refused.stderr
    for options in [["--token-file=reader"], ["--token-file=blind", "--write-erased"]]:
        assert json.loads(run(*arguments, *options).stdout)["rows"] == 1


def test_revoking_a_name_that_has_had_no_token_fails_and_lists_the_holders(
    secured: Cluster,
) -> None:
    secured.run("token", "depot-17", "--read=")
    assert "depot-17" in failure(secured, "secrets", "revoke", "Depot-17")
    secured.run("secrets", "revoke", "depot-17")


def test_an_export_of_a_blank_key_imports(node: Cluster) -> None:
    node.client().write(update(" ").set(n=1))
    node.run("export", "--to=out")
    node.run("import", "out/entities.parquet", "--key=entity", "--prefix=copy/")
    assert values(node, "copy/") == {" ": {"n": 1}}
