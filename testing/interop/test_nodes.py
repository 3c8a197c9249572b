"""The Python client, while the cluster's machines change."""

from pathlib import Path

from meridian import Client, update

from addresses import own_address
from harness import BINARY, Cluster, Process, eventually, repeating


def test_a_client_outlives_the_only_gateway_that_it_was_given(tmp_path: Path) -> None:
    with (
        Cluster.demo(tmp_path) as demo,
        Client(demo.url("west-2"), timeout=30) as client,
    ):
        with repeating(lambda: client.write(update("depot/1").set(open=True))):
            demo.run("node", "replace", "west-2", own_address())
            log = demo.dir / "west-2.log"
            eventually("the old node stops", lambda: "this node has stopped" in log.read_text())
        client.write(update("depot/1").set(open=False))
        assert client.get("depot/1") == {"open": False}


def test_a_demo_joins_a_node_that_was_killed_before_it_started(tmp_path: Path) -> None:
    with Cluster.demo(tmp_path) as demo:
        add = ["node", "add", f"east={own_address()}", "--spare"]
        with Process([BINARY, *add, "--cluster", demo.file], tmp_path / "add.log") as adding:
            adding.until_logged("--join")
            with demo.fault("kill", "east-4"):
                adding.kill()
        demo.run(*add)
        assert "error:" not in (demo.dir / "east-4.log").read_text()
