"""Records calls through each client, gRPC and SQL while shards split and servers fail.

Then it checks the record against the log, and plants breaches in it that must be caught. Rules have
the numbers of testing/audit/promise-list.md. The seed picks the faults, but not their timing.
"""

import argparse
import itertools
import json
import random
import shutil
import signal
import sys
import tempfile
import time
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from threading import Thread

from meridian import update

import harness
from harness import PATIENCE, Cluster, Process, eventually, repeating, settled
from recorded_callers import PREFIX, CommandLine, Grpc, GrpcSession, Python
from recorded_chains import BATON, broken_links, runners
from servers import S3, Postgres
from test_postgres import Tables

REGIONS = "east", "central", "west"
KEYS, END = [f"{PREFIX}{n}" for n in range(60)], f"{PREFIX}end"
RESHARD = ["reshard", "--index=4", "--archive=4", "--stream=4"]
SERIALS = itertools.count()


def step(caller, name, calls):
    """Makes one call of any kind, and records it."""

    def note(kind, **fields):
        calls.append({"kind": kind, "caller": name, "sent": sent, "got": time.time(), **fields})
        return calls[-1]

    def begin(position, entities):
        """A function that is run again was turned down the time before."""
        note("read", position=position, entities=entities, is_attempt=True)
        attempts.append({"tag": f"{name}-{next(SERIALS)}", "keys": keys[:2], "read": position})
        return attempts[-1]["tag"]

    sent, keys, attempts = time.time(), random.sample(KEYS, 4), []
    kind = random.choice(["write", "write", "transact", "transact", "read", "history"])
    if kind == "write":
        tags = {key: f"{name}-{next(SERIALS)}" for key in keys[: random.choice([1, 4])]}
        regional = random.random() < 0.4
        results = caller.write(tags, regional)
        for (key, tag), (outcome, position) in zip(tags.items(), results, strict=True):
            note(kind, tag=tag, keys=[key], outcome=outcome, position=position, regional=regional)
    elif kind == "transact":
        result = caller.transact(keys[:2], begin)
        for attempt in attempts:
            outcome, position = result if attempt is attempts[-1] else ("run again", None)
            note(kind, **attempt, outcome=outcome, position=position)
    elif kind == "read":
        if answer := caller.read(keys, latest := random.random() < 0.5):
            note(kind, position=answer[0], entities=answer[1], latest=latest)
    elif answer := caller.history(keys[0]):
        note(kind, position=answer[0], key=keys[0], changes=answer[1])
    time.sleep(0.02)


def look(tables, calls):
    if (sight := tables.look(PREFIX)) and sight[0]:
        entities = {key: {} for key in KEYS} | sight[1]
        calls.append({"kind": "sql", "caller": "SQL", "position": sight[0], "entities": entities})
    time.sleep(0.05)


def follow(caller, after):
    """The entries before the last write, once that has been seen."""

    def run():
        try:
            done.set_result(
                [*itertools.takewhile(lambda it: END not in it[1], caller.watch(after))]
            )
        except Exception as error:
            done.set_exception(error)

    done = Future()
    Thread(target=run, daemon=True).start()
    return done


@contextmanager
def failing(server, kind):
    server.kill() if kind == "kill" else server.signal(signal.SIGSTOP)
    yield
    server.start() if kind == "kill" else server.signal(signal.SIGCONT)


def play_faults(demo, servers, draw, seconds):
    """Each round has a fault of the cluster, and most have one of a server. Returns how many."""
    faults, deadline = 0, time.time() + seconds
    targets = [*REGIONS, "merger", "stripe", "gateway", "kv", "archive", "east-sql", "all"]
    choices = [*itertools.product(["kill", "pause"], targets), *(("cut", it) for it in REGIONS * 2)]
    choices += [("wipe", "archive"), ("wipe", "east-sql"), ("old_disk", "archive")]
    while time.time() < deadline:
        fault, name = draw.choice(choices), draw.choice([*servers, *servers, None])
        kind = draw.choice(["kill", "kill", "pause"])
        print(time.strftime("%T"), *fault, *(["and", kind, name] if name else []), flush=True)
        with ExitStack() as stack:
            stack.enter_context(demo.fault(*fault))
            time.sleep(draw.uniform(0, 1))
            if name:
                stack.enter_context(failing(servers[name], kind))
            time.sleep(draw.uniform(0.5, 4))
        faults += 1 + bool(name)
        eventually("the demo is healthy", demo.is_healthy)
        time.sleep(draw.uniform(0, 2))
    return faults


