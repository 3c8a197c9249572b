"""What every client must do once a gateway has told it a level."""

import time
from functools import partial

from faulty_gateway import Call, Meddle
from harness import PATIENCE, eventually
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
        calls = script.calls[:]
        # There are more if the client was held up, and sent one again.
        if len(calls) > 5:
            return False
        stages = [call.stage for call in calls]
        assert stages[:4] == ["first", "first", "later", "later"] and "first" not in stages[4:]
        # A client that had waited to be admitted would have forgotten the level, and drawn nothing.
        return all(call.has_draw for call in calls[1:])

    script = Script(then=busy("1000,1000,1000"))
    client = scene.client(scene.faulty(read=script, transact=script, stamp=busy("0,0,0")))
    eventually("no call is held back", goes_through_at_once)


def test_a_shed_call_is_not_tried_again_in_the_second_half_of_its_time(
    scene: Scene, own: str
) -> None:
    def shed(call: Call) -> bytes:
        wait_ms = int(600 * PATIENCE)
        return call.error("overloaded", message="busy (resource: cores)", retry_after_ms=wait_ms)

    script = Script(shed)
    client = scene.client(scene.faulty(write=script))
    assert (failure(partial(client.write, own, n=1)), len(script.calls)) == ("refused", 1)


def test_a_call_that_is_refused_for_another_resource_is_tried_again_then(
    scene: Scene, own: str
) -> None:
    timeout, wait = 4, 2.1

    def refuse(call: Call) -> bytes:
        message = "busy (resource: stripes)"
        return call.error("overloaded", message=message, retry_after_ms=int(1_000 * wait))

    def is_served() -> bool:
        script.first, script.calls, began = iter([refuse]), [], time.monotonic()
        try:
            return bool(client.write(own, timeout, n=1)) and len(script.calls) > 1
        except Failed as failed:
            had_time = time.monotonic() - began + 1.5 * wait < timeout
            assert not had_time, f"it gave up early: {failed.message}"
            return False

    script = Script()
    client = scene.client(scene.faulty(write=script))
    eventually("the write is tried again, and served", is_served)
