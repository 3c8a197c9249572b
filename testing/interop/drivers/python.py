"""Runs the orders of the scenarios that every client shares. README.md describes them."""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime
from typing import Any

import meridian
from meridian import Attempt, Client, Entry, erase, remove, update, update_from, when
from meridian._types import Json, decode, encode


class Aborted(Exception):
    pass


CODES: dict[type[Exception], str] = {
    Aborted: "aborted",
    meridian.Contended: "contended",
    meridian.DeclinedError: "declined",
    meridian.Denied: "forbidden",
    meridian.Invalid: "invalid",
    meridian.Refused: "refused",
    meridian.TooOld: "too_old",
    meridian.Unknown: "unknown",
}


def plain(write: Json) -> meridian.Update:
    made = update(write["entity"]).set({name: decode(it) for name, it in write["set"].items()})
    if "as_of_time" in write:
        return made.as_of(datetime.fromisoformat(write["as_of_time"]))
    return made.as_of(write["as_of"]) if "as_of" in write else made


def run_steps(client: Client, attempt: Attempt, steps: list[list[Any]]) -> list[Any]:
    seen = []
    for step in steps:
        if step[0] in ("get", "increment", "expect"):
            seen.append(encode(attempt.get(step[1], step[2])))
        match step:
            case "increment", key, name:
                attempt.write(update(key).set({name: (seen[-1] or 0) + 1}))
            case "expect", _, _, value if value != seen[-1]:
                raise Aborted
            case "try_get", key, name:
                with suppress(meridian.Error):
                    attempt.get(key, name)
            case "overtake", key, name, value if value not in seen:
                client.write(update(key).set({name: value}))
            case "search", name, value:
                seen.append(" ".join(attempt.search({name: decode(value)})))
            case "meanwhile", key, name, value:
                client.write_if([], [update(key).set({name: decode(value)})])
            case "set", key, name, value:
                attempt.write(update(key).set({name: decode(value)}))
            case "set_as_of", key, name, value, mark:
                attempt.write(update(key).set({name: decode(value)}).set_as_of(mark))
            case "add", key, name, amount:
                attempt.write(update(key).add({name: amount}))
            case "copy", key, name, entity, attribute:
                attempt.write(update(key).copy(name, source=(entity, attribute)))
            case "set_from", key, pointer, name, value:
                attempt.write(update_from(key, pointer).set({name: decode(value)}))
            case "remove", key:
                attempt.write(remove(key))
            case "erase", key:
                attempt.write(erase(key))
            case "require_at_most", key, name, bound:
                attempt.require(when(key, name).at_most(bound))
    return seen


def watch(client: Client, order: Json) -> list[int]:
    seen = []
    for event in client.watch(after=order["after"], prefix=order["prefix"]):
        if isinstance(event, Entry):
            seen.append(event.position)
        if event.position >= order["through"]:
            break
    return seen


def marks(client: Client, key: str) -> list[Any]:
    read, scanned = client.read(key), next(client.scan(key, marks=True))
    return [
        {"values": read[key], "marks": read.marks.get(key, {})},
        {"values": scanned.values[key], "marks": scanned.marks.get(key, {})},
        [[it.as_of, it.set_as_of] for it in next(client.history(key)).items],
    ]


def follow(client: Client, order: Json) -> list[Json]:
    key = order["entity"]
    states: list[Json] = []
    events = client.watch(snapshot=True, entity=key, marks=order["marks"], values=order["values"])
    page = next(events)
    assert isinstance(page, meridian.SnapshotPage)
    values, marks = page[key], page.marks.get(key, {})
    client.write_many(map(plain, order["writes"]))
    while len(states) < len(order["writes"]):
        if isinstance(entry := next(events), Entry):
            [write] = entry.writes
            if write.values is None or write.marks is None:
                write.apply(values, marks)
            else:
                values, marks = write.values, write.marks
            states.append({"values": {**values}, "marks": {**marks}})
    return states


