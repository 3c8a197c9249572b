"""Scenarios that copy data out and in during faults, and the restores of what they backed up."""

import base64
import importlib.util
import json
import math
import shutil
import subprocess
import time
from functools import cache
from pathlib import Path

from auditor import ANSWER_TIMEOUT, HEALTH_TIMEOUT
from clients import HOT, PREFIX
from command import Command
from demo import Demo
from faults import Operator
from shard_faults import reshard, split_counts
from targeted_faults import OUTAGES
from wire import HttpClient, Record

IMPORTED_KEYS, ROWS_PER_KEY = 200, 100
PAST_READS = 300
# An archive trims once a quarter of it has expired, so the history must outweigh the demo's own data.
BALLAST_KEYS, BALLAST_BYTES = 32, 150_000


def copy_amid_faults(op: Operator, promise: int | str, store: str, *words: str) -> dict:
    """Runs a command while it and the stores that it uses fail. Returns its result and its start."""
    regions = op.regions()
    command = Command(op, *words, "--region", regions[0])
    for region in (regions[0], regions[0], regions[1]):
        op.wait(0, 0.2)
        op.fault(op.random.choice(OUTAGES), f"{region}/{store}")
        if op.random.random() < 0.7:
            command.kill()
        op.wait(0.3, 1)
        op.heal()
        command.resume()
    return command.finish(promise) | {"start": command.start}


def backups_are_made(op: Operator) -> None:
    """All go to one folder. The last begins while an archive is being refilled."""
    folder = str(op.demo.folder / "backup")
    for key in range(BALLAST_KEYS):
        value = op.random.randbytes(BALLAST_BYTES).hex()
        ask(op, "write", {"entity": f"ballast/{key}", "set": {"a": value}})
    for is_last in (False, False, True):
        if is_last:
            op.fault("wipe", "east/archive")
            op.heal()
        made = copy_amid_faults(op, 26, "archive", "backup", "--to", folder)
        op.record.add("backup", position=made["position"], start=made["start"])
        op.recover()


def exported_values(file: Path, record: Record) -> dict:
    """As DuckDB reads them. A column `NAME:TYPE` has the exact value, where `NAME` has a cast."""
    import duckdb

    table = duckdb.read_parquet(str(file))
    entities: dict[str, list] = {}
    for row in table.fetchall():
        cells = sorted(it for it in zip(table.columns, row) if it[1] is not None)
        values = {column.partition(":")[0]: value for column, value in cells}
        entities.setdefault(values.pop("entity"), []).append(values)
    spelt = json.dumps(entities, default=lambda it: {"base64": base64.b64encode(it).decode()})
    return record.decode(spelt.encode())


def exports_are_made(op: Operator) -> None:
    prefix, folder = PREFIX.replace("audit", op.record.word), op.demo.folder / "export"
    for is_past in (False, True):
        at = op.random.choice(op.shared.seen) if is_past else None
        words = ["export", "--to", str(folder), "--prefix", prefix, *["--at", str(at)] * is_past]
        made = copy_amid_faults(op, "D42", "kv", *words)
        rows = exported_values(folder / "entities.parquet", op.record)
        op.record.add("export", position=made["position"], start=made["start"], at=at, rows=rows)
        shutil.rmtree(folder)
        op.recover()


def an_import_is_interrupted(op: Operator) -> None:
    """Its keys are outside the watched prefix, since the record has no call for them."""
    file, prefix = op.demo.folder / "rows.jsonl", f"imported-{next(op.record.numbers)}/"
    rows = ({"id": f"k{key}", "n": n} for n in range(ROWS_PER_KEY) for key in range(IMPORTED_KEYS))
    file.write_text("".join(json.dumps(row) + "\n" for row in rows))
    words = ["import", str(file), "--key", "id", "--prefix", prefix]
    copy_amid_faults(op, "D41", "stripe", *words, "--progress-dir", str(op.demo.folder / "import"))
    op.recover()
    histories = (history_of(op, f"{prefix}k{key}") for key in range(0, IMPORTED_KEYS, 10))
    written = {tuple(change["set"]["n"] for change in it) for it in histories}
    op.require("each row was written once, in order", "D41", written == {(*range(ROWS_PER_KEY),)})


@cache
def unrecorded_client(op: Operator) -> HttpClient:
    aside = Record()
    aside.word = op.record.word
    return HttpClient(op.cluster, aside)


def ask(op: Operator, kind: str, sent: dict) -> dict:
    """The answer of any region, once it is not a refusal. It is kept out of the record."""
    http, until = unrecorded_client(op), op.record.now() + ANSWER_TIMEOUT
    while op.record.now() < until:
        row = http.call(op.random.choice(op.cluster.nodes()), kind, sent, holder="admin")
        if row["status"] in (200, 400, 409, 410):
            return row["got"]
        op.wait(0.05, 0.1)
    raise RuntimeError(f"no answer to {sent}: {row['got']}")


