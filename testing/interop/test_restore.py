"""A restore gives exactly what was asked for, or says why not."""

# mypy: allow-untyped-defs

from harness import Cluster
from test_backup import KEYS, call, meridian, refusal


def write(cluster, n):
    return call(cluster, "write", entity=KEYS[0], set={"n": n})["position"]


def test_a_position_that_the_log_skipped_or_lost_is_not_restored(tmp_path):
    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        first, lost = write(old, 1), write(old, 2)
        old.run("backup", "--to", tmp_path / "first")
        new.run("restore", "--from", tmp_path / "first", "--at", str(first))
        last = write(new.restart(), 3)
        new.run("backup", "--to", tmp_path / "second")
    restore = "restore", "--from", tmp_path / "second", "--dir", tmp_path / "third", "--at"
    assert f"goes from {first} to" in refusal(*restore, lost)
    assert f"to {last}:" in refusal(*restore, last - 2)
    for early in 0, 5, first - 1:
        assert f"first entry is at {first}" in refusal(*restore, early)
    assert not (tmp_path / "third").exists()
    assert meridian(*restore, last - 1)["restored_through"] == last - 1


def test_a_restore_is_not_repeated_over_later_writes(tmp_path):
    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        write(old, 1)
        old.run("backup", "--to", tmp_path / "backup")
        restore = "restore", "--from", tmp_path / "backup", "--cluster", new.file
        assert meridian(*restore)["position"] == meridian(*restore)["position"]
        write(new, 2)
        assert "has taken requests since" in refusal(*restore)


def test_the_backup_of_an_empty_cluster_restores(tmp_path):
    with Cluster.alone(tmp_path / "old") as old:
        old.run("backup", "--to", tmp_path / "backup")
        assert meridian("backup", "--check", tmp_path / "backup")["position"] == 0
        assert old.run("restore", "--from", tmp_path / "backup")["restored_through"] == 0
        write(old, 1)
        assert "not empty" in refusal(
            "restore", "--from", tmp_path / "backup", "--cluster", old.file
        )
