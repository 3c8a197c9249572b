"""What the two clients share: everything but IO."""

import base64
import copy
import json
import os
import re
import ssl
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Generic, Self, TypeVar

import httpx

from ._connections import AsyncConnections, Connections
from ._errors import Invalid
from ._ids import RequestId
from ._resend import PreparedRequest, Writes, Written
from ._search import EntityPage, Where, encode_where, parse_hits, parse_scan
from ._session import Credentials, Session, this_process
from ._types import (
    Change,
    Json,
    Outcome,
    Page,
    Snapshot,
    encode_time,
    expect,
    parse_entities,
    parse_marks,
    parse_outcome,
)
from ._updates import Condition, Update, conditions_json

AnyConnections = TypeVar("AnyConnections", Connections, AsyncConnections)


def claimed_holder(token: str) -> str | None:
    try:
        return str(json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))["sub"])
    except (LookupError, TypeError, ValueError):
        return None


def listed(given: str | Iterable[str]) -> list[str]:
    """A string is one item, and not a list of letters."""
    items = [given] if isinstance(given, str) else given
    return [expect(it, str, "a key, a name or an address") for it in items]


def given(**fields: Any) -> Json:
    return {name: value for name, value in fields.items() if value is not None}


def search_fields(
    where: Where | None,
    text: str,
    sort: str | None,
    descending: bool,
    attributes: str | Iterable[str],
    count: bool,
) -> Json:
    if descending and sort is None:
        raise Invalid("`descending` needs `sort`")
    order = None if sort is None else {"attribute": sort, "descending": descending}
    extras = given(sort=order, attributes=listed(attributes) or None, count=count or None)
    return {"where": encode_where(where), "text": text, **extras}


def page_fields(
    at: int | None,
    at_time: datetime | str | None,
    at_least: int | None,
    latest: bool,
    page: str | None,
) -> Json:
    """The cluster refuses a page's token with a snapshot that it does not meet."""
    if isinstance(at_time, datetime):
        at_time = encode_time("at_time", at_time)
    return given(
        at=at, at_time=at_time, at_least=at_least, latest=latest or None, page=page or None
    )


@dataclass(frozen=True)
class ProcessState(Generic[AnyConnections]):
    """What a forked child must not share: it would repeat ids, and take others' answers."""

    session: Session
    connections: AnyConnections


