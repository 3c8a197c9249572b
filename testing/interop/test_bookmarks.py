"""A program with no library keeps its bookmarks as the API guide says, over HTTP and gRPC."""

# mypy: allow-untyped-defs

import httpx
import pytest
from grpc import RpcError

from harness import PATIENCE, eventually
from test_docs import examples
from test_standard_tools import call, connect


class Refused(Exception):
    pass


class Http:
    def __init__(self, demo):
        self.demo = demo

    def post(self, node, path, **body):
        answer = httpx.post(f"{self.demo.url(node)}/v1/{path}", json=body, timeout=PATIENCE).json()
        if "error" in answer:
            assert answer["error"]["code"] == "refused", answer
            raise Refused(answer["error"]["message"])
        return answer

    def write_regional(self, node, key, bookmark):
        body = {"entity": key, "set": {"n": 1}, "ack": "regional", "timeout_ms": 30_000}
        return self.post(node, "write", bookmark=bookmark, **body)

    def read(self, node, key, bookmark):
        answer = self.post(node, "read", entities=[key], bookmark=bookmark, timeout_ms=2_000)
        return {"bookmark": answer["bookmark"], "exists": bool(answer["entities"][key])}


class Grpc:
    def __init__(self, demo):
        self.demo = demo

    def call(self, node, method, **fields):
        with connect(self.demo, node) as channel:
            try:
                return call(channel, method, **fields)
            except RpcError as error:
                assert error.code().name == "UNAVAILABLE", error
                raise Refused(error.details()) from None

    def write_regional(self, node, key, bookmark):
        changes = [{"name": "n", "value": {"integer": 1}}]
        fields = {"entity": key, "set": changes, "ack": "ACK_REGIONAL", "timeout_ms": 30_000}
        return {"bookmark": self.call(node, "Write", bookmark=bookmark, **fields).bookmark}

    def read(self, node, key, bookmark):
        fields = {"entities": [{"entity": key}], "bookmark": bookmark, "timeout_ms": 2_000}
        answer = self.call(node, "Read", **fields)
        return {"bookmark": answer.bookmark, "exists": bool(answer.entities[0].cells)}


def once_served(send):
    def attempt():
        try:
            return send()
        except Refused:
            return None

    return eventually("the call is served", attempt)


@pytest.mark.parametrize("kind", [Http, Grpc])
def test_a_slow_reads_answer_does_not_hide_a_write_that_overtook_it(demo, own, kind):
    api, guide = kind(demo), {}
    exec(*examples("docs/guide/api.md", "python"), guide)

    def send(call, node):
        return guide["with_bookmarks"](lambda bookmark: call(node, own, bookmark))

    def overtaken_read(node, key, bookmark):
        answer = api.read(node, key, bookmark)
        once_served(lambda: send(api.write_regional, "west-1"))
        return answer

    with demo.fault("cut", "west"):
        assert not once_served(lambda: send(overtaken_read, "east-1"))["exists"]
        assert len(guide["kept"]) == 2
        for node in "east-1", "west-1":
            with pytest.raises(Refused, match="bookmark covers regional writes"):
                send(api.read, node)
    assert once_served(lambda: send(api.read, "east-1"))["exists"]
    assert len(guide["kept"]) == 1
