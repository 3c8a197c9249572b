"""The writes that `drill.py` makes, and what a cluster must hold because of them."""

import math
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from meridian import Change, Client, update

from drill_sites import Site
from harness import eventually, repeating, settled
from test_backup import Json

SECONDS_BETWEEN_WRITES = 0.1
OLDEST_CHANGES = 1000


class Ledger:
    """Each write makes an entity and counts itself, so that a loss shows, and so does a repeat."""

    def __init__(self, regions: tuple[str, ...]) -> None:
        self.acks: dict[str, list[int]] = {region: [] for region in regions}
        self.sent: dict[int, float] = {}
        """When each ack's write was first sent."""
        self.retention = math.inf
        """The seconds of history that the cluster has been told to keep."""

    def write(self, region: str, client: Client) -> None:
        parcel = update(f"parcel/{region}/{len(self.acks[region])}").set(status="sent")
        count = update(f"count/{region}").add(n=1)
        sent = time.monotonic()
        outcome = settled(client, lambda: client.write_if([], [parcel, count]))
        if outcome:
            self.sent[outcome.position] = sent
            self.acks[region].append(outcome.position)
        time.sleep(SECONDS_BETWEEN_WRITES)

    @contextmanager
    def writing(self, site: Site) -> Iterator[None]:
        with ExitStack() as stack:
            clients = {it: stack.enter_context(site.client(it)) for it in self.acks}
            stack.enter_context(repeating(*(partial(self.write, *it) for it in clients.items())))
            self.pass_by(0)
            yield

    def last_ack(self) -> int:
        return max(acks[-1] for acks in self.acks.values())

    def pass_by(self, position: int) -> None:
        """Afterwards no write at or before `position` is in doubt."""
        eventually(
            "every region commits",
            lambda: all(acks and acks[-1] > position for acks in self.acks.values()),
        )

    def state(self, position: int) -> Json:
        state: Json = {}
        for region, acks in self.acks.items():
            for n in range(sum(ack <= position for ack in acks)):
                state[f"parcel/{region}/{n}"] = {"status": "sent"}
                state[f"count/{region}"] = {"n": n + 1}
        return state

    def require(self, holder: str, position: int, found: Json) -> None:
        due = self.state(position)
        wrong = [(it, due.get(it), found.get(it)) for it in due | found]
        wrong = [it for it in wrong if it[1] != it[2]]
        assert not wrong, f"{holder} differs from the acks at {position}: {wrong[:5]}"

    def require_hits(self, client: Client) -> None:
        """A search by words finds every parcel."""
        page = settled(client, lambda: next(client.search(text="sent", count=True, latest=True)))
        self.pass_by(page.position)
        due = sum(ack <= page.position for acks in self.acks.values() for ack in acks)
        assert page.count == due, f"a search at {page.position} finds {page.count} of {due}"

    def require_history(self, client: Client, through: int) -> bool:
        """Only what is past the retention is gone. Returns whether each region's first write is."""
        has_forgotten = True
        for region, acks in self.acks.items():
            changes = oldest_changes(client, f"count/{region}")
            floor = sum(it.position for it in changes if it.forgotten)
            kept = [it.position for it in changes if not it.forgotten and it.position <= through]
            due = [it for it in acks if floor < it <= through]
            is_whole = kept == due or (len(changes) >= OLDEST_CHANGES and kept == due[: len(kept)])
            assert is_whole, f"count/{region} after {floor} has {kept}, and not {due}"
            ages = [time.monotonic() - self.sent[it] for it in acks if it <= floor]
            age = min(ages, default=math.inf)
            assert age >= self.retention, f"a write of {region} was deleted within {age} s"
            has_forgotten &= bool(ages)
        return has_forgotten


def oldest_changes(client: Client, entity: str) -> list[Change]:
    return settled(
        client, lambda: next(client.history(entity, limit=OLDEST_CHANGES, latest=True))
    ).items