class Core(Generic[AnyConnections]):
    _connect: type[AnyConnections]

    def __init__(
        self,
        gateways: str | Sequence[str],
        *,
        other_regions: str | Iterable[str | Sequence[str]] = (),
        token: str | None = None,
        tls: ssl.SSLContext | str | os.PathLike[str] | None = None,
        timeout: float = 5.0,
        attempts: int = 16,
        label: str = "",
    ) -> None:
        """Connects when it is first used.

        Args:
            gateways: Those of the client's own region, as URLs or `host:port`. A plain write is
                resent only to those in the region that it first went to.
            other_regions: Each other region's gateways, for when those before are down or refuse.
            token: From `meridian token`. It is never sent without TLS.
            tls: The cluster's `ca.pem`, or a context. With it, `host:port` means `https`.
            timeout: In seconds, for one call with all its resends and reruns.
            attempts: How many times a transaction's function may be run.
            label: Starts the client's name, which subscribers see in ids.
        """
        scheme = "https://" if tls else "http://"
        if isinstance(other_regions, str):
            other_regions = [other_regions]
        regions = [
            [(url if "://" in url else scheme + url).rstrip("/") for url in listed(region)]
            for region in [gateways, *other_regions]
        ]
        if not all(regions):
            raise ValueError("each region needs a gateway")
        self._is_private = all(url.startswith("https://") for region in regions for url in region)
        if tls and not self._is_private:
            raise ValueError("with `tls`, every gateway must be https")
        if not tls:
            tls = httpx.create_ssl_context(trust_env=False)
        elif not isinstance(tls, ssl.SSLContext):
            tls = ssl.create_default_context(cafile=tls)
        self._regions, self._label, self._tls = regions, label, tls
        self._timeout, self._attempts = timeout, attempts
        # An ancestor's state is kept, since closing its connections could disturb it.
        self._states: dict[object, ProcessState[AnyConnections]] = {
            this_process(): self._new_state()
        }
        if token:
            self.set_token(token)

    def set_token(self, token: str) -> None:
        """Replaces the token for later calls. The client keeps its ids and its bookmark."""
        if not self._is_private:
            raise ValueError("with a token, every gateway must be https")
        # Left to the HTTP library, a bad header would be quoted in its error.
        if not re.fullmatch(r"[!-~]+", token := token.strip()):
            raise ValueError("the token is malformed")
        headers = {"authorization": f"Bearer {token}"}
        self._session.credentials = Credentials(claimed_holder(token), headers)

    def _new_state(self) -> ProcessState[AnyConnections]:
        return ProcessState(Session(self._regions, self._label), self._connect(self._tls))

    @property
    def _state(self) -> ProcessState[AnyConnections]:
        """A forked child gets its own, with its parent's token and bookmark."""
        if (process := this_process()) not in self._states:
            parent = list(self._states.values())[-1]
            state = self._new_state()
            state.session.absorb(parent.session.bookmark)
            state.session.credentials = parent.session.credentials
            self._states.setdefault(process, state)
        return self._states[process]

    @property
    def _session(self) -> Session:
        return self._state.session

    @property
    def name(self) -> str:
        """The `client` in its requests' ids. A forked child has another.

        While a prepared request has been kept unanswered for over 5 seconds, later ones may go
        under a spare name, so that the cluster can forget them and remember that one. A spare name
        differs only in its last two characters, which are `.1` to `.f`.
        """
        return self._session.name

    @property
    def bookmark(self) -> str:
        """Covers everything that this client has written and seen. Empty at first."""
        return self._session.bookmark

    def join_bookmark(self, bookmark: str) -> None:
        """From now on, answers also include everything that another client's bookmark covers."""
        self._session.absorb(bookmark)

    def forget_bookmark(self) -> None:
        """Drops the bookmark. Use this if the cluster refuses it as `Invalid`."""
        self._session.forget_bookmark()

    def with_timeout(self, timeout: float) -> Self:
        """The same client, with another timeout for the calls made through this handle."""
        handle = copy.copy(self)
        handle._timeout = timeout
        return handle

    def prepare_write(self, update: Update, *, id: RequestId | None = None) -> PreparedRequest[int]:
        """A `write` for `settle` to send, for a caller that may be cancelled halfway."""
        return PreparedRequest(
            self._session, "write", update._plain(), lambda json: int(json["position"]), id
        )

    def prepare_write_many(
        self, updates: Iterable[Update], *, regional: bool = False, id: RequestId | None = None
    ) -> PreparedRequest[list[Written]]:
        """The same, for `write_many`."""
        writes = [update._plain() for update in updates]
        return Writes(self._session, writes, "regional" if regional else "global", id)

    def prepare_write_if(
        self,
        conditions: Iterable[Condition],
        updates: Iterable[Update],
        *,
        id: RequestId | None = None,
    ) -> PreparedRequest[Outcome]:
        """The same, for `write_if`."""
        writes = [write for it in updates for write in expect(it, Update, "an update")._writes()]
        return self._commit([], conditions_json(conditions), writes, id=id)

    def _write_regional(self, update: Update, id: RequestId | None) -> PreparedRequest[None]:
        return PreparedRequest(
            self._session, "write", {**update._plain(), "ack": "regional"}, lambda _: None, id
        )

    def _commit(
        self,
        reads: list[Json],
        conditions: list[Json],
        writes: list[Json],
        searches: list[Json] | None = None,
        id: RequestId | None = None,
    ) -> PreparedRequest[Outcome]:
        body = given(reads=reads, conditions=conditions, writes=writes, searches=searches or None)
        prepared = PreparedRequest(self._session, "transact", body, parse_outcome, id)
        prepared._stage = None if reads or searches else "first"
        return prepared

    def _read(
        self, entities: str | Iterable[str], attributes: str | Iterable[str] | None, snapshot: Json
    ) -> PreparedRequest[Snapshot]:
        selection = None if attributes is None else listed(attributes)
        body = given(entities=listed(entities), attributes=selection, **snapshot)

        def parse(json: Json) -> Snapshot:
            entities, marks, redacted = parse_entities(json), parse_marks(json), "redacted" in json
            return Snapshot(json["position"], entities, marks=marks, redacted=redacted)

        return PreparedRequest(self._session, "read", body, parse)

    def _search(self, body: Json, count: int | None) -> PreparedRequest[EntityPage]:
        """Every page has the same count, so one that is known is not asked for again."""
        body = body if count is None else {**body, "count": False}
        return PreparedRequest(self._session, "search", body, lambda it: parse_hits(it, count))

    def _scan(self, prefix: str, marks: bool, fields: Json) -> PreparedRequest[EntityPage]:
        body = given(prefix=prefix, marks=marks or None, **fields)
        return PreparedRequest(self._session, "scan", body, parse_scan)

    def _history(self, entity: str, fields: Json) -> PreparedRequest[Page[Change]]:
        def parse(json: Json) -> Page[Change]:
            changes = [Change.parse(entity, it, it) for it in json["changes"]]
            return Page(json["position"], changes, json["next_page"], redacted="redacted" in json)

        return PreparedRequest(self._session, "history", {"entity": entity, **fields}, parse)
