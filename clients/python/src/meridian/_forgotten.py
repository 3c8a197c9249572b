"""Finds out from the stream whether a request whose id has been forgotten ever took effect."""

import os
from typing import Any

from ._errors import Invalid, Unknown
from ._resend import PreparedRequest
from ._types import Entry, Event, Json


class StreamSearch:
    """Settle `latest` into `last`, and then `take` the events of a `watch` until it `is_over`."""

    def __init__(self, sent: PreparedRequest[Any]) -> None:
        if sent._may_yet_run():
            raise Unknown("it may yet take effect; settle it before looking for it", sent)
        if sent._look_after is None:
            raise Invalid("only a request whose resend got `TooOld` can be looked for")
        requests, keys = sent._requests(), sent._written_keys()
        self._found: dict[tuple[str, int], int | None] = {
            (it["id"]["client"], it["id"]["sequence"]): None for it in requests
        }
        self._scope = f"{sent._holder}:" if sent._holder else ""
        """Any other holder sees this before the client's name."""
        self._through = self.last = sent._look_after
        self.watch: Json = {"after": sent._look_after}
        if keys:
            shared = os.path.commonprefix(keys)  # noqa: RUF071  Keys are not paths.
            self.watch["entity" if len(set(keys)) == 1 else "prefix"] = shared or None
        read = {"entities": keys[:1] or ["-"], "attributes": ["-"], "latest": True}
        self.latest = PreparedRequest(sent._session, "read", read, lambda it: int(it["position"]))
        # Only a plain write's own region knows of the writes that it has yet to merge.
        if sent._call != "transact":
            self.latest._route, self.latest._region = sent._route, sent._region

    @property
    def is_over(self) -> bool:
        return self._through >= self.last or None not in self._found.values()

    @property
    def positions(self) -> list[int | None]:
        return list(self._found.values())

    def take(self, event: Event) -> None:
        self._through = event.position
        if isinstance(event, Entry) and event.id:
            name, sequence = event.id
            id = event.id if event.id in self._found else (name.removeprefix(self._scope), sequence)
            if self._found.get(id, 0) is None:
                self._found[id] = event.position
