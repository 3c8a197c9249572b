"""Promise 9 holds for a request that was in doubt when its cluster was lost."""

from contextlib import suppress
from pathlib import Path

from meridian import TooOld, Unknown, update

from harness import Cluster
from known_issues import open_bug


@open_bug("outcome-cannot-be-settled", says="stamp is from another cluster", kind=Unknown)
def test_a_saved_id_is_settled_in_a_restored_cluster(tmp_path: Path) -> None:
    count = [update("gate/a1").add(scans=1)]
    with Cluster.alone(tmp_path / "old") as old, old.client() as client:
        saved = client.new_id("scanner-9", 42)
        first = client.write_if([], count, id=saved)
        old.run("backup", "--to", tmp_path / "backup")
    with Cluster.alone(tmp_path / "new") as new, new.client() as client:
        new.run("restore", "--no-erasures", "--from", tmp_path / "backup")
        with suppress(TooOld):
            assert client.write_if([], count, id=saved) == first
        assert client.get("gate/a1") == {"scans": 1}
