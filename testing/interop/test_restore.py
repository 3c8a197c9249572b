"""A restore gives exactly what was asked for, or says why not."""

# mypy: allow-untyped-defs

import subprocess
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path

from harness import BINARY, PATIENCE, ROOT, Cluster, Process
from test_backup import KEYS, call, meridian, refusal
from test_backup_faults import meddled, trim
from test_postgres import Small


def write(cluster, n):
    return call(cluster, "write", entity=KEYS[0], set={"n": n})["position"]


def test_a_position_that_the_log_skipped_or_lost_is_not_restored(tmp_path):
    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        first, lost = write(old, 1), write(old, 2)
        old.run("backup", "--to", tmp_path / "first")
        new.run("restore", "--no-erasures", "--from", tmp_path / "first", "--at", str(first))
        last = write(new.restart(), 3)
        new.run("backup", "--to", tmp_path / "second")
    restore = (
        "restore",
        "--no-erasures",
        "--from",
        tmp_path / "second",
        "--dir",
        tmp_path / "third",
        "--at",
    )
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
        restore = "restore", "--no-erasures", "--from", tmp_path / "backup", "--cluster", new.file
        at = meridian(*restore)["position"]
        condition = {"entity": KEYS[0], "attribute": "n", "equals": 5}
        assert call(new, "transact", conditions=[condition], writes=[])["outcome"] == "declined"
        assert meridian(*restore)["position"] == at
        write(new, 2)
        assert "has taken writes since" in refusal(*restore)


def test_the_backup_of_an_empty_cluster_restores(tmp_path):
    with Cluster.alone(tmp_path / "old") as old:
        old.run("backup", "--to", tmp_path / "backup")
        assert meridian("backup", "--check", tmp_path / "backup")["position"] == 0
        assert (
            old.run("restore", "--no-erasures", "--from", tmp_path / "backup")["restored_through"]
            == 0
        )
        write(old, 1)
        assert "not empty" in refusal(
            "restore", "--no-erasures", "--from", tmp_path / "backup", "--cluster", old.file
        )


def restored(old, folder, *words):
    """The next generation of a lone node, which has yet to be started."""
    new = Cluster.alone(folder)
    old.run("backup", "--to", folder / "backup")
    answer = meridian(
        "restore", "--no-erasures", "--from", folder / "backup", "--dir", new.dir, *words
    )
    assert "error" not in answer
    return new


def outcome(answer):
    return answer["error"]["code"] if "error" in answer else answer.get("outcome", "ok")


def test_gaps_outlast_any_number_of_restores(tmp_path):
    with Cluster.alone(tmp_path / "0") as old:
        first = write(old, 1)
        second, lost = write(old.restart(), 2), write(old, 3)
        new = restored(old, tmp_path / "1", "--at", second)
    kept, missing = [first - 1, first, second - 1, second], [5, first + 1, second - 2, lost]
    for generation in "234":
        with new as old:
            reads = [outcome(call(old, "read", entities=KEYS, at=at)) for at in kept + missing]
            assert reads == ["ok"] * len(kept) + ["invalid"] * len(missing)
            kept.append(write(old, 4))
            missing.append(write(old, 5))
            new = restored(old, tmp_path / generation, "--at", kept[-1])


def test_the_position_before_a_restores_entry_stays_skipped(tmp_path):
    with Cluster.alone(tmp_path / "0") as old:
        write(old, 1)
        new, entries = restored(old, tmp_path / "1"), []
    for generation in "234":
        with new as old:
            entries.append(
                old.run("restore", "--no-erasures", "--from", old.dir.parent / "backup")["position"]
            )
            for at in entries:
                reads = [outcome(call(old, "read", entities=KEYS, at=it)) for it in (at - 1, at)]
                assert reads == ["invalid", "ok"]
            new = restored(old, tmp_path / generation)
    words = "restore", "--no-erasures", "--from", tmp_path / "4/backup", "--dir", tmp_path / "past"
    assert f"to {entries[0]}:" in refusal(*words, "--at", entries[0] - 1)


def pay(cluster, sequence, **stamp):
    writes = [{"entity": KEYS[0], "add": {"n": 100}}]
    key = {"client": "till", "sequence": sequence} | stamp
    return call(cluster, "transact", id=key, writes=writes)


def test_a_request_with_no_stamp_does_not_run_again_after_any_number_of_restores(tmp_path):
    def scan(cluster, sequence):
        key = {"client": "depot", "sequence": sequence}
        return call(cluster, "write", id=key, entity=KEYS[1], set={"n": 1}, ack="regional")

    new = Cluster.alone(tmp_path / "0")
    for sequence in 1, 2, 3:
        with new as old:
            resends = [send(old, earlier) for earlier in range(1, sequence) for send in (scan, pay)]
            assert [outcome(it) for it in resends] == ["too_old"] * len(resends)
            assert [outcome(send(old, sequence)) for send in (scan, pay)] == ["ok", "committed"]
            paid = call(old, "read", entities=KEYS, latest=True)["entities"][KEYS[0]]["n"]
            assert paid["value"] == 100 * sequence
            new = restored(old, tmp_path / str(sequence))


