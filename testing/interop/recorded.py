"""Records calls through each client, gRPC and SQL while shards split and servers fail.

The record is in the audit's form, and testing/audit checks it. The seed picks the faults, but not
their timing.
"""

import argparse
import itertools
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from threading import Thread

from meridian import update

import harness
from harness import PATIENCE, Cluster, Process, eventually, repeating, settled
from recorded_callers import CommandLine, Grpc, GrpcSession, Python
from recorded_rows import END, KEYS, Recorder
from servers import S3, Postgres, Tables
from test_scenarios import LANGUAGES, Scene, driver_command

sys.path.append(str(AUDIT := harness.ROOT / "testing/audit"))

from wire import Record

REGIONS = "east", "central", "west"
RESHARD = ["reshard", "--index=4", "--archive=4", "--stream=4"]


def callers(record: Record, demo: Cluster) -> Iterator[Callable]:
    kinds = Python, CommandLine, Grpc, GrpcSession
    for kind, region, n in itertools.product(kinds, REGIONS, range(2)):
        yield Recorder(record, f"{kind.__name__}-{region}-{n}", kind(demo, region)).step


def chains(record: Record, demo: Cluster, stack: ExitStack) -> Iterator[Callable]:
    """A task for each language in each region."""
    gateways = {region: ",".join(demo.gateways(region)) for region in REGIONS}
    for language in LANGUAGES:
        scene = Scene(driver_command(language, demo.dir.parent, harness.BINARY), demo, stack)
        for region, own in gateways.items():
            driver = scene.client(own, *(it for it in gateways.values() if it != own))
            yield Recorder(record, f"{language}-{region}", driver).pass_the_baton


def watches(record: Record, demo: Cluster, after: int) -> Iterator[Future]:
    """Each ends when it has seen the last write."""

    def follow(recorder: Recorder, done: Future) -> None:
        try:
            done.set_result(recorder.watch(after))
        except Exception as error:
            done.set_exception(error)

    for kind, region in itertools.product([Python, CommandLine, Grpc], REGIONS):
        recorder, done = Recorder(record, f"{kind.__name__}-{region}", kind(demo, region)), Future()
        Thread(target=follow, args=[recorder, done], daemon=True).start()
        yield done


@contextmanager
def failing(server, kind):
    server.kill() if kind == "kill" else server.signal(signal.SIGSTOP)
    yield
    server.start() if kind == "kill" else server.signal(signal.SIGCONT)


def play_faults(record, demo, servers, draw, seconds):
    """Each round has a fault of the cluster, and most have one of a server."""
    deadline = time.time() + seconds
    targets = [*REGIONS, "merger", "stripe", "gateway", "kv", "archive", "east-sql", "all"]
    choices = [*itertools.product(["kill", "pause"], targets), *(("cut", it) for it in REGIONS * 2)]
    choices += [("wipe", "archive"), ("wipe", "east-sql"), ("old_disk", "archive")]
    while time.time() < deadline:
        fault, name = draw.choice(choices), draw.choice([*servers, *servers, None])
        kind = draw.choice(["kill", "kill", "pause"])
        print(time.strftime("%T"), *fault, *(["and", kind, name] if name else []), flush=True)
        with ExitStack() as stack:
            stack.enter_context(demo.fault(*fault))
            record.add("fault", fault=fault[0], target=fault[1])
            time.sleep(draw.uniform(0, 1))
            if name:
                stack.enter_context(failing(servers[name], kind))
                record.add("fault", fault=kind, target=name)
            time.sleep(draw.uniform(0.5, 4))
        eventually("the demo is healthy", demo.is_healthy)
        time.sleep(draw.uniform(0, 2))


def run(record: Record, folder: Path, seed: int, seconds: float) -> None:
    with ExitStack() as stack:
        postgres, s3 = stack.enter_context(Postgres()), stack.enter_context(S3(folder))
        tables, env = Tables(postgres), s3.env | {"MERIDIAN_ARCHIVE": f"s3://{s3.BUCKET}/archive"}
        demo = stack.enter_context(Cluster.demo(folder, "--postgres", tables.url, env=env))
        client = demo.client("east")
        start = settled(client, lambda: client.write(update("elsewhere").set(n=0)))
        followers = list(watches(record, demo, start))
        look = partial(Recorder(record, "SQL").look, tables)
        servers = {"PostgreSQL": postgres, "S3": s3}
        play = partial(play_faults, record, demo, servers, random.Random(seed))
        with repeating(look, *callers(record, demo), *chains(record, demo, stack)):
            play(seconds)
            reshard = [harness.BINARY, *RESHARD, "--cluster", demo.file]
            with Process(reshard, folder / "reshard.log") as command:
                eventually("new shards are building", lambda: command.logged("building"))
                play(seconds / 4)
            demo.run(*RESHARD)
        # Each comes after its region's regional acks.
        for region, key in zip(REGIONS, [KEYS[0], KEYS[0], END], strict=True):
            last = Recorder(record, f"last-{region}", Grpc(demo, region))
            head = eventually(f"{region} acks a write", partial(last.write_globally, key))
        tables.at(head)
        for follower in followers:
            follower.result(PATIENCE)
        began, agree = record.now(), demo.run("verify")["agree"]
        record.add("expectation", what="the stores agree", promise=15, start=began, met=agree)
        for line in demo.logged("starts it again"):
            record.add("crash", text=line)
        print(f"{len(s3.list('archive'))} objects on S3")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the `meridian` to check")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=120)
    args, folder = parser.parse_args(), Path(tempfile.mkdtemp(prefix="meridian-recorded-"))
    print(f"The cluster and the record are in {folder}")
    harness.BINARY, record, file = args.binary.absolute(), Record(), folder / "record.jsonl.gz"
    try:
        record.add("libraries")
        run(record, folder, args.seed, args.seconds)
    finally:
        record.save(file)
    sys.stdout.flush()
    # The audit forks, which is not safe in a process that has used gRPC.
    status = subprocess.run([sys.executable, "-B", AUDIT / "check.py", file]).returncode
    print(f"FAILED; see {folder}" if status else "PASSED")
    if not status:
        shutil.rmtree(folder)
    return status


if __name__ == "__main__":
    sys.exit(main())
