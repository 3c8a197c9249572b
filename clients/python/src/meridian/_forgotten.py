"""Finds out from the stream whether a request whose id has been forgotten ever took effect."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from ._errors import Denied, Invalid, Unknown
from ._resend import PreparedRequest
from ._types import Entry, Event, Json


def _filter_for(keys: list[str]) -> Json:
    """The narrowest that passes all of these keys, which are distinct."""
    shared = os.path.commonprefix(keys)  # noqa: RUF071  Keys are not paths.
    return {"entity" if len(keys) == 1 else "prefix": shared or None}


class StreamSearch:
    """Settle `latest` into `last`, and then `take` the events of each watch until it `is_over`."""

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
        self._after = self._through = self.last = sent._look_after
        self._groups = [sorted(set(keys))]
        """The keys of each watch that is yet to be made."""
        read = {"entities": keys[:1] or ["-"], "attributes": ["-"], "latest": True}
        self.latest = PreparedRequest(sent._session, "read", read, lambda it: int(it["position"]))
        # Only a plain write's own region knows of the writes that it has yet to merge.
        if sent._call != "transact":
            self.latest._route, self.latest._region = sent._route, sent._region

    @property
    def has_more(self) -> bool:
        return bool(self._groups)

    @contextmanager
    def next_watch(self) -> Iterator[Json]:
        """If the token may not read all that the keys share, they are split where they differ."""
        keys, self._through = self._groups.pop(), self._after
        whole = _filter_for(keys)
        try:
            yield {"after": self._after, **whole}
        except Denied:
            if len(keys) < 2:
                raise
            cut = 1 + sum(_filter_for([keys[0], it]) != whole for it in keys[1:])
            self._groups += keys[:cut], keys[cut:]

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
