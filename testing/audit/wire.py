"""The public HTTP API, and the record of every call made to it.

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
# The status that a write in `/v1/writes` would have had, if it had been sent alone.
STATUS_OF_CODE = {"invalid": 400, "forbidden": 403, "too_old": 410, "refused": 503, "unknown": 504}
NETWORK_ERRORS = (OSError, http.client.HTTPException)


class Record:
    def __init__(self):
        self.rows, self.numbers, self.began = [], itertools.count(), time.monotonic()
        self.word = "audit" + "".join(
            random.SystemRandom().choices(string.ascii_lowercase, k=SUFFIX_LETTERS)
        )
        self.entries = {}
        self.has_marks = False
        """Whether some writes have an `as_of`. Watches then ask for marks, unless told not to."""

    def now(self):
        return time.monotonic() - self.began

    def add(self, kind, **fields):
        row = {"n": next(self.numbers), "kind": kind, "end": self.now(), **fields}
        self.rows.append(row)
        return row

    def encode(self, sent):
        return json.dumps(sent).replace("audit", self.word)

    def decode(self, got):
        """What is not JSON is recorded as an error with no code, for the checks to find."""
        try:
            return json.loads(got.decode().replace(self.word, "audit"))
        except ValueError:
            return {"error": {"code": None, "message": repr(got[:100])}}

    def interned(self, entry):
        """Interns an entry, so that all the watches that received it share one copy."""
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


class HttpClient:
    """One client's connections. Ids are recorded as the workload token's watches see them."""

    def __init__(self, cluster, record):
        self.cluster, self.record, self.idle, self.holder = cluster, record, {}, "workload"
        self.stamps = {}
        """The latest from each region. They are kept out of the record's answers."""

    def call(self, node, kind, sent, **notes):
        """The status is 0 if the request never left, and None if it left and no answer came."""
        return self.record.add(kind, sent=sent, **self._post(node, kind, sent, notes))

    def write_many(self, node, writes, options, **notes):
        """Calls `/v1/writes`, and records each write as a call of its own, for the same checks."""
        call = self._post(node, "writes", {"writes": writes, **options}, notes)
        rows, got = [], call["got"]
        results = got["results"] if call["status"] == 200 else [None] * len(writes)
        for write, result in zip(writes, results, strict=True):
            if result is None:
                own = {}
            elif "error" in result:
                own = {"status": STATUS_OF_CODE[result["error"]["code"]], "got": result}
            else:
                own = {"got": {**result, "bookmark": got["bookmark"]}}
            rows.append(self.record.add("write", sent=write | options, in_bulk=True, **call | own))
        return rows

    def _post(self, node, kind, sent, notes):
        start, status, got, notes = self.record.now(), 0, {}, {"holder": self.holder, **notes}
        kept = self.idle.pop(node, None)
        try:
            connection = kept or self.cluster.connect(node)
            status = None
            body = self.record.encode({"timeout_ms": TIMEOUT_MS, **sent})
            body = body.replace(f'"client": "{self.holder}:', '"client": "')
            region = self.cluster.homes[node]
            headers = {"meridian-region": self.cluster.regions.index(region)}
            connection.request(
                "POST", f"/v1/{kind}", body, self._headers(notes["holder"]) | headers
            )
            answer = connection.getresponse()
            got, status = self.record.decode(answer.read()), answer.status
            self.idle[node] = connection
            if "stamp" in got:
                self.stamps[region] = got.pop("stamp")
        except NETWORK_ERRORS as error:
            # A connection from before a restart says nothing against the node as it is now.
            if not (kept and isinstance(error, ConnectionError | ssl.SSLEOFError)):
                self.cluster.failed_at[node] = time.monotonic()
        where = {"node": node, "region": self.cluster.homes[node]}
        times = {"start": start, "end": self.record.now()}
        return {"status": status, "got": got, **times, **where, **notes}

    def watch(self, node, sent, is_done, by_header=False, **notes):
        """Listens until `is_done(through)`. `through` is where the server said to resume."""
        start, through, entries, snapshot, errors = self.record.now(), sent.get("after"), [], [], []
        query, first = json.loads(self.record.encode(sent)), None
        if notes.setdefault("marks", self.record.has_marks):
            query["marks"] = "true"
        headers = self._headers(notes.get("holder", self.holder))
        if by_header:
            headers["Last-Event-ID"], query["after"] = query["after"], 0
        try:
            connection = self.cluster.connect(node)
            connection.request("GET", f"/v1/watch?{urlencode(query)}", headers=headers)
            for name, number, data in events(connection.getresponse()):
                data = self.record.decode(data)
                data.pop("bookmark", None)
                data = data if name else self.record.interned(data)
                {"": entries, "snapshot": snapshot, "error": errors}.get(name, []).append(data)
                through = through if number is None else int(number)
                first = through if first is None else first
                if is_done(through):
                    break
            connection.close()
        except NETWORK_ERRORS:
            pass
        received = {"through": through, "entries": entries, "snapshot": snapshot, "errors": errors}
        return self.record.add(
            "watch", start=start, node=node, sent=sent, first=first, **received, **notes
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
