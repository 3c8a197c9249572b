"""A backup, and any cluster that is restored from it, refuse the times of undated entries."""

import subprocess
from datetime import UTC, datetime, timedelta
from pathlib import Path

import httpx

from harness import PATIENCE, ROOT, Cluster, eventually
from test_backup import KEYS, call, meridian, refusal
from test_restore import restored, write

UNDATED = "no quorum of hubs agreed"


def stepped_date(steps: Path) -> dict[str, str]:
    """The environment of a node whose date is ahead by a second for each byte of `steps`."""
    library, source = steps.with_suffix(".so"), ROOT / "crates/cli/tests/processes/stepped_date.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return {"LD_PRELOAD": str(library), "STEPS": str(steps)}


def now(plus: int = 0) -> str:
    return (datetime.now(UTC) + timedelta(seconds=plus)).isoformat()


def position_at(cluster: Cluster, time: str) -> int | None:
    """`None` if that time is in an undated span."""

    def attempt() -> httpx.Response | None:
        body = {"entities": KEYS, "at_time": time}
        answer = httpx.post(f"{cluster.url()}/v1/read", json=body, timeout=PATIENCE)
        return answer if answer.is_success or UNDATED in answer.text else None

    position: int | None = eventually("the log has passed it", attempt).json().get("position")
    return position


def test_undated_times_are_refused_after_any_number_of_restores(tmp_path: Path) -> None:
    steps = tmp_path / "steps"
    steps.write_bytes(bytes(4))
    with Cluster.alone(tmp_path / "old", env=stepped_date(steps)) as old:
        first, before = write(old, 0), now(plus=4)
        # The times that the step goes back over are given up, so `before` must be earlier.
        assert position_at(old, now(plus=9)) == first
        # The date goes back, so writes are undated until it has caught up.
        steps.write_bytes(b"")
        second = write(old, 1)
        changes = call(old, "history", entity=KEYS[0], latest=True)["changes"]
        undated, after = changes[-1]["time"], now(plus=6)
        assert undated.endswith("99999Z")
        assert [position_at(old, time) for time in (after, undated)] == [second, None]
        new = restored(old, tmp_path / "1")
    for generation in "23":
        words = (
            "restore",
            "--no-erasures",
            "--from",
            new.dir.parent / "backup",
            "--dir",
            new.dir.parent / "past",
        )
        assert f"from position {first} to {second}" in refusal(*words, "--at-time", undated)
        assert meridian(*words, "--at-time", before)["restored_through"] == first
        with new as old:
            assert [position_at(old, time) for time in (before, undated)] == [first, None]
            new = restored(old, tmp_path / generation)


def test_a_restore_from_before_a_leap_leaves_its_undated_entries_behind(tmp_path: Path) -> None:
    steps = tmp_path / "steps"
    with Cluster.alone(tmp_path / "old", env=stepped_date(steps)) as old:
        old.run("retention", "set", "1d")
        first = write(old, 0)
        steps.write_bytes(bytes(3_600))
        write(old, 1)
        steps.write_bytes(b"")
        write(old, 2)
        assert "retention deletes no more" in str(old.run("status")["findings"])
        with restored(old, tmp_path / "new", "--at", first) as new:
            assert write(new, 3) == position_at(new, now())


def test_a_restore_refuses_a_time_that_is_followed_by_a_future_one(tmp_path: Path) -> None:
    steps, backup = tmp_path / "steps", tmp_path / "backup"
    with Cluster.alone(tmp_path / "old", env=stepped_date(steps)) as old:
        write(old, 0)
        steps.write_bytes(bytes(3_600))
        write(old, 1)
        old.run("backup", "--to", backup)
    words = "restore", "--no-erasures", "--from", backup, "--dir", tmp_path / "past", "--at-time"
    assert "has not come yet" in refusal(*words, now())
