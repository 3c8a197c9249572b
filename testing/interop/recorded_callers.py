"""The same calls through the Python client, the command line's Rust client, and gRPC.

Every write sets `by` to a tag of its own. Its result is the status and the answer that HTTP would
give. A caller settles its doubts, and says `NO_EFFECT` only if it was told so. A query that fails
gives `None`.
"""

import json
import os
import random
import secrets
import subprocess
import time
from contextlib import suppress
from dataclasses import asdict
from functools import cache
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Any

# Its handlers can abort a child that is forked only to run another program.
os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"

import grpc
import grpc_tools.protoc
import meridian
from google.protobuf import descriptor_pb2, message_factory

from harness import PATIENCE, ROOT

PREFIX = "audit/"
Result = tuple[int, dict]
NO_EFFECT: Result = 503, {}
UNKNOWN: Result = 504, {}


def verdict(got: dict) -> Result:
    return 200 if got["outcome"] == "committed" else 409, got


def committed(position: int | None) -> Result:
    return verdict({"outcome": "committed", "position": position})


def timeout_ms():
    """Some are too short for an answer, which makes doubts even with no fault."""
    return random.choice([random.randint(20, 200), 1_000, 3_000, 3_000])


def until_settled(send):
    """A refusal of a resend says nothing of the sends before it."""
    results, deadline = send(), time.monotonic() + PATIENCE
    while UNKNOWN in results and time.monotonic() < deadline:
        time.sleep(0.1)
        pairs = zip(results, send(results), strict=True)
        results = [new if old == UNKNOWN and new != NO_EFFECT else old for old, new in pairs]
    return results


class Python:
    def __init__(self, demo, region):
        others = {node["region"] for node in demo.nodes.values()} - {region}
        self.client = demo.client(region, other_regions=map(demo.gateways, others))

    def hasty(self):
        return self.client.with_timeout(timeout_ms() / 1_000)

    def settle(self, call):
        """The answer, or the error that ended it."""
        deadline = time.monotonic() + PATIENCE
        try:
            return call()
        except meridian.Unknown as doubt:
            while time.monotonic() < deadline:
                with suppress(meridian.Error):
                    return self.client.settle(doubt.prepared)
                time.sleep(0.1)
            return doubt
        except meridian.Error as error:
            return error

    @staticmethod
    def result(answer):
        match answer:
            case meridian.Unknown():
                return UNKNOWN
            case meridian.Error():
                return NO_EFFECT
            case int() | None:
                return committed(answer)
            case meridian.Transacted():
                return committed(answer.position)
        return verdict({"outcome": type(answer).__name__.lower(), **asdict(answer)})

    def write(self, tags, regional):
        client = self.hasty()
        updates = [meridian.update(key).set(by=tag) for key, tag in tags.items()]
        if len(updates) == 1:
            write = client.write_regional if regional else client.write
            return [self.result(self.settle(lambda: write(*updates)))]
        answer = self.settle(lambda: client.write_many(updates, regional=regional))
        return [*map(self.result, answer if isinstance(answer, list) else [answer] * len(tags))]

    def transact(self, keys, begin):
        def body(attempt):
            seen = attempt.read(keys[0])
            tag = begin(seen.position, seen.entities)
            for key in keys:
                attempt.write(meridian.update(key).set(by=tag))
            assert {attempt.get(key, "by") for key in keys} == {tag}, "it missed its own writes"

        return self.result(self.settle(lambda: self.hasty().transact(body)))

    def read(self, keys, latest):
        """A function that writes nothing must be as fresh as a `latest` read."""
        if latest and random.random() < 0.5:
            with suppress(meridian.Refused, meridian.Unknown, meridian.Contended):
                done = self.hasty().transact(lambda attempt: attempt.read(keys).entities)
                return done.position, done.value
            return None
        with suppress(meridian.Refused):
            seen = self.hasty().read(keys, latest=latest)
            return seen.position, seen.entities

    def history(self, key):
        with suppress(meridian.Refused):
            pages = list(self.hasty().history(key, limit=200))
            return pages[0].position, [(it.position, it.set) for p in pages for it in p.items]

    def watch(self, after):
        for event in self.client.watch(after=after, prefix=PREFIX):
            if isinstance(event, meridian.Entry):
                yield event.position, event.origin, {it.entity: it.set for it in event.writes}