def snapshot(client: Client, order: Json) -> list[int]:
    sizes: list[int] = []
    for page in client.watch(snapshot=True, prefix=order["prefix"]):
        assert isinstance(page, meridian.SnapshotPage)
        sizes = [*([] if page.first else sizes), sum(map(len, page.entities.values()))]
        if order.get("forget"):
            client.forget_bookmark()
        if not page.more:
            break
    return sizes


def prepare_with_id(client: Client, order: Json) -> meridian.PreparedRequest[Any]:
    id = meridian.RequestId.parse(order["id"])
    match order["do"]:
        case "write":
            return client.prepare_write(plain(order), id=id)
        case "write_many":
            writes, regional = map(plain, order["writes"]), order.get("regional", False)
            return client.prepare_write_many(writes, regional=regional, id=id)
        case "add":
            add = update(order["entity"]).add({order["attribute"]: 1})
            return client.prepare_write_if([], [add], id=id)
    raise ValueError(order)


def positions(result: Any) -> Any:
    if isinstance(result, list):
        return [None if isinstance(it, meridian.Error) else it or 0 for it in result]
    if isinstance(result, meridian.Declined):
        raise meridian.DeclinedError(result)
    if isinstance(result, meridian.Rejected | meridian.Expired):
        raise meridian.Contended(1, result)
    return result.position if isinstance(result, meridian.Committed) else result


def run(client: Client, order: Json, unknown: Any) -> Any:
    match order["do"]:
        case "new_id":
            return str(client.new_id(order["name"], order["sequence"]))
        case "write":
            return client.write(plain(order))
        case "write_many":
            writes, regional = map(plain, order["writes"]), order.get("regional", False)
            return positions(client.write_many(writes, regional=regional))
        case "token":
            return client.set_token(order["token"])
        case "forget":
            return client.forget_bookmark()
        case "get_at_once":
            with ThreadPoolExecutor(len(order["entities"])) as threads:
                return len([*threads.map(client.get, order["entities"])])
        case "transact":
            steps, pipelined = order["steps"], order["pipelined"]
            done = client.transact(lambda it: run_steps(client, it, steps), pipelined=pipelined)
            return {"seen": done.value, "runs": done.attempts, "position": done.position}
        case "settle":
            return positions(client.settle(unknown))
        case "find_in_stream":
            return client.find_in_stream(unknown)
        case "get":
            return encode(client.get(order["entity"]).get(order["attribute"]))
        case "read":
            return sum(map(len, client.read(order["entities"]).entities.values()))
        case "scan":
            pages: Any = client.scan(order["prefix"], limit=order["limit"])
            return sum(len(values) for page in pages for values in page.values.values())
        case "search":
            return sum(len(it.items) for it in client.search(order["where"], limit=order["limit"]))
        case "history":
            pages = client.history(order["entity"], limit=order["limit"])
            return sum(len(page.items) for page in pages)
        case "bookmark":
            return client.bookmark
        case "join":
            return client.join_bookmark(order["bookmark"])
        case "marks":
            return marks(client, order["entity"])
        case "erase":
            position = client.erase(order["entity"])
            changes = next(client.history(order["entity"])).items
            return [position, [[it.position, it.removed, it.erased] for it in changes]]
        case "follow":
            return follow(client, order)
        case "snapshot":
            return snapshot(client, order)
        case "watch":
            return watch(client, order)
    raise ValueError(order)


def main() -> None:
    home, *others = (region.split(",") for region in sys.argv[1:])
    token, authority = map(os.environ.get, ["MERIDIAN_TOKEN", "MERIDIAN_CA"])
    client, unknown = Client(home, other_regions=others, token=token, tls=authority), None
    for order in map(json.loads, sys.stdin):
        began = time.perf_counter()
        try:
            if "id" in order:
                unknown, order["do"] = prepare_with_id(client, order), "settle"
            answer = {"ok": run(client.with_timeout(order["timeout"]), order, unknown)}
        except tuple(CODES) as error:
            answer, unknown = (
                {"error": CODES[type(error)], "message": str(error)},
                getattr(error, "prepared", unknown),
            )
        print(json.dumps(answer | {"seconds": time.perf_counter() - began}), flush=True)


if __name__ == "__main__":
    main()
