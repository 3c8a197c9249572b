"""Generated stubs, gRPC's own services, nginx, a browser and `requests`, each as it comes."""

import json
import shutil
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import grpc
import pytest
import requests
from grpc_health.v1.health_pb2 import HealthCheckRequest, HealthCheckResponse
from grpc_health.v1.health_pb2_grpc import HealthStub
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import (
    ProtoReflectionDescriptorDatabase,
)
from meridian import update
from playwright.sync_api import Page

from harness import PATIENCE, ROOT, Cluster, Port, Process, eventually, settled
from stubs import PROTO, messages
from test_docs import examples
from tools import maven, nginx, npm, output

SERVICE = "meridian.v1.Meridian"
WATCHES = 4_000
"""The most on one connection."""


@pytest.fixture(scope="module")
def node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster.alone(tmp_path_factory.mktemp("node")) as node:
        yield node


def address(cluster: Cluster, node: str | None = None) -> str:
    return cluster.url(node).removeprefix("http://")


def connect(cluster: Cluster, node: str | None = None, **options: Any) -> grpc.Channel:
    return grpc.insecure_channel(address(cluster, node), [("grpc.enable_http_proxy", 0)], **options)


def call(channel: grpc.Channel, method: str, **fields: Any) -> Any:
    request, response = (messages()[method + it] for it in ("Request", "Response"))
    kind = channel.unary_stream if method == "Watch" else channel.unary_unary
    stub = kind(f"/{SERVICE}/{method}", request.SerializeToString, response.FromString)
    return stub(request(**fields), timeout=2 * PATIENCE)


def test_health_says_when_a_node_is_about_to_stop(tmp_path: Path) -> None:
    with Cluster.alone(tmp_path, "--stop-delay", "60s") as node, connect(node) as channel:
        health = HealthStub(channel)
        statuses = (it.status for it in health.Watch(HealthCheckRequest(), timeout=PATIENCE))
        assert HealthCheckResponse.SERVING in statuses
        with pytest.raises(grpc.RpcError) as unknown:
            health.Check(HealthCheckRequest(service="other"))
        assert unknown.value.code() == grpc.StatusCode.NOT_FOUND
        node.signal(signal.SIGTERM)
        assert next(statuses) == HealthCheckResponse.NOT_SERVING
        checked = health.Check(HealthCheckRequest(service=SERVICE))
        assert checked.status == HealthCheckResponse.NOT_SERVING


def test_a_request_may_use_gzip_and_is_held_to_its_inflated_size(node: Cluster, own: str) -> None:
    key = own + "x" * 300
    node.client().write(update(key).set(status="held"))
    with connect(node, compression=grpc.Compression.Gzip) as channel:
        with pytest.raises(grpc.RpcError, match="a message may have"):
            call(channel, "Scan", filter={"prefix": "x" * (16 << 20)})
        eventually(
            "the scan finds it", lambda: key in str(call(channel, "Scan", filter={"prefix": key}))
        )


def test_reflection_describes_every_call(node: Cluster) -> None:
    with connect(node) as channel:
        reflection = ProtoReflectionDescriptorDatabase(channel)
        assert {SERVICE, "grpc.health.v1.Health"} <= {*reflection.get_services()}
        [served] = reflection.FindFileContainingSymbol(SERVICE).service
    declared = messages()["Request"].DESCRIPTOR.file.services_by_name["Meridian"]
    assert [it.name for it in served.method] == [it.name for it in declared.methods]


def test_a_channel_that_is_full_of_watches_still_takes_a_write(node: Cluster, own: str) -> None:
    with connect(node) as channel:
        watches: list[Any] = []
        while len(watches) < WATCHES:
            batch = [call(channel, "Watch", filter={"entity": own}) for _ in range(500)]
            watches += [watch for watch in batch if next(watch)]
        with pytest.raises(grpc.RpcError) as refused:
            next(call(channel, "Watch", filter={"entity": own}))
        assert refused.value.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
        written = call(channel, "Write", entity=own, set=[{"name": "n"}], timeout_ms=60_000)
        for watch in watches[::100]:
            entries = (entry for it in watch for entry in it.events.entries)
            assert next(entries).position == written.position


def test_too_large_a_message_is_an_invalid_argument(node: Cluster, own: str) -> None:
    with connect(node) as channel, pytest.raises(grpc.RpcError) as refused:
        call(channel, "Write", entity=own, set=[{"name": "n", "value": {"bytes": bytes(5 << 20)}}])
    assert refused.value.code() == grpc.StatusCode.INVALID_ARGUMENT