def record(folder, seed, seconds):
    with ExitStack() as stack:
        postgres, s3 = stack.enter_context(Postgres()), stack.enter_context(S3(folder))
        tables, env = Tables(postgres), s3.env | {"MERIDIAN_ARCHIVE": f"s3://{s3.BUCKET}/archive"}
        demo = stack.enter_context(Cluster.demo(folder, "--postgres", tables.url, env=env))
        client, calls = demo.client("east"), []
        start = settled(client, lambda: client.write(update("elsewhere").set(n=0)))
        tasks, watches = [partial(look, tables, calls)], {}
        for kind, region in itertools.product([Python, CommandLine, Grpc, GrpcSession], REGIONS):
            name = f"{kind.__name__}-{region}"
            tasks += [partial(step, kind(demo, region), f"{name}-{n}", calls) for n in range(2)]
            if kind is not GrpcSession:
                watches[name] = follow(kind(demo, region), start)
        links, reshard = [], [harness.BINARY, *RESHARD, "--cluster", demo.file]
        with repeating(*tasks, *runners(demo, stack, links)):
            servers = {"PostgreSQL": postgres, "S3": s3}
            faults = play_faults(demo, servers, draw := random.Random(seed), seconds)
            with Process(reshard, folder / "reshard.log") as command:
                eventually("new shards are building", lambda: command.logged("building"))
                faults += play_faults(demo, servers, draw, seconds / 4)
            demo.run(*RESHARD)
        for other in map(demo.client, REGIONS):  # Each comes after its region's regional acks.
            settled(other, partial(other.write, update("elsewhere").set(n=1)))
        tables.at(settled(client, lambda: client.write(update(END).set(n=0))))
        watches = {name: watch.result(PATIENCE) for name, watch in watches.items()}
        log = follow(Python(demo, "east"), start).result(PATIENCE)
        is_sound = demo.run("verify")["agree"] and not demo.logged("starts it again")
        print(
            f"{faults} faults, {len(calls + links)} calls, {len(s3.list('archive'))} objects on S3"
        )
        parts = {"calls": calls, "links": links, "log": log, "watches": watches}
        return json.dumps(parts | {"is_sound": is_sound})


def breaches(record):
    """Yields each broken rule, with its evidence."""
    placed, history = defaultdict(list), defaultdict(list)
    yield from broken_links(record["links"], record["log"])
    for position, writes in record["log"]:
        if BATON not in writes:
            placed[next(iter(writes.values()))["by"]].append((position, writes))
        for key, values in writes.items():
            history[key].append([position, values])

    def through(key, position):
        return history[key][: bisect_right(history[key], position, key=lambda it: it[0])]

    positions = []
    for call in record["calls"]:
        position = call["position"]
        if "entities" in call:
            for key, values in call["entities"].items():
                if values != (through(key, position) or [[0, {}]])[-1][1]:
                    yield "D35 wrong SQL view" if call["kind"] == "sql" else "3 wrong read", call
        elif "changes" in call:
            if call["changes"] != through(call["key"], position):
                yield "18 wrong history", call
        else:
            found, outcome = placed.pop(call["tag"], []), call["outcome"]
            if len(found) > 1:
                yield "8 ran twice", call
            elif outcome == "unknown":
                yield "9 never settled", call
            elif outcome != "committed" and found:
                yield "D15 had an effect", call
            elif outcome == "committed":
                position = position or (found[0][0] if found and call.get("regional") else 0)
                if found != [(position, {key: {"by": call["tag"]} for key in call["keys"]})]:
                    yield "1 an ack is not at its position", call
            if "read" in call and outcome in ("committed", "rejected"):
                key = call["keys"][0]
                is_stale = through(key, position - 1) != through(key, call["read"])
                if is_stale != (outcome == "rejected"):
                    yield "6 stale commit" if is_stale else "7 needless rejection", call
        if position and call["kind"] != "sql" and not call.get("is_attempt"):
            positions.append((call, position))
    yield from disorder(positions)
    yield from idle_callers(record["calls"])
    yield from (("15 invented entry", entries) for entries in placed.values())
    yield from (("17 wrong watch", k) for k, it in record["watches"].items() if it != record["log"])
    if not record["is_sound"]:
        yield "15 the stores differ, or a node stopped by itself", None


