"""The public HTTP API, and the record of everything that crossed it.

A row of the record is a call, a watch, or a note of what the operator did. Times come from one
monotonic clock: `start` is taken before the first byte is sent, and `end` after the last is read.

Every key, client and searchable value has the word `audit` in it. On the wire, and not in the record,
that word has a suffix of this run's own. So a cluster may hold other data, or earlier audits'.
"""

import gzip
import http.client
import itertools
import json
import random
import ssl
import string
import time
from urllib.parse import urlencode

TIMEOUT_MS = 2000
SUFFIX_LETTERS = 6
NETWORK_ERRORS = (OSError, http.client.HTTPException)


class Record:
    def __init__(self):
        self.rows, self.numbers, self.began = [], itertools.count(), time.monotonic()
        self.word = "audit" + "".join(
            random.SystemRandom().choices(string.ascii_lowercase, k=SUFFIX_LETTERS)
        )
        self.entries = {}

    def now(self):
        return time.monotonic() - self.began

    def add(self, kind, **fields):
        row = {"n": next(self.numbers), "kind": kind, "end": self.now(), **fields}
        self.rows.append(row)
        return row

    def encode(self, sent):
        return json.dumps(sent).replace("audit", self.word)

    def decode(self, got):
        return json.loads(got.decode().replace(self.word, "audit"))

    def shared(self, entry):
        """One copy of an entry for all the watches that heard it alike."""
        first = self.entries.setdefault((entry["position"], len(entry["writes"])), entry)
        return first if first == entry else entry

    def save(self, path):
        with gzip.open(path, "wt", compresslevel=1) as file:
            file.writelines(json.dumps(row) + "\n" for row in list(self.rows))

    def save_pairs(self, path):
        """The calls that Porcupine wants."""
        lines = (json.dumps(row) for row in self.rows if "status" in row)
        with open(path, "w") as file:
            file.writelines(line + "\n" for line in lines if "audit/pair/" in line)


class Line:
    """One client's connections. The record spells its ids as the town's subscribers see them."""

    def __init__(self, cluster, record):
        self.cluster, self.record, self.connections, self.holder = cluster, record, {}, "town"

    def call(self, node, kind, sent, **notes):
        """The status is 0 if the request never left, and None if it left and no answer came."""
        start, status, got, notes = self.record.now(), 0, {}, {"holder": self.holder, **notes}
        kept = self.connections.pop(node, None)
        try:
            connection = kept or self.cluster.connect(node)
            status = None
            body = self.record.encode({"timeout_ms": TIMEOUT_MS, **sent})
            body = body.replace(f'"client": "{self.holder}:', '"client": "')
            connection.request("POST", f"/v1/{kind}", body, self._headers(notes["holder"]))
            answer = connection.getresponse()
            got, status = self.record.decode(answer.read()), answer.status
            self.connections[node] = connection
        except NETWORK_ERRORS as error:
            # A connection from before a restart says nothing against the node as it is now.
            if not (kept and isinstance(error, ConnectionError | ssl.SSLEOFError)):
                self.cluster.failed_at[node] = time.monotonic()
        where = {"node": node, "region": self.cluster.homes[node]}
        return self.record.add(
            kind, start=start, sent=sent, status=status, got=got, **where, **notes
        )

    def watch(self, node, sent, is_done, by_header=False, **notes):
        """Listens until `is_done(through)`. `through` is where the server said to resume."""
        start, through, entries, snapshot, errors = self.record.now(), sent.get("after"), [], [], []
        query, first = json.loads(self.record.encode(sent)), None
        headers = self._headers(notes.get("holder", self.holder))
        if by_header:
            headers["Last-Event-ID"], query["after"] = query["after"], 0
        try:
            connection = self.cluster.connect(node)
            connection.request("GET", f"/v1/watch?{urlencode(query)}", headers=headers)
            for name, number, data in events(connection.getresponse()):
                data = self.record.decode(data)
                data.pop("bookmark", None)
                data = data if name else self.record.shared(data)
                {"": entries, "snapshot": snapshot, "error": errors}.get(name, []).append(data)
                through = through if number is None else int(number)
                first = through if first is None else first
                if is_done(through):
                    break
            connection.close()
        except NETWORK_ERRORS:
            pass
        heard = {"through": through, "entries": entries, "snapshot": snapshot, "errors": errors}
        return self.record.add(
            "watch", start=start, node=node, sent=sent, first=first, **heard, **notes
        )

    def _headers(self, holder):
        token = self.cluster.tokens.get(holder)
        return {"Authorization": f"Bearer {token}"} if token else {}


def events(answer):
    """The name, id and data of each whole server-sent event."""
    if answer.status != 200:
        yield "error", None, answer.read()
        return
    fields = {}
    for line in answer:
        if line != b"\n":
            name, _, value = line.partition(b":")
            fields[name] = value.strip()
        elif b"data" in fields:
            yield fields.get(b"event", b"").decode(), fields.get(b"id"), fields[b"data"]
            fields = {}
