"""Measures backups, restores, the archive on S3, and retention. It is run only on request.

python measure_archive.py BINARY restore|s3|latency|retention [SIZE]

SIZE is entities for `restore`, and seconds for the others.
"""

import asyncio
import json
import multiprocessing
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import httpx

import harness
from harness import ROOT, Cluster, Process, eventually, recipe
from servers import S3

WRITERS, BATCH = 8, 500
DELAY_S = 0.025
HTTP = httpx.Client(timeout=60)


def timed(*words: object) -> str:
    began, command = time.monotonic(), [str(it) for it in (harness.BINARY, *words)]
    _, status, usage = os.wait4(subprocess.Popen(command, stdout=subprocess.DEVNULL).pid, 0)
    assert status == 0
    return f"{words[0]} {time.monotonic() - began:.1f} s, {usage.ru_maxrss >> 10} MiB"


def mebibytes(folder: Path) -> int:
    return int(subprocess.run(["du", "-sm", folder], capture_output=True).stdout.split()[0])


def role(node: Cluster, kind: str) -> dict[str, Any]:
    roles = HTTP.get(f"{node.url()}/admin/status").json()["roles"]
    return next(it for it in roles if kind in json.dumps(it["peer"]).lower())


def write(url: str, keys: Callable[[int], int], count: int, rate: float, acked: Any) -> None:
    began, rng = time.monotonic(), random.Random()
    words = [rng.randbytes(4).hex() for _ in range(600)]

    def one(nth: int) -> str:
        text, note = " ".join(rng.choices(words, k=4)), rng.randbytes(40).hex()
        values = f'"status":"s{nth % 8}","carrier":"c{nth % 200}","description":"{text}"'
        return f'{{"entity":"shipment/{keys(nth)}","set":{{{values},"note":"{note}"}}}}'

    with httpx.Client(timeout=60) as client:
        for first in range(0, count, BATCH):
            unsent = [one(nth) for nth in range(first, first + BATCH)]
            while unsent:
                answer = client.post(
                    f"{url}/v1/writes", content=f'{{"writes":[{",".join(unsent)}]}}'
                )
                results = answer.json().get("results", [{}] * len(unsent))
                unsent = [
                    it for it, got in zip(unsent, results, strict=True) if "position" not in got
                ]
            with acked.get_lock():
                acked.value += BATCH
            time.sleep(max(0, began + (first + BATCH) / rate - time.monotonic()))


@contextmanager
def writing(node: Cluster, keys: Callable[[int], int], count: int, rate: float) -> Iterator[Any]:
    acked, writers = multiprocessing.Value("q"), []
    for number in range(WRITERS):
        own = lambda nth, number=number: keys(nth * WRITERS + number)  # noqa: E731
        share = node.url(), own, count // WRITERS, rate / WRITERS, acked
        writers.append(multiprocessing.get_context("fork").Process(target=write, args=share))
        writers[-1].start()
    try:
        yield acked
    finally:
        for writer in writers:
            writer.kill()


def restore(folder: Path, entities: int = 10_000_000) -> None:
    for source in "generated", "written":
        with Cluster.alone(folder / source) as old:
            if source == "generated":
                httpx.post(f"{old.url()}/v1/import", json={"recipe": recipe(entities)})
                eventually(
                    "it is imported", lambda: role(old, "archive")["status"]["saved"]["position"]
                )
                eventually("it is healthy", old.is_healthy)
            else:
                with writing(old, lambda nth: nth, entities, 200_000) as acked:
                    while acked.value < entities:
                        time.sleep(0.1)
            backup = folder / source / "backup"
            backed_up = timed("backup", "--cluster", old.file, "--to", backup)
        shutil.rmtree(old.dir)
        print(f"= {source}: {mebibytes(backup)} MiB; {backed_up}", flush=True)
        with Cluster.alone(folder / source) as new:
            print(
                "=",
                timed("restore", "--no-erasures", "--cluster", new.file, "--from", backup),
                flush=True,
            )
        shutil.rmtree(folder / source)


async def relay(listener: socket.socket, port: int) -> None:
    """Holds all that a caller sends for `DELAY_S`. `servers.Proxy` would add its own queue."""

    async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter, delay: float) -> None:
        later = asyncio.get_running_loop().call_later
        with suppress(ConnectionError):
            while data := await source.read(1 << 20):
                later(delay, sink.write, data)
        later(delay, sink.close)

    async def serve(requests: asyncio.StreamReader, caller: asyncio.StreamWriter) -> None:
        answers, server = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(copy(requests, server, DELAY_S), copy(answers, caller, 0))

    await (await asyncio.start_server(serve, sock=listener, backlog=1_024)).serve_forever()


