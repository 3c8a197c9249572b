"""The public HTTP API, and the record of everything that crossed it.

A row of the record is a call, a watch, or a note of what the operator did. Times come from one
monotonic clock: `start` is taken before the first byte is sent, and `end` after the last is read.
"""

import http.client
import itertools
import json
import time
from urllib.parse import urlencode

from demo import region_of

TIMEOUT_MS = 2000
SOCKET_TIMEOUT = 4
NETWORK_ERRORS = (OSError, http.client.HTTPException)


class Record:
    def __init__(self):
        self.rows, self.numbers, self.began = [], itertools.count(), time.monotonic()

    def now(self):
        return time.monotonic() - self.began

    def add(self, kind, **fields):
        row = {"n": next(self.numbers), "kind": kind, "end": self.now(), **fields}
        self.rows.append(row)
        return row


class Line:
    """One client's connections."""

    def __init__(self, demo, record):
        self.demo, self.record, self.connections = demo, record, {}

    def call(self, node, kind, sent, **notes):
        """The status is 0 if the request never left, and None if it left and no answer came."""
        start, status, got = self.record.now(), 0, {}
        try:
            connection = self.connections.pop(node, None) or self._connect(node)
            status = None
            body = json.dumps({"timeout_ms": TIMEOUT_MS, **sent})
            connection.request("POST", f"/v1/{kind}", body, {"Content-Type": "application/json"})
            answer = connection.getresponse()
            got, status = json.loads(answer.read()), answer.status
            self.connections[node] = connection
        except NETWORK_ERRORS:
            self.demo.failed_at[node] = time.monotonic()
        where = {"node": node, "region": region_of(node)}
        return self.record.add(
            kind, start=start, sent=sent, status=status, got=got, **where, **notes
        )

    def watch(self, node, sent, is_done):
        """Listens until `is_done(through)`. `through` is where the server said to resume."""
        start, through, entries, snapshot, errors = self.record.now(), sent.get("after"), [], [], []
        try:
            connection = self._connect(node)
            connection.request("GET", f"/v1/watch?{urlencode(sent)}")
            for name, number, data in events(connection.getresponse()):
                data.pop("bookmark", None)
                {"": entries, "snapshot": snapshot, "error": errors}.get(name, []).append(data)
                through = through if number is None else int(number)
                if is_done(through):
                    break
            connection.close()
        except NETWORK_ERRORS:
            pass
        heard = {"through": through, "entries": entries, "snapshot": snapshot, "errors": errors}
        return self.record.add("watch", start=start, node=node, sent=sent, **heard)

    def _connect(self, node):
        connection = http.client.HTTPConnection(self.demo.gateways[node], timeout=SOCKET_TIMEOUT)
        connection.connect()
        return connection


def events(answer):
    """The name, id and data of each whole server-sent event."""
    if answer.status != 200:
        yield "error", None, json.loads(answer.read())
        return
    fields = {}
    for line in answer:
        if line != b"\n":
            name, _, value = line.partition(b":")
            fields[name] = value.strip()
        elif b"data" in fields:
            yield fields.get(b"event", b"").decode(), fields.get(b"id"), json.loads(fields[b"data"])
            fields = {}