def idle_callers(calls: list[dict]) -> Iterator[tuple[str, object]]:
    """A caller whose every request is turned away would break no other rule."""
    changes = [it for it in calls if "outcome" in it]
    served = {(it["caller"], it["kind"]) for it in changes if it["outcome"] == "committed"}
    for idle in {(it["caller"], it["kind"]) for it in changes} - served:
        yield "19 nothing committed", idle


def disorder(positions):
    """A call comes after its caller's earlier answers, and some come after every global ack."""
    ends, highest = defaultdict(list), defaultdict(lambda: [0])
    for call, position in sorted(positions, key=lambda it: it[0]["got"]):
        is_global_ack = call.get("outcome") == "committed" and not call.get("regional")
        for scope in [call["caller"]] + ["everybody"] * is_global_ack:
            ends[scope].append(call["got"])
            highest[scope].append(max(highest[scope][-1], position))
    for call, position in positions:
        rules = {call["caller"]: "4 before its bookmark"}
        if "tag" in call or call.get("latest"):
            rules["everybody"] = "11 before an earlier global ack"
        for scope, rule in rules.items():
            if position < highest[scope][bisect_left(ends[scope], call["sent"])]:
                yield rule, call


def missed_plants(record):
    def last(kind, **fields):
        wanted = (fields | {"kind": kind}).items()
        return next(it for it in reversed(spoilt["calls"]) if wanted <= it.items())

    def link():
        return next(it for it in reversed(spoilt["links"]) if it["tag"] and it.get("saw"))

    def entry():
        return next(it for it in reversed(spoilt["log"]) if BATON not in it[1])

    commit = partial(last, "transact", outcome="committed")
    plants = {
        "1 an ack is not at its position": lambda: spoilt["log"].remove(entry()),
        "3 a result rests on a value that never committed": lambda: link().update(saw="never"),
        "6 a link does not follow what it saw": lambda: link().update(saw=None),
        "6 a function missed an earlier ack": lambda: link().update(tag=None, saw=None),
        "D15 a link had an effect": lambda: link().update(outcome="refused"),
        "3 wrong read": lambda: last("read").update(position=1),
        "4 before its bookmark": lambda: last("history").update(position=1),
        "6 stale commit": lambda: commit().update(read=1),
        "7 needless rejection": lambda: commit().update(outcome="rejected", tag=""),
        "8 ran twice": lambda: spoilt["log"].append(entry()),
        "9 never settled": lambda: commit().update(outcome="unknown"),
        "11 before an earlier global ack": lambda: last("read", latest=True).update(position=1),
        "15 invented entry": lambda: spoilt["calls"].remove(commit()),
        "17 wrong watch": lambda: spoilt["watches"]["Grpc-west"].pop(5),
        "18 wrong history": lambda: last("history")["changes"].pop(0),
        "19 nothing committed": lambda: commit().update(caller="idle", outcome="no effect"),
        "D15 had an effect": lambda: commit().update(outcome="no effect"),
        "D35 wrong SQL view": lambda: last("sql")["entities"].update({KEYS[0]: {}}),
    }
    for rule, plant in plants.items():
        spoilt = json.loads(record)
        plant()
        if all(found != rule for found, _ in breaches(spoilt)):
            yield "a plant was missed", rule


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the `meridian` to check")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=120)
    args, folder = parser.parse_args(), Path(tempfile.mkdtemp(prefix="meridian-recorded-"))
    print(f"The cluster and the record are in {folder}")
    harness.BINARY = args.binary.absolute()
    text = record(folder, args.seed, args.seconds)
    (folder / "record.json").write_text(text)
    calls = json.loads(text)["calls"] + json.loads(text)["links"]
    kinds = Counter((it["caller"].split("-")[0], it["kind"], it.get("outcome", "")) for it in calls)
    for kind, count in sorted(kinds.items()):
        print(count, *kind)
    found = [*breaches(json.loads(text)), *missed_plants(text)]
    for rule, evidence in found[:20]:
        print(f"BREACH {rule}: {str(evidence)[:500]}")
    print(f"FAILED, with {len(found)} breaches" if found else "PASSED; every plant was caught")
    if not found:
        shutil.rmtree(folder)
    return bool(found)


if __name__ == "__main__":
    sys.exit(main())
