"""A client's HTTP connections.

Each call borrows an HTTP client that nobody else is using, and closes it if anything goes wrong.
One shared HTTP client would scan its whole pool for every call, and would leak the connections of
cancelled calls. `journal/python-connections.md` has the measurements.
"""

import asyncio
import ssl
import threading
import time
from collections.abc import AsyncGenerator, AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from typing import Generic, TypeVar

import httpx

from ._errors import Invalid
from ._resend import DIRECT_HEADER, REGION_HEADER, TOO_MANY_CALLS, Answer, Broken, Send
from ._shedding import LEVEL_HEADER, Level

CALLS_AT_ONCE = 64
"""Each takes a connection. Further calls wait for one, until their timeouts."""
GATEWAYS_KEPT = 3
"""How many gateways one HTTP client stays connected to: one in each region, during a failover."""
TRANSPORT_ERRORS = (httpx.RequestError, OSError)
"""The HTTP library lets some of the socket's own errors through, such as a damaged TLS record."""

Http = TypeVar("Http", httpx.Client, httpx.AsyncClient)


def _broken(error: Exception) -> Broken:
    unsent = isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
    timed_out = isinstance(error, httpx.TimeoutException)
    return Broken(str(error) or type(error).__name__, not unsent, timed_out)


def _answered(response: httpx.Response) -> Answer:
    region, is_direct = response.headers.get(REGION_HEADER), DIRECT_HEADER in response.headers
    level = Level.parse(response.headers.get(LEVEL_HEADER, ""))
    return Answer(response.status_code, response.content, region, is_direct, level)


class _Pool(Generic[Http]):
    """HTTP clients that are made when none is idle. Any thread may use it."""

    def __init__(self, kind: type[Http], tls: ssl.SSLContext, closed: threading.Event) -> None:
        self._kind: type[Http] = kind
        self._tls, self._closed = tls, closed
        self.idle: list[Http] = []
        self.open: set[Http] = set()
        """The idle clients and the borrowed ones."""

    def take(self) -> Http:
        if self._closed.is_set():
            raise Invalid("the client has been closed")
        try:
            return self.idle.pop()
        except IndexError:
            http = self._kind(
                verify=self._tls,
                headers={"content-type": "application/json"},
                limits=httpx.Limits(max_keepalive_connections=GATEWAYS_KEPT),
                trust_env=False,
            )
            self.open.add(http)
            return http


class Connections:
    """For the client that blocks."""

    def __init__(self, tls: ssl.SSLContext) -> None:
        self._closed, self._permits = threading.Event(), threading.Semaphore(CALLS_AT_ONCE)
        self._pool = _Pool(httpx.Client, tls, self._closed)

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

    def send(self, send: Send) -> Answer | Broken:
        if not self._permits.acquire(timeout=send.deadline - time.monotonic()):
            return TOO_MANY_CALLS
        try:
            with self.borrow() as http:
                return _answered(http.request(**send.request()))
        except TRANSPORT_ERRORS as error:
            return _broken(error)
        finally:
            self._permits.release()


class _LoopPool(_Pool[httpx.AsyncClient]):
    """The connections of one event loop, which no other loop can use."""

    def __init__(self, tls: ssl.SSLContext, closed: threading.Event) -> None:
        super().__init__(httpx.AsyncClient, tls, closed)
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

    async def send(self, send: Send) -> Answer | Broken:
        permits = (await self._pool()).permits
        try:
            async with asyncio.timeout(send.deadline - time.monotonic()):
                await permits.acquire()
        except TimeoutError:
            return TOO_MANY_CALLS
        try:
            async with self.borrow() as http:
                return _answered(await http.request(**send.request()))
        except TRANSPORT_ERRORS as error:
            return _broken(error)
        finally:
            permits.release()
