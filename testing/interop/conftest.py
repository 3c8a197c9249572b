import gc
import os
import random
import secrets
from contextlib import ExitStack

import httpx
import pytest

from harness import PATIENCE, Cluster, eventually
from servers import S3, Postgres, Tables
from tools import browser_page


def pytest_collection_finish():
    """A full collection of the modules' objects stops every proxy for a tenth of a second or more,
    and a client may take that for a dead gateway."""
    gc.freeze()


def pytest_runtest_setup(item):
    """Each test, with its fixtures, draws the same cases in every run."""
    random.seed(f"{os.environ.get('MERIDIAN_TEST_SEED', '1')} {item.nodeid}")


@pytest.fixture(scope="session")
def shared_demo(tmp_path_factory):
    with Cluster.demo(tmp_path_factory.mktemp("demo")) as demo:
        yield demo


@pytest.fixture
def demo(shared_demo):
    """Nine nodes in three regions, with two stripes. Every test leaves it healed."""
    eventually("the demo is healthy", shared_demo.is_healthy)
    return shared_demo


@pytest.fixture(scope="module")
def trucks(tmp_path_factory):
    """A demo in which `truck` is indexed, as well as transactional."""

    def can_search(node):
        url = f"{demo.url(node)}/v1/search"
        return httpx.post(url, json={"where": {"truck": 0}}, timeout=PATIENCE).is_success

    with Cluster.demo(tmp_path_factory.mktemp("trucks")) as demo:
        demo.run("index", "add", "truck")
        eventually("every gateway has the index", lambda: all(map(can_search, demo.nodes)))
        yield demo


@pytest.fixture
def own():
    """A prefix for keys that no other test uses."""
    return f"test/{secrets.token_hex(4)}/"


@pytest.fixture
def page():
    """A tab in a real browser. A script's error, or a fetch that is forbidden, is a failure."""
    with browser_page() as page:
        yield page


@pytest.fixture(scope="session")
def postgres():
    with Postgres() as server:
        yield server


@pytest.fixture
def tables(postgres):
    return Tables(postgres)


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture(scope="session")
def s3(tmp_path_factory):
    with S3(tmp_path_factory.mktemp("s3")) as server:
        yield server