class ReadsThenCommits:
    def transact(self, keys, begin):
        if seen := self.read(keys[:1], latest=False):
            return self.commit(keys, seen[0], begin(*seen))


class CommandLine(ReadsThenCommits):
    def __init__(self, demo, region):
        self.command, self.bookmark = [demo.command[0], "--json", "--cluster", demo.file], []
        self.region = ["--region", region]

    def run(self, *words):
        command = [*self.command, *words, *self.bookmark, f"--timeout-ms={timeout_ms()}"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
        answer = json.loads(done.stdout)
        if "bookmark" in answer:
            self.bookmark = [f"--bookmark={answer['bookmark']}"]
        return done.returncode, answer

    def change(self, *words):
        def send(_=None):
            status, answer = self.run(*words, *used_id)
            if status == 4 and not used_id:
                used_id.append("--id={client}:{sequence}".format(**answer["id"]))
                used_id.append(f"--stamp={answer['id']['stamp']}")
            if "error" in answer:
                return [UNKNOWN if status == 4 else NO_EFFECT]
            return [verdict({"outcome": "committed"} | answer)]

        used_id = []
        return until_settled(send)[0]

    def write(self, tags, regional):
        options = [f"--ack={'regional' if regional else 'global'}", *self.region]
        return [self.change("write", key, f"by={tag}", *options) for key, tag in tags.items()]

    def commit(self, keys, position, tag):
        writes = (f"--set={key}.by={tag}" for key in keys)
        return self.change("transact", f"--read={keys[0]}.*@{position}", *writes)

    def read(self, keys, latest):
        status, answer = self.run("read", *keys, "--latest" if latest else "--recent", *self.region)
        if status == 0:
            return answer["position"], {
                key: {name: cell["value"] for name, cell in cells.items()}
                for key, cells in answer["entities"].items()
            }

    def history(self, key):
        status, answer = self.run("history", key, "--all", "--limit=200", *self.region)
        if status == 0:
            return answer["position"], [(it["position"], it["set"]) for it in answer["changes"]]

    def watch(self, after):
        command = [*self.command, "watch", f"--after={after}", f"--prefix={PREFIX}", *self.region]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as child:
            try:
                for event in map(json.loads, child.stdout):
                    changes = {it["entity"]: it["set"] for it in event["writes"]}
                    yield event["position"], event["origin"], changes
            finally:
                child.kill()


@cache
def messages():
    """By name. Generated modules would be in a package with the Python client's name."""
    with NamedTemporaryFile() as file:
        options = [f"-I{ROOT / 'proto'}", f"-o{file.name}", "--include_imports"]
        assert grpc_tools.protoc.main(["protoc", *options, "meridian/v1/service.proto"]) == 0
        files = descriptor_pb2.FileDescriptorSet.FromString(Path(file.name).read_bytes()).file
    return {name.split(".")[-1]: it for name, it in message_factory.GetMessages(files).items()}


def values(attributes):
    return {it.name: it.value.string for it in attributes}


def rejection(message: Any) -> dict:
    conflicts = [
        {"entity": it.entity, "attribute": it.attribute, "overtaken_at": it.overtaken_at}
        | {"value": it.value.string}
        for it in message.conflicts
    ]
    flags = {"truncated": message.truncated, "values_omitted": message.values_omitted}
    return {"conflicts": conflicts, **flags}


class Grpc(ReadsThenCommits):
    """A call each, through Google's library."""

    def __init__(self, demo, region):
        options = [("grpc.max_reconnect_backoff_ms", 500), ("grpc.enable_http_proxy", 0)]
        addresses = (url.removeprefix("http://") for url in demo.gateways(region))
        self.channels = [grpc.insecure_channel(address, options) for address in addresses]
        self.name, self.sequence, self.bookmark, self.types = secrets.token_hex(), 0, "", messages()
        self.stamp, self.only_region = "", region

    def invoke(self, shape, method, request, timeout=4):
        stub = getattr(random.choice(self.channels), shape)(
            f"/meridian.v1.Meridian/{method}",
            self.types[f"{method}Request"].SerializeToString,
            self.types[f"{method}Response"].FromString,
        )
        return stub(request, timeout=timeout)

    def failure(self, error):
        trailer = dict(error.trailing_metadata() or ()).get("meridian-error-bin")
        return NO_EFFECT if trailer and self.types["Error"].FromString(trailer).code else UNKNOWN

    def exchange(self, method, requests):
        """Each one's response, or the result of its failure."""
        responses = []
        for request in requests:
            try:
                request = self.types[f"{method}Request"](**request)
                responses.append(self.invoke("unary_unary", method, request))
            except grpc.RpcError as error:
                responses.append(self.failure(error))
        return responses

    def call(self, method, *requests):
        common = {"bookmark": self.bookmark, "timeout_ms": timeout_ms()}
        responses = self.exchange(method, [request | common for request in requests])
        if answered := [it.bookmark for it in responses if not isinstance(it, tuple)]:
            self.bookmark = ",".join(answered)
            self.stamp = next(it.stamp for it in responses if not isinstance(it, tuple))
        return responses

    def change(self, method, requests):
        def result(response):
            if isinstance(response, tuple):
                return response
            outcome = response.WhichOneof("outcome") if method == "Transact" else "committed"
            got = {"outcome": outcome, "position": response.position or None}
            return verdict(got | (rejection(response.rejected) if outcome == "rejected" else {}))

        def send(known=None):
            known = known or [UNKNOWN] * len(requests)
            doubts = [it for it, old in zip(requests, known, strict=True) if old == UNKNOWN]
            results = map(result, self.call(method, *doubts))
            return [next(results) if old == UNKNOWN else old for old in known]

        if not self.stamp:
            [answer] = self.exchange("Stamp", [{}])
            if isinstance(answer, tuple):
                return [NO_EFFECT] * len(requests)
            self.stamp = answer.stamp
        for request in requests:
            self.sequence += 1
            request["id"] = {"client": self.name, "sequence": self.sequence, "stamp": self.stamp}
        return until_settled(send)

    def write(self, tags, regional):
        requests = [
            {"entity": key, "set": [{"name": "by", "value": {"string": tag}}], "ack": int(regional)}
            for key, tag in tags.items()
        ]
        return self.change("Write", requests)

    def commit(self, keys, position, tag):
        edits = [{"attribute": "by", "set": {"string": tag}}]
        request = {"reads": [{"entity": keys[0], "position": position}]}
        request["writes"] = [{"entity": key, "edits": edits} for key in keys]
        return self.change("Transact", [request])[0]

    def read(self, keys, latest):
        at = {"at": {"latest": True}} if latest else {}
        [answer] = self.call("Read", {"entities": [{"entity": key} for key in keys], **at})
        if not isinstance(answer, tuple):
            return answer.position, {
                entity.key: {cell.attribute: cell.value.string for cell in entity.cells}
                for entity in answer.entities
            }

    def history(self, key):
        changes, page = [], {}
        while True:
            [answer] = self.call("History", {"entity": key, "limit": 200, **page})
            if isinstance(answer, tuple):
                return None
            changes += [(it.position, values(it.write.set)) for it in answer.changes]
            if not answer.next_page:
                return answer.position, changes
            page = {"page": answer.next_page}

    def watch(self, after):
        while True:
            request = self.types["WatchRequest"](filter={"prefix": PREFIX}, after=after)
            with suppress(grpc.RpcError):
                for response in self.invoke("unary_stream", "Watch", request, timeout=10):
                    for entry in response.events.entries:
                        changes = {it.entity: values(it.set) for it in entry.writes}
                        yield entry.position, entry.origin.name, changes
                    after = response.events.through
            time.sleep(0.1)


class GrpcSession(Grpc):
    """Several calls at once in a session. How that ends speaks for those that had no answer."""

    def exchange(self, method, requests):
        name, responses, unanswered = method.lower(), {}, UNKNOWN
        tagged = [{"tag": tag, name: request} for tag, request in enumerate(requests)]
        sent = iter([self.types["SessionRequest"](requests=tagged)])
        try:
            for message in self.invoke("stream_stream", "Session", sent):
                for it in message.responses:
                    failure = NO_EFFECT if it.error.code else UNKNOWN
                    responses[it.tag] = failure if it.HasField("error") else getattr(it, name)
        except grpc.RpcError as error:
            unanswered = self.failure(error)
        return [responses.get(tag, unanswered) for tag in range(len(requests))]
