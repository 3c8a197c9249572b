"""Times each call, small and large, through HTTP, gRPC, each client and the command line.

    cargo build --release --workspace --bins --example scenario_driver
    python time_calls.py target/release/meridian [ROUNDS]

One caller at a time calls a bare `meridian start`, on fresh random rows of 12 attributes. It prints
each median in ms, encoding and decoding included. A call is an order of `drivers/README.md`.
"""

import json
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from functools import partial
from http.client import HTTPConnection
from itertools import islice
from pathlib import Path
from statistics import median
from typing import Any

import harness
from recorded_callers import Grpc
from test_scenarios import LANGUAGES, driver_command
from time_transfer import write_rows

Json = dict[str, Any]
Caller = Callable[[Json], tuple[int, float]]
"""Runs an order, and gives how many things it wrote or found, and its seconds."""
ATTRIBUTES, SMALL, LARGE, PAGE = 12, 1, 1_000, 10_000
KINDS = {str: "string", int: "integer", float: "float"}


def count(name: str, answer: Json) -> int:
    if name in ("read", "scan"):
        return sum(map(len, answer["entities"].values()))
    return len(answer["changes" if name == "history" else "entities"])


def transaction(order: Json, read: Callable[[str, str], int]) -> Json:
    """Makes the first step's read, which gives its position."""
    (_, key, name), *sets = order["steps"]
    reads = [{"entity": key, "attributes": [name], "position": read(key, name)}]
    return {"reads": reads, "writes": [{"entity": it[1], "set": {it[2]: it[3]}} for it in sets]}


def post(http: HTTPConnection, name: str, **body: Any) -> Json:
    http.request("POST", f"/v1/{name}", json.dumps(body).encode())
    answer = json.load(http.getresponse())
    assert "error" not in answer, answer
    return answer


def over_http(http: HTTPConnection, do: str, **order: Any) -> int:
    def read(key: str, name: str) -> int:
        return post(http, "read", entities=[key], attributes=[name])["position"]

    match do:
        case "write":
            return "position" in post(http, do, **order)
        case "write_many":
            return sum("position" in it for it in post(http, "writes", **order)["results"])
        case "transact":
            return post(http, do, **transaction(order, read))["outcome"] == "committed"
        case "watch":
            with closing(HTTPConnection(http.host, http.port)) as stream:
                stream.request("GET", "/v1/watch?prefix={prefix}&after={after}".format(**order))
                lines = (it[5:] for it in stream.getresponse() if it.startswith(b"data:"))
                entries = (it for it in map(json.loads, lines) if "writes" in it)
                return len([*islice(entries, order["count"])])
    answer = post(http, do, **order)
    page = answer.get("next_page")
    return count(do, answer) + (over_http(http, do, **order | {"page": page}) if page else 0)


def over_grpc(grpc: Grpc, do: str, **order: Any) -> int:
    def call(method: str, shape: str = "unary_unary", **request: Any) -> Any:
        return grpc.invoke(shape, method, grpc.types[f"{method}Request"](**request))

    def pairs(values: Json, name: str = "name", value: str = "value") -> list[Json]:
        return [{name: key, value: {KINDS[type(it)]: it}} for key, it in values.items()]

    def read(key: str, name: str) -> int:
        return call("Read", entities=[{"entity": key, "attributes": [name]}]).position

    match do:
        case "write":
            return call("Write", entity=order["entity"], set=pairs(order["set"])).position > 0
        case "write_many":
            writes = [it | {"set": pairs(it["set"])} for it in order["writes"]]
            return sum(it.position > 0 for it in call("Writes", writes=writes).results)
        case "transact":
            request = transaction(order, read)
            for write in request["writes"]:
                write["edits"] = pairs(write.pop("set"), "attribute", "set")
            return call("Transact", **request).HasField("committed")
        case "read":
            answer = call("Read", entities=[{"entity": key} for key in order["entities"]])
            return sum(len(it.cells) for it in answer.entities)
        case "scan":
            page = {"limit": order["limit"], "after": order.get("after")}
            answer = call("Scan", filter={"prefix": order["prefix"]}, **page)
            rest = answer.more and over_grpc(grpc, do, **order | {"after": answer.entities[-1].key})
            return sum(len(it.cells) for it in answer.entities) + rest
        case "watch":
            request = {"filter": {"prefix": order["prefix"]}, "after": order["after"]}
            stream = call("Watch", "unary_stream", **request)
            entries = [
                *islice((it for page in stream for it in page.events.entries), order["count"])
            ]
            stream.cancel()
            return len(entries)
    if do == "search":
        answer = call("Search", equals=pairs(order["where"]), limit=order["limit"])
        return len(answer.entities)
    answer = call("History", **order)
    rest = over_grpc(grpc, do, **order | {"page": answer.next_page}) if answer.next_page else 0
    return len(answer.changes) + rest


