"""A client's HTTP connections.

Each call borrows an HTTP client that nobody else is using, and closes it if anything goes wrong.
One shared HTTP client would scan its whole pool for every call, and would leak the connections of
cancelled calls. `journal/python-connections.md` has the measurements.
"""

import asyncio
import math
import ssl
import threading
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial
from typing import Any, Generic, TypeVar

import httpcore
import httpx

from ._errors import Invalid
from ._resend import (
    ANSWER_TIMEOUT,
    DIRECT_HEADER,
    REGION_HEADER,
    TOO_MANY_CALLS,
    Answer,
    Broken,
    Send,
    Steps,
)
from ._shedding import LEVEL_HEADER, Level
from ._transport import MORE_TIME, Network, Transport

CALLS_AT_ONCE = 64
"""Each takes a connection. Further calls wait for one, until their timeouts."""
GATEWAYS_KEPT = 3
"""How many gateways one HTTP client stays connected to: one in each region, during a failover."""
LIMITS = httpx.Limits(max_keepalive_connections=GATEWAYS_KEPT)
TIMEOUTS = (httpx.TimeoutException, httpcore.TimeoutException, TimeoutError)
UNSENT = (httpx.ConnectError, httpx.ConnectTimeout, httpcore.ConnectError, httpcore.ConnectTimeout)
TRANSPORT_ERRORS = (
    httpx.RequestError,
    httpcore.NetworkError,
    httpcore.ProtocolError,
    httpcore.UnsupportedProtocol,
    OSError,
    *TIMEOUTS,
)
"""The HTTP library lets some of the socket's own errors through, such as a damaged TLS record."""

Http = TypeVar("Http", httpx.Client, httpx.AsyncClient)


def _broken(error: Exception) -> Broken:
    unsent, timed_out = isinstance(error, UNSENT), isinstance(error, TIMEOUTS)
    return Broken(str(error) or type(error).__name__, not unsent, timed_out)


def _answered(response: httpx.Response) -> Answer:
    region, is_direct = response.headers.get(REGION_HEADER), DIRECT_HEADER in response.headers
    level = Level.parse(response.headers.get(LEVEL_HEADER, ""))
    return Answer(response.status_code, response.content, region, is_direct, level)


class _Pool(Generic[Http]):
    """HTTP clients that are made when none is idle. Any thread may use it."""

    def __init__(self, make: Callable[..., Http], closed: threading.Event) -> None:
        self._make: Callable[..., Http] = make
        self._closed = closed
        self.idle: list[Http] = []
        self.open: set[Http] = set()
        """The idle clients and the borrowed ones."""

    def take(self) -> Http:
        if self._closed.is_set():
            raise Invalid("the client has been closed")
        try:
            return self.idle.pop()
        except IndexError:
            http = self._make(headers={"content-type": "application/json"}, trust_env=False)
            self.open.add(http)
            return http


class Connections:
    """For the client that blocks."""

    def __init__(self, tls: ssl.SSLContext) -> None:
        def make(**options: Any) -> httpx.Client:
            return httpx.Client(transport=Transport(tls, LIMITS, network), **options)

        self._closed, self._permits = threading.Event(), threading.Semaphore(CALLS_AT_ONCE)
        self._pool, network = _Pool(make, self._closed), Network()

    def close(self) -> None:
        self._closed.set()
        for http in self._pool.open.copy():
            http.close()

    @contextmanager
    def borrow(self) -> Iterator[httpx.Client]:
        http = self._pool.take()
        try:
            yield http
        except BaseException:
            self._pool.open.discard(http)
            http.close()
            raise
        self._pool.idle.append(http)

    def send(self, send: Send, run: Callable[[Steps[bool]], bool]) -> Answer | Broken:
        def more_time() -> float:
            assert send.is_worth_waiting
            is_worth_it = time.monotonic() < send.deadline and run(send.is_worth_waiting())
            return min(ANSWER_TIMEOUT, send.deadline - time.monotonic()) if is_worth_it else 0.0

        # Every permit may be held by a call that is waiting for a probe.
        if send.write and not self._permits.acquire(timeout=send.deadline - time.monotonic()):
            return TOO_MANY_CALLS
        token = MORE_TIME.set(more_time if send.is_worth_waiting else None)
        try:
            with self.borrow() as http:
                return _answered(http.request(**send.request(ANSWER_TIMEOUT)))
        except TRANSPORT_ERRORS as error:
            return _broken(error)
        finally:
            MORE_TIME.reset(token)
            if send.write:
                self._permits.release()


