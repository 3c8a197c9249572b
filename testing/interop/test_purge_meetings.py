"""A purge meets a region that is cut off, an object in cold storage, and a backup."""

from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from meridian import update

from harness import Cluster, eventually, settled
from servers import S3, Proxy
from test_backup import refusal
from test_backup_faults import PULL, meddled
from test_cold_storage import Lifecycle
from test_purge import Secret, fails, is_healthy


def test_a_purge_waits_for_a_region_that_is_cut_off_whose_backlog_writes_the_entity_again(
    tmp_path: Path,
) -> None:
    erased = Secret()
    with Cluster.demo(tmp_path, "--empty") as demo:
        east, west = demo.client("east"), demo.client("west")
        settled(west, lambda: west.write(update("person/7").set(email=erased.value)))
        demo.run("verify")
        with demo.fault("cut", "west"):
            settled(east, lambda: east.erase("person/7"))
            west.write_regional(update("person/7").set(seen=1))
            eventually("the cut is noticed", lambda: not is_healthy(demo))
            assert "west is down or cut off" in fails(demo, "purge", "--through", "now")
        eventually("it has rejoined", lambda: is_healthy(demo))
        assert erased.files_in(demo.dir)
        assert "old values: person/7" in fails(demo, "purge", "--through", "now")
        assert erased.files_in(demo.dir) == set()
        (tmp_path / "reused").write_text('{"entity": "person/7"}')
        status = demo.run("erasure", "status", "--vouch", tmp_path / "reused")
        assert (status["unpurged"], status["written_again"]) == (0, ["person/7"])
        assert west.read(["person/7"], latest=True)["person/7"] == {"seen": 1}


def test_a_cold_object_fails_a_purge_until_it_is_restored(
    s3: S3, own: str, tmp_path: Path, stack: ExitStack
) -> None:
    erased, lifecycle, url = Secret(), Lifecycle(), f"s3://{s3.BUCKET}/{own.rstrip('/')}"
    env = s3.env | {
        "AWS_ENDPOINT": f"http://{stack.enter_context(Proxy(s3.url, lifecycle)).address}"
    }
    node = stack.enter_context(Cluster.alone(tmp_path, "--archive", url, env=env))
    node.client().write(update("person/7").set(email=erased.value))
    node.run("backup", "--to", tmp_path / "makes-a-save")
    node.client().erase("person/7")
    lifecycle.cold = min(key for key in erased.keys_in(s3, own) if key.endswith(".parquet"))
    assert lifecycle.cold.split("/")[-1] in fails(node, "purge", "--through", "now")
    assert node.run("erasure", "status")["unpurged"] == 1
    lifecycle.cold = None
    assert node.run("purge", "--through", "now")["purged"] == 1
    node.kill()
    assert erased.keys_in(s3, own) == set() and erased.files_in(node.dir) == set()


def test_a_backup_that_spans_the_switch_to_a_purged_archive_fails(tmp_path: Path) -> None:
    def purge_after_the_first_pull(request: Any, forward: Callable[[], object]) -> object:
        answer = forward()
        if request.path == PULL and not purges:
            purges.append(node.run("purge", "--through", "now"))
        return answer

    purges: list[object] = []
    with Cluster.alone(tmp_path) as node:
        node.client().write(update("person/7").set(name="Ada"))
        node.client().erase("person/7")
        with meddled(node, purge_after_the_first_pull, tmp_path) as file:
            said = refusal("backup", "--cluster", file, "--to", tmp_path / "backup")
    assert purges and "purged meanwhile" in said