def by_command(node: harness.Cluster, do: str, **order: Any) -> int:
    def run(*words: str, input: str = "") -> list[Json]:
        command: list[str | Path] = [harness.BINARY, *words, "--json", "--cluster", node.file]
        done = subprocess.run(command, input=input.encode(), capture_output=True)
        assert done.returncode == 0, done
        return [*map(json.loads, done.stdout.splitlines())]

    def words(values: Json) -> list[str]:
        return [f"{name}={json.dumps(it)}" for name, it in values.items()]

    def read(key: str, name: str) -> int:
        return run("read", key, "-a", name, "--recent")[0]["position"]

    match do:
        case "write":
            return len(run(do, order["entity"], *words(order["set"])))
        case "write_many":
            file = node.dir.parent / "many.jsonl"
            rows = ({"id": it["entity"], **it["set"]} for it in order["writes"])
            file.write_text("\n".join(map(json.dumps, rows)))
            options = "--key=id", "--restart", f"--progress-dir={file.parent}"
            return run("import", str(file), *options)[0]["attributes"] // ATTRIBUTES
        case "transact":
            return len(run(do, "-", input=json.dumps(transaction(order, read))))
        case "read":
            return count(do, *run(do, *order["entities"], "--recent"))
        case "watch":
            return len(run(do, *(f"--{it}={order[it]}" for it in ("prefix", "after", "count"))))
    what = words(order["where"]) if do == "search" else [order.get("prefix") or order["entity"]]
    return count(do, *run(do, *what, f"--limit={order['limit']}", "--all", "--recent"))


def timed(function: Callable[..., int], link: Any, order: Json) -> tuple[int, float]:
    began = time.perf_counter()
    return function(link, **order), time.perf_counter() - began


def by_driver(driver: subprocess.Popen[str], order: Json) -> tuple[int, float]:
    assert driver.stdout
    print(json.dumps(order | {"timeout": 30}), file=driver.stdin, flush=True)
    match json.loads(driver.stdout.readline()):
        case {"ok": [*positions], "seconds": seconds}:
            return sum(map(bool, positions)), seconds
        case {"ok": found, "seconds": seconds}:
            return 1 if order["do"] in ("write", "transact") else found, seconds
        case failure:
            raise AssertionError(failure)


def cases(http: HTTPConnection, rows: list[Json]) -> Iterator[tuple[str, Json, int]]:
    """Each one's name, order and count. What it reads is written first."""

    def writes(size: int, prefix: str, entity: str = "", **values: Any) -> list[Json]:
        keys = (entity or prefix + random.randbytes(8).hex() for _ in range(size))
        return [{"entity": key, "set": random.choice(rows) | values} for key in keys]

    def load(all: list[Json]) -> list[int]:
        calls = (post(http, "writes", writes=all[at : at + 500]) for at in range(0, len(all), 500))
        positions = [it["position"] for call in calls for it in call["results"]]
        post(http, "verify")
        return positions

    for size in SMALL, LARGE:
        values = {f"a{nth}": random.choice([*rows[nth].values()]) for nth in range(size)}
        yield f"write, attributes: {size:,}", {"do": "write", "entity": "wide", "set": values}, 1
        yield (
            f"writes, entities: {size:,}",
            {"do": "write_many", "writes": writes(size, "many/")},
            size,
        )
        load(some := writes(size, "read/"))
        keys = [it["entity"] for it in some]
        yield f"read, entities: {size:,}", {"do": "read", "entities": keys}, size * ATTRIBUTES
        steps = [["get", keys[0], "a1"], *(["set", key, "truck", key] for key in keys)]
        yield (
            f"transact, a read, then writes: {size:,}",
            {"do": "transact", "steps": steps, "pipelined": False},
            1,
        )
    for size in 10, PAGE:
        prefix, limit = f"of{size}/", {"limit": max(size, 100)}
        positions = load(writes(size, prefix, status=prefix))
        load(writes(size, "", f"long/{size}"))
        yield (
            f"search, hits: {size:,}",
            {"do": "search", "where": {"status": prefix}, **limit},
            size,
        )
        yield (
            f"scan, entities: {size:,}",
            {"do": "scan", "prefix": prefix, **limit},
            size * ATTRIBUTES,
        )
        yield (
            f"history, changes: {size:,}",
            {"do": "history", "entity": f"long/{size}", **limit},
            size,
        )
        span = {"after": min(positions) - 1, "through": max(positions), "count": size}
        yield f"watch, past entries: {size:,}", {"do": "watch", "prefix": prefix, **span}, size


def main(stack: ExitStack, rounds: int) -> None:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    write_rows(folder / "rows.jsonl", 20_000, ATTRIBUTES)
    lines = (folder / "rows.jsonl").read_text().splitlines()
    rows = [dict(islice(json.loads(line).items(), 1, None)) for line in lines]
    node = stack.enter_context(harness.Cluster.alone(folder))
    [machine] = node.nodes.values()
    http = HTTPConnection(machine["api"])
    callers: dict[str, Caller] = {
        "HTTP": partial(timed, over_http, http),
        "gRPC": partial(timed, over_grpc, Grpc(node, machine["region"])),
        "command": partial(timed, by_command, node),
    }
    for language in LANGUAGES:
        command = [*driver_command(language, folder, harness.BINARY), machine["api"]]
        driver = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        callers[language.title()] = partial(by_driver, stack.enter_context(driver))
    table = []
    for name, order, expected in cases(http, rows):
        medians = []
        for way, caller in callers.items():
            counts, seconds = zip(*(caller(order) for _ in range(rounds)), strict=True)
            assert set(counts) == {expected}, (name, way, counts)
            medians.append(f"{1e3 * median(seconds):.3g}")
        table.append([name, *medians])
    table.sort(key=lambda row: row[0].partition(",")[0])
    for row in [["ms", *callers], ["---"] * (1 + len(callers)), *table]:
        print("|", " | ".join(row), "|")


if __name__ == "__main__":
    harness.BINARY = Path(sys.argv[1]).absolute()
    with ExitStack() as stack:
        main(stack, int(sys.argv[2]) if sys.argv[2:] else 15)
