"""Records the archives that a build from before the first release writes, with its answers.

python record_old_archives.py OLD_BINARY old_archives/COMMIT.tar.xz
"""

import json
import random
import sys
import tarfile
import tempfile
from pathlib import Path

import httpx

from harness import FREIGHT, PATIENCE, Port, Process, eventually, recipe

KEYS = [f"shipment/{n}" for n in range(24)]
VALUES = ["held", "Zürich", 7, -(2**53), 2.5, True, None]
SHARDS = 2


def cluster_file(api: Port, peer: Port) -> str:
    words = FREIGHT.split()
    pairs = zip(words[::2], words[1::2], strict=True)
    roles = ["gateway", "hub", "stripe/0", "kv/0", "index/0", "stream/0"]
    roles += [f"archive/{n}" for n in range(SHARDS)]
    lines = ["id = 7", 'regions = ["local"]', "replicas = 1", "stripes = 1"]
    lines += ["[shards]", "kv = 1", "index = 1", f"archive = {SHARDS}", "stream = 1"]
    lines += ["[attributes]", *(f"{flag[2:]} = {names.split(',')}" for flag, names in pairs)]
    lines += ["[[nodes]]", 'name = "only"', 'region = "local"', f"roles = {roles}"]
    lines += [f'api = "127.0.0.1:{api.number}"', f'peer = "127.0.0.1:{peer.number}"']
    return "\n".join(lines)


def record(binary: str, folder: Path) -> None:
    api, peer, file, rng = Port(), Port(), folder / "cluster.toml", random.Random(1)
    file.write_text(cluster_file(api, peer))

    def call(name: str, **body: object) -> dict:
        url = f"http://127.0.0.1:{api.number}/v1/{name}"
        return httpx.post(url, json=body, timeout=PATIENCE).raise_for_status().json()

    def succeeds(*words: str) -> bool:
        command = Process([binary, *words, "--cluster", file], folder / "commands.log").start()
        return command.child.wait() == 0

    def saved() -> set[int]:
        manifests = folder.glob("data/archive-*/manifest.json")
        return {json.loads(it.read_text())["saved"]["position"] for it in manifests}

    node = [binary, "start", "--cluster", file, "--node", "only", "--dir", folder / "data"]
    with Process(node, folder / "node.log"):
        eventually("it is founded", lambda: succeeds("init", "--found"))
        eventually("it serves", lambda: succeeds("read", KEYS[0], "--latest"))
        call("import", recipe=recipe(20))
        for _ in range(2):
            for _ in range(40):
                one, other = rng.sample(KEYS, 2)
                call("write", entity=one, set={rng.choice(["status", "n"]): rng.choice(VALUES)})
                first = {"remove": True} if rng.random() < 0.2 else {"set": {"truck": other}}
                writes = [{"entity": one} | first, {"entity": other, "set": {"slot": one}}]
                position = call("transact", writes=writes)["position"]
            eventually("it is saved", lambda position=position: saved() == {position})
        answers = {key: call("history", entity=key)["changes"] for key in KEYS}
        answers |= {"position": position, "read": call("read", entities=KEYS)["entities"]}
    (folder / "answers.json").write_text(json.dumps(answers))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, tarfile.open(sys.argv[2], "w:xz") as packed:
        folder = Path(name)
        record(sys.argv[1], folder)
        for path in (
            folder / "cluster.toml",
            folder / "answers.json",
            *folder.glob("data/archive-*"),
        ):
            packed.add(path, path.name)