def test_a_request_that_the_retention_has_deleted_does_not_run_again_after_a_restore(tmp_path):
    with Cluster.alone(tmp_path / "old") as old:
        pay(old, 1)
        old.run("backup", "--to", tmp_path / "makes-a-save")
        old.run("retention", "set", "1s")
        trim(old, old.dir / "archive-0")
        write(old, 0)
        with restored(old, tmp_path / "new") as new:
            assert outcome(pay(new, 1)) == "too_old"
            stamp = call(new, "read", entities=KEYS)["stamp"]
            assert outcome(pay(new, 2, stamp=stamp)) == "committed"


def test_a_history_that_is_ahead_of_the_clocks_restores_and_its_times_never_fall(tmp_path):
    source, steps = ROOT / "crates/cli/tests/processes/stepped_date.c", tmp_path / "steps"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "date.so", source], check=True)
    env = {"LD_PRELOAD": str(tmp_path / "date.so"), "STEPS": str(steps)}
    with Cluster.alone(tmp_path / "ahead", env=env) as old:
        write(old, 0)
        with steps.open("wb") as seconds:
            seconds.truncate(365 * 86_400)
        write(old.restart(), 1)
        second = restored(old, tmp_path / "second")
        words = (
            "restore",
            "--no-erasures",
            "--from",
            tmp_path / "second/backup",
            "--dir",
            tmp_path / "now",
        )
        assert "use --at" in refusal(*words, "--at-time", datetime.now(UTC).isoformat())
        lost = write(old, 2)
    with second:
        # A restart must still leap past any position that it may have lost.
        assert write(second, 3) + 100_000 < write(second.restart(), 4)
        assert outcome(call(second, "read", entities=KEYS, at=lost)) == "invalid"
        with restored(second, tmp_path / "third") as third:
            write(third, 5)
            times = [it["time"] for it in call(third, "history", entity=KEYS[0])["changes"]]
    assert (len(times), times) == (5, sorted(times))


def test_a_folder_that_was_started_without_the_backups_attributes_is_refused(tmp_path):
    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path, attributes="") as bare:
        write(old, 1)
        old.run("backup", "--to", tmp_path / "backup")
    assert "other attributes" in refusal(
        "restore", "--no-erasures", "--from", tmp_path / "backup", "--dir", bare.dir
    )


def test_other_indexes_leave_the_transactional_list_alone(tmp_path):
    with Cluster.alone(tmp_path / "old") as old:
        write(old, 1)
        old.run("backup", "--to", tmp_path / "backup")
    for option, listed in [("ordered", '["holder", "slot", "truck"]'), ("transactional", '["n"]')]:
        folder = tmp_path / option
        meridian(
            "restore",
            "--no-erasures",
            "--from",
            tmp_path / "backup",
            "--dir",
            folder,
            f"--{option}=n",
        )
        assert f"transactional = {listed}" in (folder / "cluster.toml").read_text()


def test_a_restore_names_a_copy_that_does_not_take_the_backup(tmp_path):
    def hold(request, forward):
        if request.path.endswith("/stage"):
            restore.until_logged("is not taking the backup")
        return forward()

    with Cluster.alone(tmp_path / "old") as old, Cluster.alone(tmp_path / "new") as new:
        write(old, 1)
        old.run("backup", "--to", tmp_path / "backup")
        with meddled(new, hold, tmp_path) as file:
            command = [
                BINARY,
                "restore",
                "--no-erasures",
                "--from",
                tmp_path / "backup",
                "--cluster",
                file,
            ]
            restore = Process(command, tmp_path / "restore.log")
            with restore:
                assert restore.child.wait(PATIENCE) == 0


def test_a_restore_names_the_copies_that_do_not_answer(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path / "old", attributes="") as old:
        write(old, 1)
        old.run("backup", "--to", tmp_path / "backup")
    with ExitStack() as stack:
        new = Small(tmp_path / "new", stack, "")
        spare = new.add("spare", roles=["archive/0"])
        new.describe(["main", "spare"])
        for node in new.main, spare:
            stack.enter_context(node)
        new.run("init", "--found")
        spare.kill()
        words = (
            BINARY,
            "restore",
            "--no-erasures",
            "--from",
            tmp_path / "backup",
            "--cluster",
            new.file,
        )
        command = [str(word) for word in words]
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert done.returncode == 0, done.stderr
    assert "not in every copy" in done.stderr
    assert "spare" in done.stderr
