"""Opens the folders that an earlier release left, and compares all that they answer with what that
release answered. Answers may gain fields, later positions may skip, and a history lists the import
at its position and not at 0. Nothing else may differ.
"""

import copy
import json
import re
import shutil
import signal
import subprocess
import tarfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import duckdb
import pytest

from harness import BINARY, eventually
from old_site import RECORDINGS, RELEASES, Json, Site
from servers import S3, Postgres, postgres_programs

OPAQUE = {"bookmark", "stamp", "next_page", "message"}
"""Fields whose text may change. The old bookmarks and page tokens are sent, and must still work."""

FOLDER_VERSION_OF_EDITION_2 = 6


def assert_covers(now: Any, then: Any, path: str) -> None:
    """`now` is `then`, to the type of each number, but for new fields of the API's own."""
    if isinstance(then, dict) and isinstance(now, dict):
        for name, part in then.items():
            assert name in now, f"{path} lacks {name}: {now}"
            if name in OPAQUE:
                assert type(now[name]) is type(part), f"{path}.{name}"
            elif name in ("set", "entities") and isinstance(part, dict):
                assert now[name].keys() == part.keys(), f"{path}.{name}"
                compare = assert_same_cells if name == "entities" else assert_covers
                for key in part:
                    compare(now[name][key], part[key], f"{path}.{name}.{key}")
            else:
                assert_covers(now[name], part, f"{path}.{name}")
    elif isinstance(then, list) and isinstance(now, list):
        assert len(now) == len(then), f"{path}: {now}, and it was {then}"
        for index, pair in enumerate(zip(now, then, strict=True)):
            assert_covers(*pair, f"{path}[{index}]")
    else:
        assert repr(now) == repr(then), path


def assert_same_cells(now: Json, then: Json, path: str) -> None:
    assert now.keys() == then.keys(), path
    assert_covers(list(map(now.get, then)), list(then.values()), path)


def after(state: Json, entries: list[Json]) -> Json:
    state = copy.deepcopy(state)
    for entry in entries:
        for write in entry["writes"]:
            cells = {} if write.get("remove") else state.get(write["entity"], {})
            for name, value in write["set"].items():
                cells[name] = {"value": value, "version": entry["position"]}
            state[write["entity"]] = {k: v for k, v in cells.items() if v["value"] is not None}
    return {key: cells for key, cells in state.items() if cells}


def id_of(it: Json) -> tuple[str, int]:
    return it["id"]["client"], it["id"]["sequence"]


