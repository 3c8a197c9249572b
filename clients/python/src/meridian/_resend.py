"""When a request is sent again, where, and what its caller is told in the end.

This does no IO. A call is a generator of `Steps`, which each client carries out in its own way.

- Every send of a ticket has the same id, so it takes effect once.
- A plain write stays in the region it first went to, as only that region remembers its id.
- A refusal speaks only of the send that it answers. Once any send may have run, no later error
  says otherwise.
"""

import json
import math
import random
import time
from collections.abc import Callable, Generator
from dataclasses import dataclass
from typing import Any, Generic, TypeAlias

from ._errors import Error, Invalid, Refused, TooOld, Unknown, final_error
from ._session import Route, Session
from ._types import Json, T

PATIENCE = 1.0
"""How long a gateway has to answer, before it is asked whether it is running at all."""
PROBE_PATIENCE = 0.4
"""It doubles each time that a region has failed a call: the region may only be far away."""
PROBE_DOUBLINGS = 4
BRIEF_HINT = 0.1
"""No more of a refusal's hint than this is waited out, before another gateway is tried."""
MARGIN = 0.2
"""A gateway is told to finish this much early at most, so that its answer arrives in time."""
PAUSE = 0.01
"""Before the first resend. It doubles, this many times at most."""
DOUBLINGS = 5


Written: TypeAlias = int | Error | None
"""How one of many writes ended: its position, `None` for a regional ack, or its error."""


class Ticket(Generic[T]):
    """A request, with all that must be remembered to resend it safely.

    Until it is answered or dropped, the cluster is asked to remember its outcome and those of the
    client's later requests. So do not keep one for longer than you might settle it.
    """

    def __init__(self, session: Session, call: str, body: Json, parse: Callable[[Json], T]) -> None:
        self._session, self._call, self._body, self._parse = session, call, body, parse
        self._claim = session.claim() if call in ("write", "transact") else None
        if self._claim:
            self._body = {**body, "id": self._claim.id}
        self._route: Route | None = None
        self._may_have_run = False
        self._answer: Json | None = None

    @property
    def id(self) -> tuple[str, int] | None:
        """As subscribers see it."""
        return (self._session.name, self._claim.id["sequence"]) if self._claim else None

    def _deliver(self, timeout: float) -> "Steps[T]":
        if self._answer is None:
            self._answer = yield from _Delivery(self, timeout).run()
            if self._claim:
                self._session.release(self._claim)
        return self._parse(self._answer)


class Writes(Ticket[list[Written]]):
    """Many plain writes. Those that are refused or unknown are sent again, without the others."""

    def __init__(self, session: Session, writes: list[Json], ack: str) -> None:
        super().__init__(session, "writes", {"ack": ack}, lambda _: [])
        self._claim = session.claim(len(writes))
        first = self._claim.id
        self._open = {
            at: {**write, "id": {**first, "sequence": first["sequence"] + at}}
            for at, write in enumerate(writes)
        }
        self._in_doubt: set[int] = set()
        self._results: list[Written] = [None] * len(writes)

    def _deliver(self, timeout: float) -> "Steps[list[Written]]":
        deadline, failures = time.monotonic() + timeout, 0
        while self._open:
            self._body["writes"] = list(self._open.values())
            delivery = _Delivery(self, deadline - time.monotonic())
            # While a send is on its way, all its writes are in doubt: the caller may be cancelled.
            in_doubt, self._in_doubt = self._in_doubt, set(self._open)
            self._may_have_run = False
            try:
                answer = yield from delivery.run()
            except Unknown:
                raise
            except Error as error:
                self._in_doubt = in_doubt
                if in_doubt:
                    raise Unknown(f"some may yet take effect: {error}", self) from None
                if len(self._open) == len(self._results):
                    raise
                for at in self._open:
                    self._results[at] = error
                self._open = {}
                break
            if not delivery.had_run:
                self._in_doubt = in_doubt
            hint = self._take(answer["results"])
            if self._open:
                yield max(0.0, min(pause(failures, hint), deadline - time.monotonic()))
            failures += 1
        if self._claim:
            self._session.release(self._claim)
        return self._results

    def _take(self, results: list[Json]) -> float:
        """Gives the least time to wait before the rest are sent again."""
        hint, stuck = 0.0, []
        # If the bookmark was good, a write that is invalid now was invalid in every send.
        bookmark_is_good = any("error" not in result for result in results)
        for at, result in zip(list(self._open), results, strict=True):
            error = result.get("error")
            final = final_error(error) if error else None
            if error and not final:
                hint = max(hint, error.get("retry_after_ms", 0) / 1000)
                if error["code"] == "unknown":
                    self._in_doubt.add(at)
                continue
            settles = (TooOld, Invalid) if bookmark_is_good else (TooOld,)
            if final and at in self._in_doubt and not isinstance(final, settles):
                stuck.append(final)
                continue
            self._results[at] = final or result["position"]
            self._in_doubt.discard(at)
            del self._open[at]
        if stuck and len(stuck) == len(self._open):
            raise Unknown(f"some may yet take effect: {stuck[0]}", self)
        return hint


@dataclass(frozen=True)
class Answer:
    status: int
    body: bytes


@dataclass(frozen=True)
class Broken:
    why: str
    may_have_arrived: bool
    timed_out: bool = False


