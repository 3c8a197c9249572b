"""A proxy that shows a scenario each call in one form, whether it came as HTTP or in a session."""

import json
import socket
import ssl
import struct
import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler
from io import BufferedIOBase
from urllib.parse import parse_qs

from servers import Proxy
from stubs import messages

FRAME = struct.Struct("<IQ")
"""The length of the body, and the tag."""
DIRECT = b"meridian-direct: 1\r\n"
"""A gateway says this if no HTTP proxy has handled the request."""
LONGEST_REQUEST_LINE = 8 << 10
"""As in nginx, by default."""
ERRORS = {
    "invalid": (400, "invalid"),
    "unauthenticated": (401, "unauthenticated"),
    "forbidden": (403, "forbidden"),
    "too_old": (410, "too_old"),
    "overloaded": (429, "refused"),
    "unavailable": (503, "refused"),
    "unknown": (504, "unknown"),
}
"""By protobuf's name for each: its status and code in HTTP."""
STAGES = ["", "first", "later"]
"""By protobuf's number for each."""


class CutShort(bytes):
    """Part of an answer, after which the connection is dropped."""


@dataclass(frozen=True)
class Call:
    kind: str
    """Such as `write`, `transact`, `read` or `watch`. Opening a session and pings are `livez`."""
    forward: Callable[[], bytes]
    """Has the gateway run it, each time on a new connection. A watch gives its first events."""
    error: Callable[..., bytes]
    """Makes up an answer, from a key of `ERRORS` and any other fields."""
    announces: bool
    """Whether it is a read that says what its transaction will write."""
    has_pending: Callable[[bytes], bool]
    """Whether an answer to it has pending values."""
    with_level: Callable[[bytes, str], bytes] = lambda answer, _: answer
    """Makes an answer to it say that the gateway sheds these shares."""
    stage: str = ""
    """Where in a transaction its client says that it is: `first`, `later` or nowhere."""
    has_draw: bool = False
    with_errors: Callable[..., bytes] = lambda answer, *_: answer
    """Puts errors in place of the last results of an answer to many writes. Each is a dictionary of
    fields, whose `code` is a key of `ERRORS`."""
    sequences: tuple[int, ...] = ()
    """Those of many writes."""
    bookmark: str = ""
    """That of a watch over HTTP."""


Meddle = Callable[[Call], bytes | None]


class FaultyGateway(Proxy):
    """Each keyword is a kind of call, or `other`. It gives an answer, or `None` to hang up."""

    def __init__(self, upstream: str, other: Meddle = lambda call: call.forward(), **kinds: Meddle):
        super().__init__(upstream, lambda call: kinds.get(call.kind, other)(call))
        self.RequestHandlerClass, self.messages = _Handler, messages()

    def secure(self, tls: ssl.SSLContext) -> None:
        """A client sends a token only over TLS."""
        self.socket = tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)


def read_frame(stream: BufferedIOBase) -> bytes:
    header = stream.read(FRAME.size)
    return header + stream.read(FRAME.unpack(header)[0])


def read_through(stream: BufferedIOBase, end: bytes) -> bytes:
    text = b""
    while end not in text and (piece := stream.read1()):
        text += piece
    return text


