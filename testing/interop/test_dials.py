"""How often the clients that use HTTP dial, while gateways or resolvers are slow or silent."""

import asyncio
import threading
import time
from pathlib import Path

import pytest
from meridian import AsyncClient, Client, Refused, update

from faulty_gateway import Call, Meddle
from harness import PATIENCE, eventually
from test_scenarios import Scene, Script, command, scene, start_driver
from tools import output

__all__ = ["command", "scene"]

over_http = pytest.mark.parametrize("command", ["go", "java", "python"], indirect=True)


def silent(scene: Scene) -> Meddle:
    def stay_silent(_: Call) -> None:
        ended.wait()

    ended = threading.Event()
    scene.stack.callback(ended.set)
    return stay_silent


def region(scene: Scene, size: int, meddle: Meddle) -> tuple[str, list[Script]]:
    scripts = [Script(then=meddle) for _ in range(size)]
    return ",".join(scene.faulty(other=it) for it in scripts), scripts


@over_http
def test_a_client_grows_patient_before_it_has_tried_every_slow_gateway(
    scene: Scene, own: str
) -> None:
    def slowly(call: Call) -> bytes:
        time.sleep(2)
        return call.forward()

    gateways, scripts = region(scene, 12, slowly)
    assert scene.client(gateways).get(own) is None
    assert sum(bool(it.calls) for it in scripts) < 12


@over_http
def test_a_large_region_that_is_silent_is_left_after_three_gateways(scene: Scene, own: str) -> None:
    gateways, scripts = region(scene, 12, silent(scene))
    assert scene.client(gateways, scene.direct("west-1")).get(own) is None
    assert sum(bool(it.calls) for it in scripts) < 12


@over_http
def test_waiting_calls_do_not_each_dial_the_next_silent_gateway(scene: Scene, own: str) -> None:
    gateways, scripts = region(scene, 3, silent(scene))
    client = scene.client(gateways, scene.direct("west-1"))
    client.do("get_at_once", entities=[f"{own}{n}" for n in range(32)])
    reads = [sum(call.kind == "read" for call in it.calls) for it in scripts]
    assert sorted(reads)[:2] == [0, 0]


@pytest.fixture(scope="module")
def slow_resolver(tmp_path_factory: pytest.TempPathFactory) -> str:
    library = tmp_path_factory.mktemp("resolver") / "slow.so"
    output("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_resolver.c"))
    return str(library)


# Go has a resolver of its own, which ends with the call's context.
@pytest.mark.parametrize("command", ["java", "python", "rust"], indirect=True)
def test_a_call_moves_on_while_a_name_is_being_looked_up(
    scene: Scene, own: str, slow_resolver: str
) -> None:
    regions = f"localhost:{scene.faulty().partition(':')[2]}", scene.direct("west-1")
    client = start_driver(scene.command, scene.stack, *regions, LD_PRELOAD=slow_resolver)
    assert {client.write(own, n=1): 1} == scene.history(own)


@over_http
def test_a_gateway_is_reached_by_its_name(scene: Scene, own: str) -> None:
    assert scene.client(f"localhost:{scene.faulty().partition(':')[2]}").get(own) is None


@pytest.mark.parametrize("command", ["python"], indirect=True)
@pytest.mark.parametrize("is_async", [False, True])
def test_python_keeps_a_send_whose_gateway_is_slow_but_running(
    scene: Scene, own: str, is_async: bool
) -> None:
    """A send that was given up would leave doubt, and the refusal would be reported as unknown."""

    def refuse_once_probed(call: Call) -> bytes:
        eventually("the gateway is probed twice", lambda: len(probes.calls) > 1)
        return call.error("overloaded", retry_after_ms=200_000)

    probes, sends = Script(), Script(then=refuse_once_probed)
    address, add = scene.faulty(livez=probes, transact=sends), [update(own).add(n=1)]
    with pytest.raises(Refused):
        if is_async:
            asyncio.run(AsyncClient(address, timeout=PATIENCE).write_if([], add))
        else:
            Client(address, timeout=PATIENCE).write_if([], add)
    assert len(sends.calls) == 1
