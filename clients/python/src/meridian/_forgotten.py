"""Finds out from the stream whether a request whose id has been forgotten ever took effect."""

import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

from ._errors import Denied, Invalid, Unknown
from ._resend import PreparedRequest
from ._types import Entry, Event, Json, parse_entities


def _filter_for(keys: list[str]) -> Json:
    """The narrowest that passes all of these keys, which are distinct."""
    shared = os.path.commonprefix(keys)  # noqa: RUF071  Keys are not paths.
    return {"entity" if len(keys) == 1 else "prefix": shared or None}


class StreamSearch:
    """Settle `latest` into `last`, and then `take` the events of each watch until it `is_over`.

    Before each watch, settle any `next_read`.
    """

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
        self._session = sent._session
        self._pointers: dict[str, set[str]] = {}
        """By entity, the attributes that give a transaction's `from` writes their keys."""
        for write in sent._body["writes"] if sent._call == "transact" and not keys else []:
            pointer = write["entity"]["from"]
            self._pointers.setdefault(pointer["entity"], set()).add(pointer["attribute"])
        self._unfollowed: list[str] = []
        """Those entities that are yet to be watched, if the token may not watch every key."""
        self._followed: set[str] = set()
        """Those attributes that the present watch is for."""
        self._held: set[str] = set()
        """Every key that they have held since the request was made."""
        read = {"entities": [*keys, *self._pointers, "-"][:1], "attributes": ["-"], "latest": True}
        self.latest = PreparedRequest(sent._session, "read", read, lambda it: int(it["position"]))
        # Only a plain write's own region knows of the writes that it has yet to merge.
        if sent._call != "transact":
            self.latest._route, self.latest._region = sent._route, sent._region

    @property
    def has_more(self) -> bool:
        return bool(self._groups or self._unfollowed or self._held)

    @property
    def next_read(self) -> PreparedRequest[None] | None:
        """Of what the next watch's pointers held at its start."""
        if not self._unfollowed:
            return None
        entity = self._unfollowed[-1]
        read = {"entities": [entity], "attributes": [*self._pointers[entity]], "at": self._after}
        return PreparedRequest(
            self._session, "read", read, lambda it: self._hold(parse_entities(it)[entity].values())
        )

    def _hold(self, values: Iterable[object]) -> None:
        self._held.update(it for it in values if isinstance(it, str) and it)

    @contextmanager
    def next_watch(self) -> Iterator[Json]:
        """If the token may not read all that the keys share, they are split where they differ."""
        self._through, self._followed = self._after, set()
        if self._unfollowed:
            keys = [self._unfollowed.pop()]
            self._followed = self._pointers[keys[0]]
        elif self._held:
            keys, self._held = sorted(self._held), set()
        else:
            keys = self._groups.pop()
        whole = _filter_for(keys)
        try:
            yield {"after": self._after, **whole}
        except Denied:
            if not keys and self._pointers:
                self._unfollowed = [*self._pointers]
                return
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
        if isinstance(event, Entry):
            self._hold(write.set.get(name) for write in event.writes for name in self._followed)
        if isinstance(event, Entry) and event.id:
            name, sequence = event.id
            id = event.id if event.id in self._found else (name.removeprefix(self._scope), sequence)
            if self._found.get(id, 0) is None:
                self._found[id] = event.position