@contextmanager
def distant(server: S3) -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        run = lambda: asyncio.run(relay(listener, server.ports["s3.port"].number))  # noqa: E731
        process = multiprocessing.get_context("fork").Process(target=run)
        process.start()
        try:
            yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        finally:
            process.kill()


def s3(folder: Path, seconds: int = 100) -> None:
    # Each is in row groups of its own, and is read once, so that no cache has its page.
    spread = [f"shipment/{digit}5-spread" for digit in range(1, 10)]
    with S3(folder) as server, distant(server) as endpoint:
        env = server.env | {"AWS_ENDPOINT": endpoint}
        with Cluster.alone(folder, "--archive", f"s3://{server.BUCKET}/it", env=env) as node:
            post = lambda path, **body: HTTP.post(node.url() + path, json=body).json()  # noqa: E731
            with writing(node, lambda _: random.randrange(10**8), 10**10, 50_000) as acked:
                began, unapplied, unsaved = time.monotonic(), 0, 0
                while time.monotonic() < began + seconds:
                    head = post("/v1/write", entity="scanned", set={"n": 1})["position"]
                    marks = role(node, "archive")["status"]
                    if marks["saved"]["position"]:
                        unapplied = max(unapplied, head - marks["applied"]["position"])
                        unsaved = max(unsaved, head - marks["saved"]["position"])
                    time.sleep(1)
                rate = acked.value / (time.monotonic() - began)
                print(
                    f"= {rate:.0f} writes/s; at most {unapplied} unapplied, {unsaved} unsaved",
                    flush=True,
                )
                for _ in range(101):
                    for entity in spread:
                        head = post("/v1/write", entity=entity, set={"n": 1})["position"]
                    while (archive := role(node, "archive"))["status"]["saved"]["position"] < head:
                        cluster = httpx.get(f"{node.url()}/admin/status").json()["cluster"]
                        order = {"save": archive["status"]["applied"]["fold"]}
                        post("/admin/order", cluster=cluster, to=archive["peer"], order=order)
                        time.sleep(0.3)
            with httpx.Client() as client:
                pages = [
                    client.post(f"{node.url()}/v1/history", json={"entity": entity})
                    for entity in spread
                ]
            assert all(len(page.json()["changes"]) == 100 for page in pages)
            print("= pages, ms:", [round(it.elapsed.total_seconds() * 1e3) for it in pages])


def latency(folder: Path, seconds: int = 20) -> None:
    for nth, backs_up in enumerate([False, True] * 2):
        own, report, backups = folder / str(nth), folder / "report.json", 0
        own.mkdir()
        command = [harness.BINARY, "bench", ROOT / "testing/workloads/peak.toml", "--dir", own]
        command += [
            "--scale",
            0.1,
            "--data-scale",
            0.005,
            "--duration",
            seconds,
            "--report",
            report,
        ]
        with Process(command, folder / f"{nth}.log") as bench:
            bench.until_logged("connecting")
            file, end = next(own.rglob("cluster.toml")), time.monotonic() + seconds
            while backs_up and time.monotonic() < end:
                timed("backup", "--cluster", file, "--to", folder / "backup")
                shutil.rmtree(folder / "backup")
                backups += 1
            assert bench.child.wait() == 0
        waits = json.loads(report.read_text())["transactions"]["cold"]["p99_ms"]
        print(f"= {backups} whole backups; cold p99 {waits}", flush=True)


def retention(folder: Path, seconds: int = 3_600) -> None:
    with Cluster.alone(folder) as node:
        node.run("retention", "set", "1min")
        with writing(node, lambda nth: nth % 10_000, 10**10, 2_000):
            for minute in range(seconds // 60):
                time.sleep(60)
                sizes = {it.name: mebibytes(it) for it in sorted(node.dir.glob("*-0"))}
                print(f"= minute {minute + 1}, MiB: {sizes}", flush=True)
        assert node.run("verify")["agree"]


if __name__ == "__main__":
    harness.BINARY = Path(sys.argv[1]).absolute()
    measure = {it.__name__: it for it in (restore, s3, latency, retention)}[sys.argv[2]]
    with tempfile.TemporaryDirectory() as name:
        measure(Path(name), *map(int, sys.argv[3:]))