class _LoopPool(_Pool[httpx.AsyncClient]):
    """The connections of one event loop, which no other loop can use."""

    def __init__(self, tls: ssl.SSLContext, closed: threading.Event) -> None:
        super().__init__(partial(httpx.AsyncClient, verify=tls, limits=LIMITS), closed)
        self.permits = asyncio.Semaphore(CALLS_AT_ONCE)
        self.lifetime = self._close_with_loop()

    async def _close_with_loop(self) -> AsyncGenerator[None, None]:
        """A loop tells nobody that it is ending, but `asyncio.run` closes its open generators."""
        try:
            yield
        finally:
            self.idle.clear()
            while self.open:
                await self.open.pop().aclose()


class AsyncConnections:
    """For the asyncio client, with a pool for each event loop that uses it."""

    def __init__(self, tls: ssl.SSLContext) -> None:
        self._tls, self._closed = tls, threading.Event()
        self._pools: dict[asyncio.AbstractEventLoop, _LoopPool] = {}

    async def aclose(self) -> None:
        """Any other loop closes its connections when it ends."""
        self._closed.set()
        if pool := self._pools.pop(asyncio.get_running_loop(), None):
            await pool.lifetime.aclose()

    async def _pool(self) -> _LoopPool:
        if (loop := asyncio.get_running_loop()) not in self._pools:
            for other in self._pools.copy():
                if other.is_closed():
                    self._pools.pop(other, None)
            self._pools[loop] = _LoopPool(self._tls, self._closed)
            await anext(self._pools[loop].lifetime)
        return self._pools[loop]

    @asynccontextmanager
    async def borrow(self) -> AsyncIterator[httpx.AsyncClient]:
        pool = await self._pool()
        http = pool.take()
        try:
            yield http
        except BaseException:
            pool.open.discard(http)
            await http.aclose()
            raise
        pool.idle.append(http)

    async def send(
        self, send: Send, run: Callable[[Steps[bool]], Awaitable[bool]]
    ) -> Answer | Broken:
        permits = (await self._pool()).permits
        try:
            # Every permit may be held by a call that is waiting for a probe.
            if send.write:
                async with asyncio.timeout(send.deadline - time.monotonic()):
                    await permits.acquire()
        except TimeoutError:
            return TOO_MANY_CALLS
        try:
            async with self.borrow() as http, _supervised(send, run):
                return _answered(await http.request(**send.request(math.inf)))
        except TRANSPORT_ERRORS as error:
            return _broken(error)
        finally:
            if send.write:
                permits.release()


@asynccontextmanager
async def _supervised(
    send: Send, run: Callable[[Steps[bool]], Awaitable[bool]]
) -> AsyncIterator[None]:
    """Raises `TimeoutError` once the send is no longer worth waiting for."""

    async def supervise() -> None:
        with suppress(Invalid):  # The client has been closed.
            while not send.is_worth_waiting or await run(send.is_worth_waiting()):
                await asyncio.sleep(ANSWER_TIMEOUT)
        limit.reschedule(loop.time())

    loop = asyncio.get_running_loop()
    tasks: list[asyncio.Task[None]] = []
    async with asyncio.timeout(None) as limit:
        # A connection that is not made in time must fail first, since that leaves no doubt.
        start = loop.call_later(
            1.1 * ANSWER_TIMEOUT, lambda: tasks.append(loop.create_task(supervise()))
        )
        try:
            yield
        finally:
            start.cancel()
            for task in tasks:
                task.cancel()
