"""Records clusters that an operator has changed, and a backup, for `test_old_changes.py`.

    record_old_changes.py BINARY [SCENARIO...]

A changed cluster keeps its nodes' addresses in its log, so it cannot be opened on other ports. Each
has a loopback address of its own instead.
"""

import itertools
import json
import re
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from harness import Process, eventually, recipe
from old_site import Json, Site
from record_old_data import ATTRIBUTES, PAUSE, ROUNDS, Recorder, layout


def write_layout(folder: Path, regions: list[str], host: str) -> None:
    """The first region has a fourth node, with no roles."""
    text = layout(regions, 3) + f'[[nodes]]\nname = "{regions[0]}-4"\nregion = "{regions[0]}"\n'
    text += 'cores = 1\nroles = []\npeer = "127.0.0.1:0"\napi = "127.0.0.1:0"\n'
    ports = itertools.count(7500)
    text = re.sub(r"127\.0\.0\.1:0", lambda _: f"{host}:{next(ports)}", text)
    (folder / "cluster.toml").write_text(text)


def succeed(site: Site, *words: str) -> Json:
    done = site.run(*words, "--json")
    assert done.returncode == 0, done.stdout + done.stderr
    printed: Json = json.loads(done.stdout.splitlines()[-1])
    return printed


def record_backup(binary: Path, folder: Path) -> None:
    """Of two runs, so that the second has extended it."""
    with Site(binary, folder) as site:
        site.start(*(f"--{use}={','.join(names)}" for use, names in ATTRIBUTES.items()))
        recorder = Recorder(site)
        recorder.fill()
        succeed(site, "backup", "--to", str(folder / "backup"))
        recorder.round(ROUNDS)
        recorder.take_survey()
        succeed(site, "backup", "--to", str(folder / "backup"))
        site.stop(signal.SIGTERM)
        recorder.pack("backup")


def record_changed(binary: Path, folder: Path) -> None:
    """It is restored, trimmed, resharded, given an index, and rid of a node."""
    write_layout(folder, ["east"], "127.0.20.1")
    with tempfile.TemporaryDirectory() as source, Site(binary, folder) as site:
        record_backup(binary, Path(source))
        site.start()
        site.until("init", "--found")
        succeed(site, "restore", "--no-erasures", "--from", f"{source}/backup")
        recorder, numbers = Recorder(site), itertools.count(50)
        # A restored cluster refuses the ids that its source may have run.
        recorder.sequences = itertools.count(100_000)

        def is_trimmed() -> bool:
            recorder.call("write", 0, **recorder.parcel())
            time.sleep(1)
            return "forgotten" in json.dumps(site.ask("history", entity="values/0"))

        succeed(site, "retention", "set", "10s")
        eventually("history is trimmed", is_trimmed)
        time.sleep(PAUSE)
        succeed(site, "retention", "set", "forever")
        recorder.survey["imported"] = site.head()
        for change in [
            "reshard --kv 4 --index 4 --archive 4 --stream 4",
            "index add note",
            "node remove east-3",
        ]:
            recorder.round(next(numbers))
            succeed(site, *change.split())
            time.sleep(PAUSE)
        (folder / "east-3.removed").touch()
        recorder.round(next(numbers))
        recorder.take_survey()
        site.stop(signal.SIGTERM)
        recorder.pack("changed")


def record_moving(binary: Path, folder: Path) -> None:
    """It is killed while a replica has left its old node, and has yet to join on its new one."""
    write_layout(folder, ["east", "central", "west"], "127.0.20.2")
    with Site(binary, folder) as site:
        site.start()
        site.until("init", "--found")
        recorder = Recorder(site)
        recorder.fill()
        for number in range(60):
            recorder.send_late(number % 3, "global" if number % 2 else None, number)

        def is_between_nodes() -> bool:
            moves = json.dumps(succeed(site, "status")["moves"])
            return bool(re.search(r'"role": "[^"]*(hub|stripe)[^}]*(draining|joining)', moves))

        removal = [binary, "--cluster", site.file, "node", "remove", "east-3"]
        with Process(removal, folder / "removal.log"):
            eventually("a replica is between nodes", is_between_nodes)
            site.stop(signal.SIGKILL)
        recorder.pack("moving")


def record_erased(binary: Path, folder: Path) -> None:
    """It has marks, a purge and later erasures, with a backup from either side of the purge.

    Each of `person/0` to `person/7` begins with a name that no other entity has.
    """
    write_layout(folder, ["east"], "127.0.20.3")
    with Site(binary, folder) as site:
        site.start()
        site.until("init", "--found")
        site.until_healthy()
        recorder, site.has_marks = Recorder(site), True
        site.ask("import", recipe=recipe(120))

        def write(number: int, **body: Any) -> int:
            answer = recorder.call("write", 0, entity=f"person/{number}", **body)
            return int(answer["position"])

        def erase(number: int, *later: Json) -> None:
            writes = [{"entity": f"person/{number}", "erase": True}, *later]
            recorder.transact("committed", 0, writes=writes)

        for number in range(8):
            write(number, set={"name": f"private-{number}", "status": "held"}, as_of=100)
            write(number, set={"status": "late", "note": "loses"}, as_of=50)
            first = write(number, set={"note": None}, as_of=200)
        succeed(site, "backup", "--to", str(folder / "backup-before"))
        erase(0)
        erase(1, {"entity": "person/1", "set": {"name": None}, "set_as_of": 300})
        erase(2)
        write(2, set={"name": "second-2"})
        time.sleep(PAUSE)
        succeed(site, "purge", "--through", "now")
        recorder.survey["imported"] = site.head()
        erase(3)
        erase(4, {"entity": "person/4", "set": {"name": None}, "set_as_of": 300})
        write(5, set={"status": "zurück"}, as_of_time="2026-01-01T00:00:00Z")
        time.sleep(PAUSE)
        recorder.round(0)
        people = [f"person/{it}" for it in range(8)]
        recorder.questions += [
            {"verb": "read", "body": {"entities": people, "at": first}},
            {"verb": "scan", "body": {"prefix": "person/", "marks": True, "latest": True}},
        ]
        recorder.take_survey()
        succeed(site, "backup", "--to", str(folder / "backup-after"))
        (folder / "erased.jsonl").write_text(site.until("erasure", "list"))
        site.stop(signal.SIGTERM)
        recorder.pack("erased")


if __name__ == "__main__":
    scenarios = {"changed": record_changed, "moving": record_moving, "erased": record_erased}
    for scenario in sys.argv[2:] or scenarios:
        with tempfile.TemporaryDirectory() as temporary:
            scenarios[scenario](Path(sys.argv[1]).absolute(), Path(temporary))
