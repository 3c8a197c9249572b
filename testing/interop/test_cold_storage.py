"""An archive on S3, some of whose files a lifecycle rule has moved to cold storage."""

# mypy: allow-untyped-defs

import os

import pytest
from meridian import update

from harness import Cluster, Process, eventually, settled
from servers import Proxy
from test_s3 import history, manifests

COLD = b"<Error><Code>InvalidObjectState</Code></Error>"


class Lifecycle:
    """Refuses to give one file, as S3 does, and counts how often."""

    def __init__(self):
        self.cold, self.refusals = None, 0

    def __call__(self, request, forward):
        if request.command == "GET" and self.cold and request.path.endswith(self.cold):
            self.refusals += 1
            return 403, [("Content-Length", str(len(COLD)))], COLD
        return forward()


@pytest.fixture
def lifecycle():
    return Lifecycle()


@pytest.fixture
def node(s3, own, tmp_path, lifecycle):
    with Proxy(s3.url, lifecycle) as proxy:
        url = f"s3://{s3.BUCKET}/{own.rstrip('/')}"
        env = s3.env | {"AWS_ENDPOINT": f"http://{proxy.address}"}
        with Cluster.alone(tmp_path, "--archive", url, env=env) as node:
            write_and_save(node)
            yield node


def write_and_save(node):
    with node.client() as client:
        settled(client, lambda: client.write(update("a").set(filler=os.urandom(500))))
    node.run("backup", "--to", node.dir.parent / "makes-a-save")


def test_an_archive_opens_though_a_file_of_its_index_is_cold(s3, own, node, lifecycle):
    node.kill()
    lifecycle.cold = min(key for key in s3.list(own) if key.endswith(".postings"))
    Process.start(node)
    has_opened = lambda: len(node.logged('"ready"')) > 1  # noqa: E731
    eventually("it opens or keeps trying", lambda: has_opened() or lifecycle.refusals > 2)
    eventually("the archive opens", node.is_healthy)
    position = node.client().write(update("b").set(n=1))
    lifecycle.cold = None
    assert history(node.client(), "b") == [(position, {"n": 1})]


def test_a_cold_object_does_not_stop_the_retention_in_silence(s3, own, node, lifecycle):
    def has_trimmed():
        return any(it["forgotten"]["through"] for it in manifests(s3, own).values())

    def has_tried():
        write_and_save(node)
        return has_trimmed() or lifecycle.refusals > 1

    def complaint():
        problems = str(node.run("status")["problems"])
        return problems if "delete old history" in problems else ""

    lifecycle.cold = min(key for key in s3.list(own) if key.endswith(".parquet"))
    node.run("retention", "set", "5s")
    eventually("it trims or keeps trying", has_tried)
    # The proxy and the bucket see what a compaction does before that ends, and `status` only after.
    assert lifecycle.cold in eventually("`status` says that nothing is deleted", complaint)
    lifecycle.cold = None
    eventually("it trims", lambda: write_and_save(node) or has_trimmed())
    eventually("`status` no longer says so", lambda: not complaint())