class Comparison:
    """One recording, and the cluster that has opened it."""

    def __init__(self, site: Site) -> None:
        self.site, self.regions = site, range(len(site.regions))
        self.old = json.loads((site.folder / "answers.json").read_text())
        for asked in self.old["asked"]:
            for change in asked["answer"].get("changes", []):
                change["position"] = change["position"] or self.old["imported"]
        self.is_trimmed = '"forgotten": true' in json.dumps(self.old["asked"])
        self.stamps = {it: it.read_bytes() for it in site.folder.glob("*/**/*.stamp")}
        self.late: list[Json] = self.old["late"]
        """The calls after the recording's survey, and then those of this test."""
        self.entries: list[Json] = []
        """What the stream has been seen to hold after the survey."""

    def check_everything(self) -> None:
        self.site.until_healthy()
        self.check_bookmarks()
        # First, so that a resend cannot put back what was lost.
        self.check_stream_and_state(settled=False)
        self.check_resends()
        self.check_stream_and_state(settled=True)
        self.check_questions()
        self.site.until_healthy()
        assert self.site.ask("verify", timeout_ms=60_000)["agree"]
        assert not list(self.site.folder.glob("*/*.damaged"))

    def check_bookmarks(self) -> None:
        for index, call in enumerate(self.old["calls"] + self.late):
            if answer := call.get("answer"):
                region = index % len(self.regions)
                read = self.site.ask("read", region, entities=["-"], bookmark=answer["bookmark"])
                assert read["position"] >= (answer.get("position") or 0)

    def check_resends(self) -> None:
        for call in self.old["calls"] + self.late:
            if "id" in call["body"] or call["verb"] == "writes":
                answer = self.site.settle(call)
                first = copy.deepcopy(call.setdefault("answer", answer))
                assert "error" not in answer, (call, answer)
                # A regional ack has no position, and its resend may.
                for result in [first, *first.get("results", [])]:
                    if result.get("position", 0) is None:
                        del result["position"]
                assert_covers(answer, first, f"the resend of {call['body']}")
                self.site.ask("read", entities=["-"], bookmark=answer["bookmark"])

    def check_stream_and_state(self, *, settled: bool) -> None:
        site, surveyed = self.site, self.old["position"]
        for region in self.regions:
            latest = site.ask("read", region, entities=["-"], latest=True)["bookmark"]
            position, state = site.state(region, latest)
            stream = site.stream(region, self.old["imported"], position)
            before = [it for it in stream if it["position"] <= surveyed]
            assert_covers(before, self.old["stream"], "the stream")
            entries = stream[len(before) :]
            assert_covers(entries[: len(self.entries)], self.entries, "the later stream")
            self.entries = entries
            self.check_late_calls_ran_once(settled=settled)
            expected = after(self.old["state"], entries)
            assert_covers({"entities": state}, {"entities": expected}, "the state")
            read = site.ask("read", region, entities=list(expected), at=position)
            assert_covers(read, {"entities": expected}, "a read")
            for key in {write["entity"] for entry in entries for write in entry["writes"]}:
                changes = [
                    {"position": entry["position"], "set": write["set"]}
                    for entry in entries
                    for write in entry["writes"]
                    if write["entity"] == key
                ]
                changes = [{"forgotten": True}] * self.is_trimmed + changes
                history = site.ask("history", region, entity=key, at=position, limit=10_000)
                assert_covers(history["changes"], changes, f"the history of {key}")

    def check_late_calls_ran_once(self, *, settled: bool) -> None:
        """Until they have been resent, those that were never answered may not have run."""
        counts = Counter(map(id_of, self.entries))
        assert set(counts.values()) <= {1}
        entries = {id_of(entry): entry for entry in self.entries}
        assert entries.keys() <= {id_of(call["body"]) for call in self.late}
        for call in self.late:
            body, answer = call["body"], call.get("answer")
            assert answer or not settled
            if answer and answer.get("outcome", "committed") == "committed":
                entry = entries[id_of(body)]
                assert answer["position"] in (None, entry["position"]), call
                assert entry["origin"] == self.site.regions[call["region"]] or "writes" in body
                if call["verb"] == "write":
                    written = [{"entity": body["entity"], "set": body["set"]}]
                    assert_covers(entry["writes"], written, "a late write")
        self.check_old_adds()

    def check_old_adds(self) -> None:
        """953ad49e let the last of two adds win. What it answered must not be judged anew."""
        answered = {id_of(it["body"]) for it in self.late if it.get("was_answered")}
        then = 10 if self.site.folder.name == "953ad49e" else 11
        sums: Counter[str] = Counter()
        for entry in self.entries:
            for write in entry["writes"]:
                if (total := write["set"].get("sum")) is not None:
                    step, sums[write["entity"]] = total - sums[write["entity"]], total
                    assert step == then or (step == 11 and id_of(entry) not in answered), entry

    def check_questions(self) -> None:
        for region in self.regions:
            for asked in self.old["asked"]:
                # A plain write's id is known only in its own region.
                call = asked if asked["verb"] == "write" else asked | {"region": region}
                answer, then = self.site.settle(call), dict(asked["answer"])
                if not {"at", "page"} & asked["body"].keys() and "position" in then:
                    assert answer.get("position", 0) >= then.pop("position"), (asked, answer)
                assert_covers(answer, then, f"{asked['verb']} {asked['body']}")

    def check_digests(self) -> None:
        """Before anything more is written, each copy holds what it did."""
        then = {(it["region"], it["store"], it["copy"]): it for it in self.old["digests"]}
        copies = self.site.ask("verify", timeout_ms=60_000)["copies"]
        now = {(it["region"], it["store"], it["copy"]): it["state"] for it in copies}
        assert now == {name: it["state"] for name, it in then.items()}

    def write_more(self) -> None:
        for sequence in range(30):
            region, entity = sequence % len(self.regions), f"new/{sequence % 7}"
            body: Json = {"id": {"client": "after-the-upgrade", "sequence": sequence}}
            if sequence % 2:
                body |= {"entity": entity, "set": {"status": "new", "n": sequence}}
            else:
                read = {"entity": "box/0", "position": self.old["position"]}
                body |= {"reads": [read], "writes": [{"entity": entity, "add": {"moves": 1}}]}
            call = {"verb": "write" if sequence % 2 else "transact", "region": region, "body": body}
            self.late.append(call | {"answer": (answer := self.site.settle(call))})
            assert "error" not in answer and answer.get("outcome") in (None, "committed"), answer

    def run(self) -> None:
        for call in self.late:
            call["was_answered"] = "answer" in call
        self.site.start()
        self.check_everything()
        # `node.stamp` is the disk's identity. Raising the others makes earlier releases refuse the
        # folder. From edition 2 on they stay, so that a release can return before `upgrade finish`.
        for path, old in self.stamps.items():
            if "bucket" not in path.parts:
                stays = path.name == "node.stamp" or old[0] >= FOLDER_VERSION_OF_EDITION_2
                assert (path.read_bytes() == old) == stays, path
        if not self.late:
            self.check_digests()
        self.write_more()
        self.site.stop(signal.SIGKILL)
        self.site.start()
        self.check_everything()
        hits = self.site.ask("search", where={"status": "new"}, latest=True)["entities"]
        assert sorted(hits) == [f"new/{it}" for it in range(7)]
        eventually("rebuilt folders go", lambda: not list(self.site.folder.glob("*/*.outdated")))

    def finish_upgrade(self) -> None:
        self.site.until("upgrade", "finish")
        self.site.stop(signal.SIGKILL)
        self.site.start()
        self.check_everything()


