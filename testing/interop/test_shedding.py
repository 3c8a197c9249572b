"""What every client must do once a gateway has told it a level."""

from functools import partial

import pytest

from faulty_gateway import Call, Meddle
from harness import eventually
from test_scenarios import Failed, Scene, Script, command, failure, scene

__all__ = ["command", "scene"]


def busy(level: str) -> Meddle:
    return lambda call: call.with_level(call.forward(), level)


def test_a_shed_call_never_reaches_the_gateway(scene: Scene, own: str) -> None:
    writes = Script()
    client = scene.client(scene.faulty(read=busy("1000,0,0"), stamp=busy("1000,0,0"), write=writes))

    def is_shed_by_the_client() -> bool:
        """A client that was held up for a second has forgotten the level."""
        client.get(own)
        writes.calls = []
        try:
            client.write(own, timeout=0.4, n=1)
        except Failed as failed:
            return failed.message.endswith("(resource: cores)") and not writes.calls
        return False

    eventually("the client sheds a write", is_shed_by_the_client)


def test_a_shed_call_with_time_left_waits_and_tries_again(scene: Scene, own: str) -> None:
    client = scene.client(scene.faulty(read=busy("1000,0,0"), stamp=busy("1000,0,0")))
    client.get(own)
    assert client.write(own, n=1)


def test_a_transaction_is_marked_and_never_shed_once_it_has_read(scene: Scene, own: str) -> None:
    def goes_through_at_once() -> bool:
        script.first, script.calls = iter([busy("1000,1000,0")]), []
        client.transact(["add", own, "m", 1])
        client.transact(["get", own, "a"], ["get", own, "b"], ["increment", own, "n"])
        # A client that had waited to be admitted would have forgotten the level, and drawn nothing.
        return all(call.has_draw for call in script.calls[1:])

    script = Script(then=busy("1000,1000,1000"))
    client = scene.client(scene.faulty(read=script, transact=script, stamp=busy("0,0,0")))
    eventually("no call is held back", goes_through_at_once)
    stages = [call.stage for call in script.calls]
    assert stages[:4] == ["first", "first", "later", "later"] and "first" not in stages[4:]


@pytest.mark.parametrize("resource", ["cores", "stripes"])
def test_only_a_shed_call_is_given_up_half_way(scene: Scene, own: str, resource: str) -> None:
    def refuse(call: Call) -> bytes:
        return call.error("overloaded", message=f"busy (resource: {resource})", retry_after_ms=3200)

    script = Script(refuse)
    write = partial(scene.client(scene.faulty(write=script)).write, own, timeout=6, n=1)
    if resource == "cores":
        assert (failure(write, script), len(script.calls)) == ("refused", 1)
    else:
        assert write()
