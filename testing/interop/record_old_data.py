"""Records the data folders that `test_old_data.py` opens, with what their release answered.

    record_old_data.py BINARY [SCENARIO...]

Each becomes one archive under `old_data/`. A release's recordings are made once and never again.
"""

import itertools
import json
import random
import re
import signal
import socket
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import httpx

from harness import recipe
from old_site import OPERATOR, RECORDINGS, Json, Site, is_final
from servers import S3, Postgres, postgres_programs

ATTRIBUTES = {
    "indexed": ["status", "destination", "weight", "sealed"],
    "text": ["description"],
    "transactional": ["slot", "holder"],
}
EDITION = 3
"""The newest edition of the recorded release. With an older one, `init --found` would log an
upgrade, and with it the nodes' ports, which a test must be free to replace."""
ROUNDS = 4
PAUSE = 24
"""Seconds between rounds. Stores save every 20, so each round is an archive's object, and logs are
checkpointed and trimmed behind them."""
WEST = 2
VALUES = [
    *["", "plain", "Köln → 東京 🚢", "a\0b\1c", "long " * 400, True, False],
    *[0, -1, 2**63 - 1, -(2**63), 2.0, -0.0, 0.1, 1e300, {"base64": "AP8Q"}],
]
SEARCHES: list[dict[str, Any]] = [
    *({"where": {"status": it}} for it in ["held", "late", "zurück"]),
    *({"where": {"weight": it}} for it in [3, 2.0, 2.5]),
    *({"text": it} for it in ["fragile", "Köln", "контейнер", "frozen fish"]),
    {"where": {"sealed": True, "status": "held"}, "text": "fragile"},
]


def layout(regions: list[str], replicas: int, *, secure: bool = False) -> str:
    """Two stripes and two shards of each store. `Site` fills in the ports."""
    kinds = ["kv", "index", "archive", "stream"]
    stores = [f"{kind}/{shard}" for kind in kinds for shard in range(2)]
    text = f"id = {random.getrandbits(60)}\nedition = {EDITION}\nregions = {json.dumps(regions)}\n"
    text += f"replicas = {replicas}\nstripes = 2\nsecure = {json.dumps(secure)}\n[shards]\n"
    text += "".join(f"{kind} = 2\n" for kind in kinds) + "[attributes]\n"
    text += "".join(f"{use} = {json.dumps(names)}\n" for use, names in ATTRIBUTES.items())
    for region, lane in itertools.product(regions, range(replicas)):
        roles = ["gateway", "hub", "stripe/0", "stripe/1", *stores[lane::replicas]]
        text += f'[[nodes]]\nname = "{region}-{lane + 1}"\nregion = "{region}"\ncores = 1\n'
        text += f'roles = {json.dumps(roles)}\npeer = "127.0.0.1:0"\napi = "127.0.0.1:0"\n'
    return text


