"""A request that stays open does not make the cluster keep all of its client's later outcomes."""

from types import SimpleNamespace

import pytest
from meridian import Client, _session, update


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch) -> SimpleNamespace:
    """The session's time, which moves only when a test sets `now`."""
    stopped = SimpleNamespace(now=0.0)
    stopped.monotonic = lambda: stopped.now
    monkeypatch.setattr(_session, "time", stopped)
    return stopped


def test_a_spare_name_is_used_only_while_a_request_is_both_old_and_far_behind(
    clock: SimpleNamespace,
) -> None:
    def next_id() -> tuple[str, int, int]:
        id = client.prepare_write(update("e").set(n=1))._body["id"]
        return id["client"], id["sequence"], id["settled_below"]

    client = Client("unused:1")
    old = client._session.reserve(31)
    clock.now = 5.0
    assert next_id() == (client.name, 32, 1)
    young = client._session.reserve(100)
    assert next_id() == (f"{client.name[:-2]}.1", 133, 33)
    client._session.release(young)
    assert next_id() == (f"{client.name[:-2]}.1", 134, 134)
    client._session.release(old)
    assert next_id() == (client.name, 135, 135)


def test_a_client_that_settles_nothing_takes_no_more_than_sixteen_names(
    clock: SimpleNamespace,
) -> None:
    session, guards = Client("unused:1")._session, []
    for second in range(1000):
        clock.now = second
        guards.append(session.reserve())
    assert len({it.id["client"] for it in guards}) == 16
