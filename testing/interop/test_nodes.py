"""The Python client, while the cluster's machines change."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from meridian import Client, update

from harness import BINARY, Cluster, Port, Process, eventually, repeating


@contextmanager
def free_machine() -> Iterator[str]:
    """A node needs two ports in a row."""
    with ExitStack() as held:
        while True:
            first = held.enter_context(Port())
            with suppress(OSError):
                held.enter_context(Port(first.number + 1))
                break
        yield f"127.0.0.1:{first.number}"


def test_a_client_outlives_the_only_gateway_that_it_was_given(tmp_path: Path) -> None:
    with (
        Cluster.demo(tmp_path) as demo,
        free_machine() as machine,
        Client(demo.url("west-2"), timeout=30) as client,
    ):
        with repeating(lambda: client.write(update("depot/1").set(open=True))):
            demo.run("node", "replace", "west-2", machine)
            log = demo.dir / "west-2.log"
            eventually("the old node stops", lambda: "this node has stopped" in log.read_text())
        client.write(update("depot/1").set(open=False))
        assert client.get("depot/1") == {"open": False}


def test_a_demo_joins_a_node_that_was_killed_before_it_started(tmp_path: Path) -> None:
    with Cluster.demo(tmp_path) as demo, free_machine() as machine:
        add = ["node", "add", f"east={machine}", "--spare"]
        with Process([BINARY, *add, "--cluster", demo.file], tmp_path / "add.log") as adding:
            adding.until_logged("--join")
            with demo.fault("kill", "east-4"):
                adding.kill()
        demo.run(*add)
        assert "error:" not in (demo.dir / "east-4.log").read_text()