class Link:
    """Carries all traffic between the west and the other regions, until it is cut."""

    def __init__(self, site: Site) -> None:
        self.is_cut = False
        text = site.file.read_text()
        for node in site.nodes:
            listener = site.enter_context(socket.create_server(("127.0.0.1", 0)))
            threading.Thread(target=self.serve, args=[listener, node["peer"]], daemon=True).start()
            across = ["east", "central"] if node["region"] == "west" else ["west"]
            via = ", ".join(f'{it} = "127.0.0.1:{listener.getsockname()[1]}"' for it in across)
            line = f'peer = "{node["peer"]}"\n'
            text = text.replace(line, f"{line}via = {{ {via} }}\n")
        site.file.write_text(text)

    def serve(self, listener: socket.socket, target: str) -> None:
        while listener.fileno() >= 0:
            with suppress(OSError):
                near, _ = listener.accept()
                host, port = target.split(":")
                far = socket.create_connection((host, int(port)))
                for ends in [(near, far), (far, near)]:
                    threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(1 << 16)) and not self.is_cut:
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Recorder:
    def __init__(self, site: Site) -> None:
        self.site, self.random = site, random.Random(1)
        self.sequences = itertools.count(1)
        self.calls: list[Json] = []
        """Every write and transaction before the survey, with its `answer`."""
        self.late: list[Json] = []
        """Those after it. They touch nothing that it asks about, and some have no `answer`."""
        self.questions: list[Json] = []
        self.survey: Json = {}

    def new_id(self, client: str = "depot") -> Json:
        return {"client": client, "sequence": next(self.sequences)}

    def call(self, verb: str, region: int, holder: str = OPERATOR, **body: Any) -> Json:
        call = {"verb": verb, "region": region, "holder": holder, "body": body}
        answer = self.site.settle(call)
        assert "error" not in answer, (call, answer)
        self.calls.append(call | {"answer": answer})
        return answer

    def transact(self, outcome: str, region: int, **body: Any) -> Json:
        answer = self.call("transact", region, id=self.new_id("dispatch"), **body)
        assert answer["outcome"] == outcome, (body, answer)
        return answer

    def parcel(self) -> Json:
        pick = self.random.choice
        words = ["fragile", "frozen", "fish", "Köln", "контейнер", "tea"]
        values = {
            "status": pick(["held", "late", "zurück", None]),
            "weight": pick([3, 2.0, 2.5, None]),
            "sealed": pick([True, False]),
            "description": pick([" ".join(self.random.sample(words, 3))] * 4 + [None]),
            "note": pick([*VALUES, None]),
        }
        chosen = dict(self.random.sample(list(values.items()), self.random.randint(1, 5)))
        entity = pick(["parcel/", "parcel/", "größe/", "shipment/"]) + str(pick(range(50)))
        return {"entity": entity, "set": chosen}

    def round(self, number: int) -> None:
        """Every kind of write, and transactions with every outcome that needs no fault."""
        regions = itertools.cycle(range(len(self.site.regions)))
        every_value = {f"v{index}": value for index, value in enumerate(VALUES)}
        self.call("write", next(regions), entity=f"values/{number}", set=every_value)
        for ack in ["global", "regional", "global"]:
            writes = [self.parcel() | {"id": self.new_id()} for _ in range(25)]
            self.call("writes", next(regions), writes=writes, ack=ack)
            self.call("write", next(regions), **self.parcel(), id=self.new_id(), ack=ack)
            self.call("write", next(regions), **self.parcel())
        # In a secured cluster two holders use one id, each for a request of its own.
        shared = self.new_id("scanner")
        for holder in ["depot-1", "depot-2"]:
            own = shared if self.site.is_secure else self.new_id("scanner")
            self.call("write", 0, holder, **self.parcel(), id=own)
        if number == 1:
            wide = {f"a{index}": f"{index} " * 40 for index in range(700)}
            self.call("write", 0, entity="wide/1", set=wide, id=self.new_id())

        box, slot, gone = f"box/{number}", f"slot/{number}", f"gone/{number}"
        self.call("write", 0, entity=gone, set={"status": "held", "description": "fragile"})
        before = self.call("write", 0, entity=box, set={"note": "x", "big": 2**63 - 1})["position"]
        claim = {
            "conditions": [{"entity": slot, "attribute": "holder", "equals": None}],
            "writes": [
                {"entity": slot, "set": {"holder": box}},
                {"entity": box, "set": {"slot": slot, "note": None}, "add": {"moves": 1}},
            ],
        }
        self.transact("committed", next(regions), **claim)
        self.transact("declined", next(regions), **claim)
        for add in [{"slot": 1}, {"big": 1}]:
            self.transact("declined", next(regions), writes=[{"entity": box, "add": add}])
        repeated = [{"entity": "counter/1", "add": {"n": step, "f": 0.5}} for step in (1, 10)]
        self.transact("committed", next(regions), writes=repeated)
        source = {"entity": box, "attribute": "slot"}
        copies = [{"entity": {"from": source}, "copy": {"was": source}}]
        self.transact("committed", next(regions), writes=copies)
        removals = [{"entity": gone, "remove": True}]
        removals += [{"entity": f"parcel/{number}", "remove": True, "set": {"status": "late"}}]
        removals += [{"entity": f"shipment/{60 + number}", "remove": True}]
        self.transact("committed", next(regions), writes=removals)
        reads: list[dict[str, Any]] = [{"entity": gone}, {"entity": box, "attributes": ["note"]}]
        for read in reads:
            stale = {"reads": [read | {"position": before}], "writes": repeated[:1]}
            self.transact("rejected", next(regions), **stale)
            # Later only a tombstone can reject it.
            self.questions.append({"verb": "transact", "body": stale})
        self.call("transact", 0, writes=[{"entity": "counter/2", "add": {"n": 1}}])
        self.questions.append({"verb": "read", "body": {"entities": [box, gone], "at": before}})

    def outage(self, link: Link) -> None:
        """Leaves a backlog that has been merged, and a transaction that came too late."""
        read = {"entity": "box/0", "position": self.site.head(WEST)}
        body: dict[str, Any] = {
            "reads": [read],
            "writes": [{"entity": "box/0", "set": {"lost": True}}],
        }
        body |= {"id": self.new_id("dispatch")}
        link.is_cut = True
        call = {"verb": "transact", "region": WEST, "body": body}
        assert not is_final(self.site.send(call))
        for _ in range(PAUSE):
            self.call("write", WEST, **self.parcel(), id=self.new_id(), ack="regional")
            self.call("write", 0, **self.parcel(), id=self.new_id())
            time.sleep(1)
        link.is_cut = False
        self.site.until_healthy()
        answer = self.call("transact", WEST, **body)
        assert answer["outcome"] == "expired", answer

    def fill(self, link: Link | None = None) -> None:
        self.site.until_healthy()
        self.survey["imported"] = self.site.ask("import", recipe=recipe(120))["position"]
        settled: dict[str, Any] = self.parcel() | {"id": {"client": "tidy", "sequence": 1}}
        self.site.ask("write", **settled)
        tidy = {"client": "tidy", "sequence": 2, "settled_below": 2}
        self.call("write", 0, entity=settled["entity"], set={"note": 1}, id=tidy)
        self.questions.append({"verb": "write", "body": settled})
        for number in range(ROUNDS):
            if number == 1 and link:
                self.outage(link)
            elif number:
                time.sleep(PAUSE)
            self.round(number)
        self.take_survey()

    def pages(self, verb: str, body: Json) -> Iterator[Json]:
        while True:
            answer = self.site.ask(verb, **body)
            yield {"verb": verb, "body": body, "answer": answer}
            if not answer["next_page"]:
                return
            body = body | {"page": answer["next_page"]}

    def take_survey(self) -> None:
        site = self.site
        for region in range(len(site.regions)):
            self.call("write", region, entity="last/1", set={"region": region})
        asked = [it | {"answer": site.settle(it)} for it in self.questions]
        bookmark = site.ask("read", entities=["-"], latest=True)["bookmark"]
        position, state = site.state(0, bookmark)
        stream = site.stream(0, self.survey["imported"], position)
        keys = set(state) | {write["entity"] for entry in stream for write in entry["writes"]}
        for key in sorted(keys):
            asked += self.pages("history", {"entity": key, "limit": 4, "bookmark": bookmark})
        imported = state["shipment/100"]
        searches = [{"where": {"destination": imported["destination"]["value"]}}]
        searches += [{"where": {"status": imported["status"]["value"]}}]
        searches += [{"text": imported["description"]["value"].split()[0]}]
        for search, limit in itertools.product(SEARCHES + searches, [7, 1000]):
            asked += self.pages("search", search | {"limit": limit, "bookmark": bookmark})
        self.survey |= {"position": position, "state": state, "stream": stream, "asked": asked}
        self.survey["digests"] = site.ask("verify", timeout_ms=60_000)["copies"]

    def send_late(self, region: int, ack: str | None, number: int) -> None:
        """A plain write, or with no `ack` a transaction that adds twice to one attribute."""
        entity = f"late/{number % 20}"
        body: dict[str, Any] = {"id": self.new_id(f"late-{region}")}
        if ack:
            body |= {"entity": entity, "set": {"from": region, "n": number}, "ack": ack}
        else:
            body |= {"writes": [{"entity": entity, "add": {"sum": step}} for step in (1, 10)]}
        call = {"verb": "write" if ack else "transact", "region": region, "body": body}
        self.late.append(call)
        if is_final(answer := self.site.send(call)):
            call["answer"] = answer

    def kill_under_load(self) -> None:
        def load(region: int, ack: str | None) -> None:
            with suppress(httpx.TransportError):
                for number in itertools.count():
                    self.send_late(region, ack, number)

        with ThreadPoolExecutor(18) as pool:
            kinds = itertools.product(range(3), ["global", "regional", None] * 2)
            loads = [pool.submit(load, *kind) for kind in kinds]
            while len(self.late) < 600:
                time.sleep(0.01)
            self.site.stop(signal.SIGKILL)
            for it in loads:
                it.result()

    def leave_backlog(self, link: Link) -> None:
        link.is_cut = True
        for number in range(120):
            self.send_late(WEST, "regional", number)
            assert self.late[-1]["answer"]["position"] is None
            self.send_late(number % 2, "global" if number % 3 else None, number)
            # Long enough that the west's checkpoints hold part of the backlog.
            time.sleep(0.1)
        self.site.stop(signal.SIGKILL)

    def pack(self, name: str) -> None:
        folder = self.site.folder
        record = self.survey | {"calls": self.calls, "late": self.late}
        (folder / "answers.json").write_text(json.dumps(record))
        version = subprocess.check_output([self.site.binary, "--version"], text=True)
        home = RECORDINGS / re.split("[()]", version)[1]
        home.mkdir(parents=True, exist_ok=True)

        def anonymous(entry: tarfile.TarInfo) -> tarfile.TarInfo:
            return entry.replace(uid=0, gid=0, uname="", gname="", deep=False)

        with tarfile.open(home / f"{name}.tar.xz", "w:xz", preset=9) as archive:
            for path in sorted(folder.iterdir()):
                if path.suffix != ".log" and path.name != "secrets":
                    archive.add(path, path.name, filter=anonymous)


