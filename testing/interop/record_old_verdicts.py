"""Records a release's logs, which `testing/formats/tests/verdicts` certifies again.

    record_old_verdicts.py BINARY COMMIT EDITION

The load is random, and is aimed at every rule. Add the names and the shapes to which the next
release gives a meaning before you record. A release's recording is made once and never again.
"""

import json
import random
import signal
import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from old_site import Json, Site

RECORDINGS = Path(__file__).parents[1] / "formats/logs"
REGIONS = ["east", "central", "west"]
SECONDS = 16
"""The conflict window moves after 10, and a hub takes a checkpoint. No log is trimmed before 20."""
PAUSE = 0.02
KEYS = [f"e/{nth}" for nth in range(6)]
RESERVED_KEYS = ["_meridian/log", "_meridian/erased/e/1"]
NAMES = ["a", "b", "next", "holder"]
MARKER = "_meridian/erased"
RESERVED_NAMES = [MARKER, "_meridian/entity", "_meridian/erased_at"]
VALUES = [None, 0, 1, 2, 1.0, 2**63 - 1, True, "x", "long " * 300, *KEYS, *RESERVED_KEYS * 2]
HOG, GLUTTON = "hog", "glutton"
"""Holders that fill their quotas, with outcomes and with names."""
HOGS_REQUESTS = 700


def layout(edition: int) -> str:
    kinds = ["kv", "index", "archive", "stream"]
    text = f"id = 1\nedition = {edition}\nregions = {json.dumps(REGIONS)}\n"
    text += "replicas = 1\nstripes = 2\nsecure = true\n[shards]\n"
    text += "".join(f"{kind} = 2\n" for kind in kinds)
    text += '[attributes]\nindexed = ["holder"]\ntransactional = ["holder"]\n'
    roles = ["gateway", "hub", *(f"{it}/{nth}" for it in ["stripe", *kinds] for nth in range(2))]
    for region in REGIONS:
        text += f'[[nodes]]\nname = "{region}"\nregion = "{region}"\ncores = 1\n'
        text += f'roles = {json.dumps(roles)}\npeer = "127.0.0.1:0"\napi = "127.0.0.1:0"\n'
    return text


