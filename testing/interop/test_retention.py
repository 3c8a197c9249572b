"""History that is past the retention goes, and nothing else does."""

import os
import shutil
import subprocess
from pathlib import Path

import httpx

from harness import BINARY, PATIENCE, Cluster, eventually, repeating
from test_backup import KEYS, answers, call, changer, meridian, refusal
from test_docs import examples


def floor(cluster: Cluster, key: str = KEYS[0]) -> int:
    changes = call(cluster, "history", entity=key, limit=1)["changes"]
    return sum(change["position"] for change in changes if change.get("forgotten"))


def test_what_is_forgotten_gets_a_typed_answer_and_the_rest_is_exact(tmp_path: Path) -> None:
    env = os.environ | {"PATH": f"{BINARY.parent}{os.pathsep}{os.environ['PATH']}"}
    with Cluster.alone(tmp_path / "old") as node:
        [script] = examples("docs/operations/retention.md", "sh")
        subprocess.run(["sh", "-ec", script], env=env, cwd=node.dir, check=True, timeout=PATIENCE)
        assert node.run("retention", "show") == {"retention_s": 90 * 86_400}
        node.load(100)
        first = call(node, "write", entity=KEYS[0], set={"note": os.urandom(200_000).hex()})
        time = call(node, "history", entity=KEYS[0])["changes"][-1]["time"]
        node.run("backup", "--to", tmp_path / "overtaken")
        for _ in range(10):
            changer(node, None, [])()
        last = call(node, "write", entity=KEYS[0], set={"note": "short"})["position"]
        state, hits = answers(node)["read"], call(node, "search", where={"status": "late"})

        node.run("retention", "set", "1s")
        eventually("it is forgotten", lambda: floor(node) == last)
        later = call(node, "write", entity="other", set={"n": 1})["position"]
        for snapshot in {"at": first["position"]}, {"at_time": time}:
            read = call(node, "read", entities=KEYS, **snapshot)
            # The key-value store keeps its own few minutes.
            assert read.get("position") == first["position"] or read["error"]["code"] == "too_old"
            assert call(node, "history", entity=KEYS[0], **snapshot)["error"]["code"] == "too_old"
        history = [it for page in node.client().history("other", limit=1) for it in page.items]
        assert [(it.position, it.forgotten) for it in history] == [(last, True), (later, False)]
        overtaken = "backup", "--cluster", node.file, "--to", tmp_path / "overtaken"
        assert "has forgotten" in refusal(*overtaken)
        assert meridian("backup", "--check", overtaken[-1])["position"] == first["position"]
        node.run("backup", "--to", tmp_path / "backup")
        assert sum(it.stat().st_size for it in node.dir.glob("archive-0/**/*.parquet")) < 100_000

    new = Cluster.alone(tmp_path / "new")
    restore = "restore", "--no-erasures", "--from", tmp_path / "backup", "--dir", new.dir
    assert "starts at" in refusal(*restore, "--at", first["position"])
    meridian(*restore)
    shutil.rmtree(tmp_path / "backup")
    with new:
        assert (answers(new)["read"], floor(new)) == (state, last)
        assert call(new, "search", where={"status": "late"})["entities"] == hits["entities"]
        assert call(new, "read", entities=KEYS, at=first["position"])["error"]["code"] == "too_old"
        assert new.run("verify")["agree"]


def test_copies_that_forget_at_their_own_pace_agree_under_load_and_faults(tmp_path: Path) -> None:
    acked: list[int] = []
    with Cluster.demo(tmp_path, "--empty") as demo:
        demo.run("retention", "set", "2s")
        with repeating(*(changer(demo, region, acked) for region in ("east", "west"))):
            for kind, target in ("kill", "east/archive"), ("wipe", "west/archive"):
                before = floor(demo)
                eventually("more is forgotten", lambda before=before: floor(demo) > before)
                with demo.fault(kind, target):
                    pass
                eventually("the demo is healthy", demo.is_healthy)
                assert demo.run("verify")["agree"]


def test_a_bare_node_that_has_a_retention_restarts_on_another_port(tmp_path: Path) -> None:
    first, second = Cluster.alone(tmp_path), Cluster.alone(tmp_path)
    with first:
        first.run("retention", "set", "90d")
    with second:
        assert second.run("retention", "set", "1h") == {"retention_s": 3_600}
        second.run("write", "a", "n=1")
        assert second.url() in httpx.get(f"{second.url()}/v1/gateways", timeout=PATIENCE).text