def record_bare(binary: Path, folder: Path) -> None:
    with Site(binary, folder) as site:
        site.start(*(f"--{use}={','.join(names)}" for use, names in ATTRIBUTES.items()))
        recorder = Recorder(site)
        recorder.fill()
        site.stop(signal.SIGTERM)
        recorder.pack("bare")


def record_regions(name: str, binary: Path, folder: Path) -> None:
    text = layout(["east", "central", "west"], 3, secure=name == "stopped")
    (folder / "cluster.toml").write_text(text)
    with Site(binary, folder) as site:
        link, recorder = Link(site), Recorder(site)
        site.start()
        site.until("init", "--found")
        recorder.fill(link)
        if name == "killed":
            recorder.kill_under_load()
        elif name == "cut-off":
            recorder.leave_backlog(link)
        else:
            site.stop(signal.SIGTERM)
        recorder.pack(name)


def record_postgres_and_s3(binary: Path, folder: Path) -> None:
    with ExitStack() as stack:
        postgres = stack.enter_context(Postgres())
        s3 = stack.enter_context(S3(Path(stack.enter_context(tempfile.TemporaryDirectory()))))
        text = layout(["local"], 1) + '[[nodes]]\nname = "sql"\nregion = "local"\ncores = 1\n'
        text += 'roles = ["kv/0", "kv/1"]\npeer = "127.0.0.1:0"\napi = "127.0.0.1:0"\n'
        text += f'postgres = "{postgres.url}"\n'
        (folder / "cluster.toml").write_text(text)
        site = stack.enter_context(Site(binary, folder))
        site.flags, site.env = ["--archive", f"s3://{S3.BUCKET}/old"], s3.env
        site.start()
        site.until("init", "--found")
        recorder = Recorder(site)
        recorder.fill()
        site.stop(signal.SIGTERM)
        dump = [postgres_programs() / "pg_dump", "--inserts", "--no-owner", postgres.url]
        sql = subprocess.run(dump, check=True, capture_output=True, text=True).stdout
        # Only psql knows these commands, and only in its later versions.
        (folder / "dump.sql").write_text(re.sub(r"^\\(un)?restrict .*\n", "", sql, flags=re.M))
        for key in s3.list("old/"):
            (folder / "bucket" / key).parent.mkdir(parents=True, exist_ok=True)
            (folder / "bucket" / key).write_bytes(s3.get(key))
        recorder.pack("postgres-and-s3")


def record(binary: Path, name: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        if name == "bare":
            record_bare(binary, Path(folder))
        elif name == "postgres-and-s3":
            record_postgres_and_s3(binary, Path(folder))
        else:
            record_regions(name, binary, Path(folder))


if __name__ == "__main__":
    for scenario in sys.argv[2:] or ["bare", "stopped", "killed", "cut-off", "postgres-and-s3"]:
        record(Path(sys.argv[1]).absolute(), scenario)