class _Handler(BaseHTTPRequestHandler):
    server: "FaultyGateway"

    def ask(self, body: bytes, connection: str) -> BufferedIOBase:
        """Sends this request to the gateway."""
        headers = {it.lower(): value for it, value in self.headers.items()}
        lines = (f"{it}: {value}" for it, value in (headers | {"connection": connection}).items())
        with socket.create_connection(self.server.upstream.split(":")) as gateway:
            gateway.sendall("\r\n".join([self.requestline, *lines, "", ""]).encode() + body)
            return gateway.makefile("rwb")

    def answer(self, call: Call) -> bool:
        """Returns whether the connection is to stay open."""
        answer = self.server.meddle(call) or CutShort()
        with self.writing:
            self.wfile.write(answer)
        return not isinstance(answer, CutShort)

    def relay(self) -> None:
        self.writing = threading.Lock()
        if self.headers.get("upgrade", "").startswith("meridian-session/"):
            return self.relay_session()
        if "upgrade" in self.headers:
            return self.send_error(404)
        if len(self.requestline) > LONGEST_REQUEST_LINE:
            return self.send_error(414)
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        kind = self.path.partition("?")[0].rpartition("/")[2]

        def forward() -> bytes:
            with self.ask(body, "close") as gateway:
                return read_through(gateway, b"\n\n") if kind == "watch" else gateway.read()

        def error(name: str, **fields: int | str) -> bytes:
            status, code = ERRORS[name]
            text = json.dumps({"error": {"code": code, "message": name, **fields}})
            return f"HTTP/1.0 {status} {name}\r\n".encode() + DIRECT + b"\r\n" + text.encode()

        def has_pending(answer: bytes) -> bool:
            return b'"pending":[{' in answer

        def with_level(answer: bytes, level: str) -> bytes:
            return answer.replace(b"\r\n", f"\r\nmeridian-level: {level}\r\n".encode(), 1)

        def with_errors(answer: bytes, *errors: dict) -> bytes:
            head, _, text = answer.partition(b"\r\n\r\n")
            reply = json.loads(text)
            reply["results"][-len(errors) :] = [
                {"error": {**it, "code": ERRORS[it["code"]][1], "message": it["code"]}}
                for it in errors
            ]
            if all("error" in it for it in reply["results"]):
                del reply["stamp"]
            kept = [it for it in head.split(b"\r\n") if not it.startswith(b"content-length")]
            return b"\r\n".join([*kept, DIRECT, json.dumps(reply).encode()])

        writes = json.loads(body)["writes"] if kind == "writes" else []
        sequences = tuple(it["id"]["sequence"] for it in writes)
        [bookmark] = parse_qs(self.path.partition("?")[2]).get("bookmark", [""])
        marks = self.headers.get("meridian-transaction", ""), "meridian-draw" in self.headers
        announces = kind == "read" and bool(json.loads(body).get("announced"))
        rest = *marks, with_errors, sequences, bookmark
        self.answer(Call(kind, forward, error, announces, has_pending, with_level, *rest))

    do_GET = do_POST = relay

    def relay_session(self) -> None:
        def upgrade() -> bytes:
            with self.ask(b"", "upgrade") as gateway:
                return read_through(gateway, b"\r\n\r\n")

        if self.answer(Call("livez", upgrade, lambda _: b"", False, lambda _: False)):
            # Threads cannot share a TLS connection.
            while isinstance(self.connection, ssl.SSLSocket):
                if not self.relay_frame(read_frame(self.rfile)):
                    return
            while True:
                frame = read_frame(self.rfile)
                threading.Thread(target=self.relay_frame, args=[frame], daemon=True).start()

    def relay_frame(self, frame: bytes) -> bool:
        """Returns whether the connection is still open."""
        request, response = (self.server.messages[it] for it in ("Request", "Response"))

        def forward() -> bytes:
            with self.ask(b"", "upgrade") as gateway:
                read_through(gateway, b"\r\n\r\n")
                gateway.write(frame)
                gateway.flush()
                return read_frame(gateway)

        def error(name: str, **fields: int | str) -> bytes:
            made_up = response(error={"code": f"CODE_{name.upper()}", "message": name, **fields})
            tag = FRAME.unpack_from(frame)[1]
            return FRAME.pack(made_up.ByteSize(), tag) + made_up.SerializeToString()

        def has_pending(answer: bytes) -> bool:
            return bool(response.FromString(answer[FRAME.size :]).read.pending)

        def with_level(answer: bytes, level: str) -> bytes:
            body = answer[FRAME.size :] + response(level=level).SerializeToString()
            return FRAME.pack(len(body), FRAME.unpack_from(answer)[1]) + body

        def with_errors(answer: bytes, *errors: dict) -> bytes:
            reply = response.FromString(answer[FRAME.size :])
            del reply.writes.results[-len(errors) :]
            for it in errors:
                code = f"CODE_{it['code'].upper()}"
                reply.writes.results.add(error={**it, "code": code, "message": it["code"]})
            body = reply.SerializeToString()
            return FRAME.pack(len(body), FRAME.unpack_from(answer)[1]) + body

        sent = request.FromString(frame[FRAME.size :])
        kind, marks = sent.WhichOneof("call"), (STAGES[sent.stage], sent.HasField("draw"))
        kind = {None: "livez", "events": "watch"}.get(kind, kind)
        announces = bool(sent.read.announced)
        rest = *marks, with_errors, tuple(it.id.sequence for it in sent.writes.writes)
        # The client or the gateway may hang up at any moment.
        with suppress(OSError, struct.error):
            if self.answer(Call(kind, forward, error, announces, has_pending, with_level, *rest)):
                return True
        with suppress(OSError):
            self.connection.shutdown(socket.SHUT_RDWR)
        return False