class Caller:
    """Draws requests for one region. A release refuses those that it does not know."""

    def __init__(self, site: Site, region: int) -> None:
        self.site, self.region, self.random = site, region, random.Random(region)
        self.positions = [self.call("read", entities=KEYS, latest=True)["position"]]
        self.sent: list[Json] = []

    def call(self, verb: str, holder: str = "operator", **body: Any) -> Json:
        return self.site.send({"verb": verb, "body": body, "region": self.region, "holder": holder})

    def sometimes(self, chance: float = 0.15) -> bool:
        return self.random.random() < chance

    def field(self) -> Json:
        return {"entity": self.random.choice(KEYS), "attribute": self.random.choice(NAMES)}

    def position(self) -> int:
        return self.random.choice(self.positions if self.sometimes() else self.positions[-3:])

    def condition(self) -> Json:
        pick = self.random.choice
        if self.sometimes():
            return {pick(["all", "any"]): [self.condition(), self.condition()]}
        test = pick(["equals", "not_equals", "not_equals", "pending", "at_least"])
        return {**self.field(), test: 1 if test == "at_least" else pick(VALUES)}

    def write(self) -> Json:
        pick = self.random.choice
        entity, name = pick(KEYS), pick(NAMES)
        shapes: list[Json] = [
            *[{"set": {name: pick(VALUES)}}] * 6,
            {"set": {name: pick(VALUES)}, "set_as_of": self.random.randrange(9)},
            {"add": {name: pick([1, 0.5])}},
            {"copy": {name: self.field()}},
            {"remove": True},
            {"erase": True},
            {"remove": True, "set": {pick(RESERVED_NAMES): None}},
            *[{"entity": {"from": self.field()}, "set": {name: pick(VALUES)}}] * 3,
        ]
        return {"entity": entity, **pick(shapes)}

    def transaction(self) -> Json:
        writes = [self.write() for _ in range(self.random.randint(1, 3))]
        conditions = [self.condition() for _ in range(self.random.choice([0, 0, 1, 2]))]
        if self.sometimes():
            conditions.append({"all": [self.condition()], "after_writes": len(writes)})
        body: Json = {"writes": writes, "conditions": conditions}
        if self.sometimes(0.5):
            read = {"entity": self.random.choice(KEYS), "position": self.position()}
            names = {} if self.sometimes() else {"attributes": [self.random.choice(NAMES)]}
            body["reads"] = [{**read, **names}]
        if self.sometimes():
            where = {"holder": self.random.choice(KEYS)}
            found = self.call("search", where=where, for_transaction=True)
            if "position" in found:
                search = {"position": found["position"], "hits": found["entities"]}
                body["searches"] = [{"attribute": "holder", "equals": where["holder"], **search}]
                self.call("transact", writes=[{"entity": self.random.choice(KEYS), "set": where}])
        return body

    def step(self) -> Json:
        if self.sometimes(0.3):
            values = {self.random.choice(NAMES[:3]): self.random.choice(VALUES)}
            mark: Json = {"as_of": self.random.randrange(9)} if self.sometimes() else {}
            return self.call("write", entity=self.random.choice(KEYS), set=values, **mark)
        name, stamp = f"caller-{self.region}", self.call("stamp")["stamp"]
        request = {"client": name, "sequence": len(self.sent) + 1, "stamp": stamp}
        if self.sent and self.sometimes():
            earlier = self.random.choice(self.sent)
            body = {**self.transaction(), "id": earlier["id"]} if self.sometimes() else earlier
        else:
            body = {**self.transaction(), "id": request}
            self.sent.append(body)
        if not self.sometimes():
            return self.call("transact", **body)
        # The second of two sends at once is logged too, since no hub knows the outcome yet.
        with ThreadPoolExecutor() as pool:
            other = {"verb": "transact", "body": body, "region": (self.region + 1) % len(REGIONS)}
            pool.submit(self.site.send, other)
            return self.call("transact", **body)

    def run(self, until: float) -> None:
        while time.monotonic() < until:
            if position := self.step().get("position"):
                self.positions.append(position)
            time.sleep(PAUSE)

    def follow_pointers(self) -> None:
        for key in RESERVED_KEYS:
            self.call("write", entity="order", set={"next": key})
            pointer = {"from": {"entity": "order", "attribute": "next"}}
            self.call("transact", writes=[{"entity": pointer, "set": {"a": 1}}])

    def resend_around_erasure(self, key: str) -> None:
        """Logs a decline, an erasure and the decline again, while the other regions are paused."""
        stamp = self.call("write", entity="seen", set={"a": 1})["stamp"]
        decline = {
            "conditions": [{"entity": "seen", "attribute": "a", "equals": 0}],
            "id": {"client": key, "sequence": 1, "stamp": stamp},
        }
        erasure = {"writes": [{"entity": key, "erase": True}]}
        forgery = {"writes": [{"entity": key, "remove": True, "set": {MARKER: None}}]}
        others = [it for nth, it in enumerate(self.site.processes) if nth != self.region]
        with ThreadPoolExecutor() as pool:
            for process in others:
                process.signal(signal.SIGSTOP)
            for body in decline, erasure, forgery, decline:
                pool.submit(self.site.send, {"verb": "transact", "body": body})
                time.sleep(0.04)
            for process in others:
                process.signal(signal.SIGCONT)

    def fill_quota(self) -> None:
        """Leaves large outcomes under many names, and sends each again in case it is forgotten."""
        self.call("write", entity="wide", set={"a": "y" * 1000})
        names = [{"entity": "wide", "attribute": f"{nth}{'n' * 100}"} for nth in range(20)]
        tests = [{"entity": "wide", "attribute": "a", "equals": None}]
        conditions = [{"any": tests + [{**it, "present": True} for it in names]}]
        stamp = self.call("stamp")["stamp"]

        def send(nth: int) -> None:
            request = {"client": f"hog-{nth // 2}", "sequence": 1 + nth % 2}
            stamped = {"stamp": stamp} if nth % 4 < 2 else {}
            self.call("transact", HOG, conditions=conditions, id={**request, **stamped})

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(send, [*range(HOGS_REQUESTS), *range(0, HOGS_REQUESTS, 10)]))

    def pass_quota(self) -> None:
        """Uses names with no stamp, which are never forgotten, until one is refused."""
        refused: list[Json] = []

        def send(nth: int) -> None:
            request = {"client": f"{nth:0120}", "sequence": 1}
            conditions = [{"entity": "none", "attribute": "holder", "present": False}]
            if not refused:
                answer = self.call("transact", GLUTTON, conditions=conditions, id=request)
                refused.extend([answer] if "quota" in json.dumps(answer) else [])

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(send, range(6000)))
        assert refused


def record(binary: Path, commit: str, edition: int, folder: Path) -> None:
    (folder / "cluster.toml").write_text(layout(edition))
    with Site(binary, folder) as site:
        rights = ["--read", "", "--write", "", "--ids-mib", "1"]
        for holder in HOG, GLUTTON:
            site.tokens[holder] = site.run("token", holder, *rights).stdout.strip()
        until = time.monotonic() + SECONDS
        site.start()
        site.until("init", "--found")
        site.until_healthy()
        callers = [Caller(site, region) for region in range(len(REGIONS))]
        callers[0].follow_pointers()
        for key in "seen", "unseen":
            callers[0].resend_around_erasure(key)
        with ThreadPoolExecutor() as pool:
            runs = [pool.submit(caller.run, until) for caller in callers]
            runs += [pool.submit(callers[0].fill_quota), pool.submit(callers[1].pass_quota)]
            for run in runs:
                run.result()
        assert time.monotonic() < until + 3, "this machine is too slow: the logs may be trimmed"
        site.stop(signal.SIGTERM)
    (folder / "cluster.toml").write_text(layout(edition))
    RECORDINGS.mkdir(exist_ok=True)
    with tarfile.open(RECORDINGS / f"{commit}.tar.xz", "x:xz") as archive:
        archive.add(folder / "cluster.toml", "cluster.toml")
        for role in ["hub", "stripe-0", "stripe-1"]:
            archive.add(folder / REGIONS[0] / role, role)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        record(Path(sys.argv[1]).resolve(), sys.argv[2], int(sys.argv[3]), Path(temporary))