def unpack(name: str, folder: Path) -> Path:
    """The folder is named for the release."""
    with tarfile.open(RECORDINGS / folder.name / f"{name}.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(folder)
    return folder


@pytest.fixture(params=RELEASES)
def folder(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Path]:
    """Log files are large, so only the nodes' own logs are left for whoever reads a failure."""
    yield tmp_path / request.param
    for path in tmp_path.glob("*/*/*/*.raftlog"):
        path.unlink()


def test_a_bare_node_opens_whole(folder: Path) -> None:
    with Site(BINARY, unpack("bare", folder)) as site:
        Comparison(site).run()


@pytest.mark.parametrize("folder", ["953ad49e"], indirect=True)
def test_a_reader_of_only_the_top_of_the_archive_fails_and_misses_nothing(folder: Path) -> None:
    def count(pattern: str) -> int:
        return duckdb.sql(f"FROM '{folder}/bare/archive-0/objects/{pattern}'").shape[0]

    unpack("bare", folder)
    before = count("*.parquet")
    with Site(BINARY, folder) as site:
        site.start()
        site.until_healthy()
    with pytest.raises(duckdb.Error, match="read-the-subfolders-too"):
        count("*.parquet")
    assert count("**/[0-9]*.parquet") >= before > 0


def test_a_secured_cluster_that_was_stopped_opens_whole_from_copies(folder: Path) -> None:
    with Site(BINARY, unpack("stopped", folder)) as site:
        Comparison(site).run()


def test_a_cluster_that_was_killed_under_load_opens_whole(folder: Path) -> None:
    with Site(BINARY, unpack("killed", folder)) as site:
        comparison = Comparison(site)
        comparison.run()
        comparison.finish_upgrade()


@pytest.mark.parametrize("name", ["bare", "killed"])
def test_the_archive_rebuilds_every_key_value_store_and_index(folder: Path, name: str) -> None:
    unpack(name, folder)
    for store in [*folder.glob("*/kv-*"), *folder.glob("*/index-*")]:
        shutil.rmtree(store)
    with Site(BINARY, folder) as site:
        comparison = Comparison(site)
        site.start()
        nodes = site.until_healthy()["nodes"]
        assert re.search(r'"seedings": [1-9]', json.dumps(nodes)), "the log had not been trimmed"
        site.stop(signal.SIGKILL)
        comparison.run()


def test_a_cut_off_regions_backlog_is_merged(folder: Path) -> None:
    with Site(BINARY, unpack("cut-off", folder)) as site:
        comparison = Comparison(site)
        comparison.run()
    backlog = [it["writes"][0] for it in comparison.entries if id_of(it)[0] == "late-2"]
    backlog.sort(key=lambda write: write["entity"])
    in_order = sorted(range(120), key=lambda number: f"late/{number % 20}")
    assert [write["set"]["n"] for write in backlog] == in_order


def test_copies_in_postgres_and_on_s3_open_whole(folder: Path, postgres: Postgres, s3: S3) -> None:
    unpack("postgres-and-s3", folder)
    url = postgres.new_database()
    with postgres.connect(url) as connection:
        connection.execute((folder / "dump.sql").read_bytes())
    dump = subprocess.check_output([postgres_programs() / "pg_dump", "-Fc", url])
    file = folder / "cluster.toml"
    file.write_text(re.sub(r"postgres://[^\"]*", url, file.read_text()))
    for path in (folder / "bucket").rglob("*"):
        if path.is_file():
            s3.put(str(path.relative_to(folder / "bucket")), path.read_bytes())
    objects = {key: tag for key, tag in s3.list("old/").items() if key.endswith(".parquet")}

    with Site(BINARY, folder) as site, postgres.connect(url) as connection:
        site.flags, site.env = ["--archive", f"s3://{S3.BUCKET}/old"], s3.env
        oldest = "SELECT min(xmin::text::bigint) FROM meridian.versions"
        restored = connection.execute(oldest).fetchall()
        comparison = Comparison(site)
        comparison.run()
        head, progress = site.head(), "SELECT coalesce(position, 0) FROM meridian.progress"
        eventually("SQL is current", lambda: connection.execute(progress).fetchall() >= [(head,)])
        rows = connection.execute("SELECT key FROM meridian.entities").fetchall()
        assert {key for (key,) in rows} == after(comparison.old["state"], comparison.entries).keys()
        assert connection.execute(oldest).fetchall() == restored, "it was seeded, and not opened"
        key = "SELECT pg_get_indexdef('meridian.versions_pkey'::regclass, 4, true)"
        assert connection.execute(key).fetchall() == [("since",)], "it was not migrated"
    assert objects.items() <= s3.list("old/").items()

    # A dump from before the upgrade replaces the upgraded schema.
    restore = [str(postgres_programs() / "pg_restore"), "--clean", "-1", "-d", url]
    subprocess.run(restore, input=dump, check=True)