def history_of(op: Operator, entity: str, **snapshot: object) -> list[dict]:
    sent = {"entity": entity, "limit": 1000, **(snapshot or {"latest": True})}
    pages = [ask(op, "history", sent)]
    while pages[-1].get("next_page"):
        pages.append(ask(op, "history", {**sent, "page": pages[-1]["next_page"]}))
    if "error" in pages[-1]:
        raise RuntimeError(f"no history of {entity}: {pages[-1]}")
    return [change for page in pages for change in page["changes"]]


def refuses_damage(op: Operator, backup: Path) -> bool:
    file = op.random.choice(sorted(backup.rglob("[0-9]*.parquet")))
    whole = file.read_bytes()
    at = op.random.randrange(len(whole))
    file.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
    commands = (("backup", "--check", backup), ("restore", "--no-erasures", "--from", backup))
    ends = [subprocess.run(op.demo.command(*it), capture_output=True) for it in commands]
    file.write_bytes(whole)
    return all(it.returncode == 1 for it in ends)


def record_answers(old: Operator, new: Operator, position: int, is_trimmed: bool) -> None:
    """Every entity and its history, and some of the reads that the old cluster answered."""
    keys = sorted({it["entity"] for entry in old.record.entries.values() for it in entry["writes"]})
    reads = [it for it in old.record.rows if it["kind"] == "read" and it["status"] == 200]
    reads = [it for it in reads if old.shared.opened_at <= it["got"]["position"] <= position]
    head = {"at": ask(new, "read", {"entities": keys[:1], "latest": True})["position"]}
    present = {key: ask(new, "read", {"entities": [key], **head})["entities"][key] for key in keys}
    histories, past = {key: history_of(new, key, **head) for key in keys}, []
    for row in old.random.sample(reads, min(len(reads), PAST_READS)):
        sent = {name: row["sent"][name] for name in row["sent"].keys() & {"entities", "attributes"}}
        past.append([row["n"], ask(new, "read", {**sent, "at": row["got"]["position"]})])
    answers = {"present": present, "histories": histories, "past": past}
    old.record.add("restore", position=position, is_trimmed=is_trimmed, **answers)


def trim(old: Operator, new: Operator, position: int) -> None:
    """Expires what the first backup had, and kills the archives as they delete it."""
    backed_up = next(row["end"] for row in old.record.rows if row["kind"] == "backup")
    (first, _), age = min(old.record.entries), math.ceil(old.record.now() - backed_up)
    new.demo.ask("retention", "set", f"{age}s")
    for region in new.regions():
        new.wait(0, 1)
        new.fault("kill", f"{region}/archive")
        new.heal()
    new.expect_health()
    is_gone = lambda: "error" in ask(new, "history", {"entity": HOT[0], "at": first})
    # A restored history expires only once the new cluster has run for as long as its retention.
    old.expect("old history is trimmed", 27, is_gone, age + HEALTH_TIMEOUT)
    new.demo.ask("retention", "set", "forever")
    old.record.add("retention", position=position, keeps_after=time.time() - age)


def restore(old: Operator, new: Operator, position: int, splits_trimmed: bool) -> None:
    """Restores through a kill, cuts the power, and records what the new cluster then answers.

    It records that again after a trim, and after a split of every shard, before the trim or after.
    """
    backup = old.demo.folder / "backup"
    old.require("a damaged backup is refused", 26, refuses_damage(new, backup))
    command = Command(new, "restore", "--no-erasures", "--from", str(backup), "--at", str(position))
    new.wait(0.2, 2)
    new.fault("kill", new.node())
    command.kill()
    new.heal()
    command.finish(26)
    new.fault("kill", "all")
    new.heal()
    new.expect_health()

    for is_trimmed in (False, True):
        if is_trimmed:
            trim(old, new, position)
        record_answers(old, new, position, is_trimmed)
        if is_trimmed == splits_trimmed:
            reshard(new, split_counts(new), faults=1)
            new.expect_health()
            record_answers(old, new, position, is_trimmed)

    marked = next(it["got"] for it in old.record.rows if it.get("got", {}).get("outcome"))
    got = ask(new, "read", {"entities": HOT, "bookmark": marked["bookmark"]})
    old.require("an old bookmark is refused", 26, got.get("error", {}).get("code") == "invalid")
    new.demo.ask("verify")


def restore_backups(op: Operator) -> None:
    """At the last backup's position and at an earlier one, each in a new cluster of its own."""
    if backups := [row["position"] for row in op.record.rows if row["kind"] == "backup"]:
        logged = sorted(at for at, _ in op.record.entries if backups[0] <= at < backups[-1])
        for position, splits_trimmed in ((backups[-1], True), (op.random.choice(logged), False)):
            demo = Demo(op.demo.binary, op.demo.folder / f"restored-{position}", False, 3)
            demo.flags.append("--empty")
            try:
                demo.start()
                restore(op, Operator(demo, op.record, position), position, splits_trimmed)
            except RuntimeError as error:
                op.note(str(error), "crash")
            finally:
                demo.kill()
            for line in demo.crashes():
                op.note(line, "crash")
            for node in demo.machines():
                shutil.rmtree(demo.folder / node, ignore_errors=True)


HAS_DUCKDB = importlib.util.find_spec("duckdb") is not None
COPY_FAULTS = [backups_are_made, an_import_is_interrupted] + [exports_are_made] * HAS_DUCKDB
