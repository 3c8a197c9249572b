"""HTTP for the client that blocks, with two waits that the HTTP library cannot limit or extend.

A resolver ignores a socket's timeout, so names are looked up on other threads. And a read that has
timed out may go on, if its gateway proves to be running.
"""

import ipaddress
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import suppress
from contextvars import ContextVar
from typing import Any

import httpcore
import httpx

LOOKUP_SECONDS = 5.0
"""A name's addresses are used for this long, so that even a slow lookup serves the next dial."""

MORE_TIME: ContextVar[Callable[[], float] | None] = ContextVar("more_time", default=None)
"""After a read has timed out, this gives the seconds for which it may go on."""


class Network(httpcore.SyncBackend):
    """All of a client's connections share one, and so share their lookups."""

    def __init__(self) -> None:
        self._lookups: dict[str, Future[tuple[list[str], float]]] = {}
        self._lock = threading.Lock()

    def connect_tcp(
        self, host: str, port: int, timeout: float | None = None, *args: Any, **options: Any
    ) -> httpcore.NetworkStream:
        assert timeout is not None
        deadline, addresses = time.monotonic() + timeout, self._addresses(host, timeout)
        while True:
            share = max(0.001, deadline - time.monotonic()) / len(addresses)
            try:
                return _Stream(super().connect_tcp(addresses[0], port, share, *args, **options))
            except (httpcore.ConnectError, httpcore.ConnectTimeout):
                if not (addresses := addresses[1:]):
                    raise

    def _addresses(self, host: str, timeout: float) -> list[str]:
        with suppress(ValueError):
            return [str(ipaddress.ip_address(host))]
        with self._lock:
            lookup = self._lookups.get(host)
            if not lookup or (lookup.done() and not _is_recent(lookup)):
                lookup = Future()
                threading.Thread(target=_look_up, args=(host, lookup), daemon=True).start()
                self._lookups[host] = lookup
        try:
            return lookup.result(timeout)[0]
        except TimeoutError:
            raise httpcore.ConnectTimeout("its name was not looked up in time") from None
        except (OSError, UnicodeError) as error:
            raise httpcore.ConnectError(str(error)) from None


def _look_up(host: str, lookup: Future[tuple[list[str], float]]) -> None:
    try:
        found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
        lookup.set_result(([str(it[4][0]) for it in found], time.monotonic()))
    except Exception as error:
        lookup.set_exception(error)


def _is_recent(lookup: Future[tuple[list[str], float]]) -> bool:
    return not lookup.exception() and time.monotonic() - lookup.result()[1] < LOOKUP_SECONDS


class _Stream(httpcore.NetworkStream):
    def __init__(self, inner: httpcore.NetworkStream) -> None:
        self._inner = inner

    def read(self, max_bytes: int, timeout: float | None = None) -> bytes:
        while True:
            try:
                return self._inner.read(max_bytes, timeout)
            except httpcore.ReadTimeout:
                if not (more_time := MORE_TIME.get()) or (timeout := more_time()) <= 0:
                    raise

    def write(self, buffer: bytes, timeout: float | None = None) -> None:
        self._inner.write(buffer, timeout)

    def close(self) -> None:
        self._inner.close()

    def start_tls(self, *args: Any, **options: Any) -> httpcore.NetworkStream:
        return _Stream(self._inner.start_tls(*args, **options))

    def get_extra_info(self, info: str) -> Any:
        return self._inner.get_extra_info(info)


class Transport(httpx.BaseTransport):
    """It raises the errors of `httpcore` as they are."""

    def __init__(self, tls: ssl.SSLContext, limits: httpx.Limits, network: Network) -> None:
        self._pool = httpcore.ConnectionPool(
            ssl_context=tls,
            max_keepalive_connections=limits.max_keepalive_connections,
            keepalive_expiry=limits.keepalive_expiry,
            network_backend=network,
        )

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        it = request.url
        url = httpcore.URL(scheme=it.raw_scheme, host=it.raw_host, port=it.port, target=it.raw_path)
        sent = httpcore.Request(
            request.method,
            url,
            headers=request.headers.raw,
            content=request.content,
            extensions=request.extensions,
        )
        answer = self._pool.handle_request(sent)
        return httpx.Response(answer.status, headers=answer.headers, stream=_Body(answer))

    def close(self) -> None:
        self._pool.close()


class _Body(httpx.SyncByteStream):
    def __init__(self, answer: httpcore.Response) -> None:
        self._answer = answer

    def __iter__(self) -> Iterator[bytes]:
        return self._answer.iter_stream()

    def close(self) -> None:
        self._answer.close()