def example(language: str, folder: Path) -> Path:
    """A copy, in which it can be built."""
    shutil.copytree(PROTO, folder / "proto")
    place = Path("clients/examples", language)
    return shutil.copytree(ROOT / place, folder / place)


def assert_claimed_once(node: Cluster, slot: str, printed: str) -> None:
    [change] = (it for page in node.client().history(slot, latest=True) for it in page.items)
    assert printed.count(f"claimed at {change.position}\n") == 2


def test_the_java_example(node: Cluster, own: str, tmp_path: Path) -> None:
    command = maven(), "-q", "-B", "compile", "exec:java", f"-Dexec.args={address(node)} {own}"
    assert_claimed_once(node, own, output(*command, cwd=example("java", tmp_path)))


def test_the_typescript_examples(node: Cluster, own: str, tmp_path: Path) -> None:
    def run(script: str) -> str:
        return output("sh", "-ec", f'PATH="$0:$PATH"; {script}', npm().parent, cwd=folder)

    folder = example("typescript", tmp_path)
    run("npm ci --no-audit --no-fund && npm run build")
    assert_claimed_once(node, own, run(f"node build/http.js {address(node)} {own}"))
    assert run(f"node build/http.js {address(node)} {own}") == "taken\n"
    assert run(f"node build/grpc.js {address(node)} {own}") == "container/3\n"
    assert run(f"node build/concurrent.js {address(node)} {own}gate") == "missed 0\n"


@contextmanager
def behind_nginx(url: str, folder: Path) -> Iterator[str]:
    """Only the places of its files differ from its defaults."""
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    with Port() as port:
        (folder / "nginx.conf").write_text(f"""
            daemon off; master_process off; pid pid; error_log stderr; events {{}}
            http {{
                access_log off; {" ".join(f"{it}_temp_path {it};" for it in kinds)}
                server {{ listen 127.0.0.1:{port.number}; location / {{ proxy_pass {url}; }} }}
            }}""")
        with Process([nginx(), "-e", "stderr", "-p", folder, "-c", "nginx.conf"], folder / "log"):
            eventually("nginx listens", (folder / "pid").exists)
            yield f"http://127.0.0.1:{port.number}"


def test_requests_reads_whole_events_through_nginx(node: Cluster, own: str, tmp_path: Path) -> None:
    """Were the stream buffered, a buffer's worth of progress would come before the write."""
    text = "Åland \x85 \u2028 \u2029 \x1c 上海"
    with behind_nginx(node.url(), tmp_path) as url, requests.Session() as session:
        session.trust_env = False
        watch = session.get(f"{url}/v1/watch?entity={own}", stream=True, timeout=20)
        lines = watch.iter_lines(decode_unicode=True)
        events = (json.loads(it.removeprefix("data:")) for it in lines if it.startswith("data:"))
        next(events)
        node.client().write(update(own).set(text=text))
        assert next(it for it in events if "writes" in it)["writes"][0]["set"] == {"text": text}


def test_an_event_source_outlasts_a_cut(demo: Cluster, page: Page, tmp_path: Path) -> None:
    def write() -> int:
        return settled(abroad, lambda: abroad.write(update("shipment/watched").set(n=1)))

    [script], abroad = examples("docs/guide/standard-tools.md", "js"), demo.client("central")
    with behind_nginx(demo.url("west-1"), tmp_path) as url:
        page.goto(f"{url}/livez")
        page.evaluate(f"""() => {{
            Object.assign(window, {{positions: [], marks: 0, refusals: 0, isClosed: false}});
            const show = (entry) => positions.push(entry.position);
            {script.replace("?", "?timeout_ms=200&")}
            watch.addEventListener("progress", () => marks++);
            watch.onerror = (event) => {{
                refusals += "data" in event;
                isClosed = watch.readyState === EventSource.CLOSED;
            }};
        }}""")
        page.wait_for_function("() => marks > 0")
        written = [write()]
        with demo.fault("cut", "west"):
            # The first ends the stream, and the second answers a reconnection.
            page.evaluate("refusals = 0")
            page.wait_for_function("() => refusals >= 2 || isClosed")
            written.append(write())
        page.wait_for_function("() => positions.length >= 2 || isClosed")
        assert page.evaluate("positions") == written
