"""The Python client, while the cluster's machines change."""

from contextlib import ExitStack, contextmanager, suppress

from meridian import Client, update

from harness import Cluster, Port, eventually, repeating


@contextmanager
def free_machine():
    """A node needs two ports in a row."""
    with ExitStack() as held:
        while True:
            first = held.enter_context(Port())
            with suppress(OSError):
                held.enter_context(Port(first.number + 1))
                break
        yield f"127.0.0.1:{first.number}"


def test_a_client_outlives_the_only_gateway_that_it_was_given(tmp_path):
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