CROWDED = Broken("the client has too many calls in progress", may_have_arrived=False)


@dataclass(frozen=True)
class Send:
    """A step that is answered with an `Answer`, or with `Broken` if none came in time."""

    url: str
    deadline: float
    patience: float
    """For the gateway. It does not count the wait for a connection."""
    write: Callable[[], bytes] | None
    """Gives a POST's body. It is called late, so that a crowd of calls shares few bookmarks."""

    def request(self) -> dict[str, Any]:
        return {
            "method": "POST" if self.write else "GET",
            "url": self.url,
            "content": self.write() if self.write else None,
            "timeout": max(0.001, min(self.patience, self.deadline - time.monotonic())),
        }


Steps: TypeAlias = Generator[Send | float, Answer | Broken | None, T]
"""A float is a pause, in seconds."""


def pause(failures: int, hint: float = 0.0) -> float:
    """Jitter keeps callers that failed together from coming back together."""
    return max(hint, PAUSE * 2.0 ** min(failures, DOUBLINGS)) * random.uniform(1.0, 1.25)


def read_json(answer: Answer) -> Json | None:
    """`None` if it is not from a gateway, but from some proxy on the way."""
    try:
        body = json.loads(answer.body)
    except ValueError:
        return None
    if isinstance(body, dict):
        error = body.get("error")
        if "bookmark" in body or (isinstance(error, dict) and {"code", "message"} <= error.keys()):
            return body
    return None


class _Delivery(Generic[T]):
    def __init__(self, ticket: Ticket[T], timeout: float) -> None:
        self.ticket, self.session = ticket, ticket._session
        self.deadline = time.monotonic() + timeout
        self.last_call = self.deadline - min(MARGIN, timeout / 10)
        self.tour = self.session.tour()
        self.patience = PATIENCE
        self.why = "no gateway answered in time"
        self.bookmark = ""
        self.had_run = False
        """Whether a send before the one that was answered may have run."""

    def run(self) -> Steps[Json]:
        ticket, settling = self.ticket, self.ticket._may_have_run
        try:
            failures, wait = 0, 0.0
            while time.monotonic() + wait < self.last_call:
                if wait:
                    yield wait
                result = yield from self.send()
                if isinstance(result, dict):
                    return result
                failures, wait = failures + 1, pause(failures, result)
            raise Refused(self.why)
        except Error as error:
            # The id has been forgotten, so there is no point in trying to settle it again.
            if not ticket._may_have_run or (settling and isinstance(error, TooOld)):
                raise
            raise Unknown(f"it may yet take effect: {error}", ticket) from None

    def write(self) -> bytes:
        ticket, self.bookmark = self.ticket, self.session.bookmark
        millis = max(1, int((self.last_call - time.monotonic()) * 1000))
        body = {**ticket._body, "bookmark": self.bookmark, "timeout_ms": millis}
        try:
            written = json.dumps(body, allow_nan=False, ensure_ascii=False).encode()
        except ValueError as error:
            raise Invalid(str(error)) from None
        # Recorded before it is sent, since the caller may be cancelled at any moment.
        ticket._may_have_run = ticket._claim is not None
        return written

    def send(self) -> Steps[Json | float]:
        """Gives the answer, or the least time to wait before the next send."""
        ticket = self.ticket
        had_run, was_pinned = ticket._may_have_run, ticket._route
        route = was_pinned or self.tour.route()
        gateway = route.gateways[0]
        # A write that went to a dead region would have to wait for it.
        if route.is_down and not (yield from self.is_running(route, gateway)):
            self.tour.failed(route, gateway, silent=True)
            return 0.0
        ticket._route = route if ticket._call in ("write", "writes") else None
        result = yield Send(
            f"{gateway}/v1/{ticket._call}", self.deadline, self.patience, self.write
        )
        assert result is not None

        if isinstance(result, Broken):
            self.why = f"{gateway}: {result.why}"
            if not result.may_have_arrived:
                ticket._may_have_run, ticket._route = had_run, was_pinned
            if result.timed_out and (yield from self.is_running(route, gateway)):
                self.patience = math.inf
                # A region that is cut off would keep a read waiting for its bookmark to the end.
                if not ticket._claim:
                    self.tour.pass_over(route)
            elif result is not CROWDED:
                self.tour.failed(route, gateway, silent=True)
            return 0.0

        route.answered()
        body = read_json(result) or {
            "error": {"code": "unknown", "message": f"{gateway}: status {result.status}"}
        }
        if not (error := body.get("error")):
            self.session.absorb(body["bookmark"], sent=self.bookmark)
            self.had_run = had_run
            return body
        self.why = error["message"]
        if error["code"] != "unknown":
            ticket._may_have_run, ticket._route = had_run, was_pinned
        if final := final_error(error):
            raise final
        # An overloaded gateway is waited for: taking the load elsewhere would only spread it.
        hint = float(error.get("retry_after_ms", 0) / 1000)
        if result.status == 429:
            return hint
        self.tour.failed(route, gateway, silent=False)
        return min(hint, BRIEF_HINT)

    def is_running(self, route: Route, gateway: str) -> Steps[bool]:
        patience = PROBE_PATIENCE * 2 ** min(self.tour.laps(route), PROBE_DOUBLINGS)
        result = yield Send(f"{gateway}/livez", self.deadline, patience, None)
        return isinstance(result, Answer) and result.status < 500
