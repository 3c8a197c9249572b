"""`meridian vouch` ends a region's wait, and `status` says when it is needed."""

import json
import shutil
import signal
from pathlib import Path

import httpx

from harness import BINARY, Process, eventually
from known_issues import open_bug
from old_site import Json, Site

CLUSTER = """\
secure = false
id = 1
regions = ["east"]
replicas = 3
stripes = 1
shards = {kv = 1, index = 1, archive = 1, stream = 1}
"""
NODE = """\
[[nodes]]
name = "east-{}"
region = "east"
api = "127.0.0.1:1"
peer = "127.0.0.1:1"
cores = 1
disk_gb = 2
roles = ["hub", "stripe/0", "kv/0", "index/0", "archive/0", "stream/0", "gateway"]
"""


def groups(site: Site, node: int) -> list[Json]:
    """The sequencer, the merger and the stripe, as far as that node answers for them."""
    try:
        answer = site.http.get(f"http://{site.nodes[node]['api']}/admin/status").json()
    except httpx.TransportError:
        return []
    statuses = [it["status"] or {} for it in answer.get("roles", [])]
    return [it[key] for it in statuses for key in ("sequencer", "merger", "group") if key in it]


def test_a_suspended_node_takes_the_place_of_a_dead_one(tmp_path: Path) -> None:
    (tmp_path / "cluster.toml").write_text(CLUSTER + "".join(map(NODE.format, [1, 2, 3])))
    with Site(BINARY, tmp_path) as site:

        def kill(node: int) -> None:
            process = site.processes.pop(node)
            process.signal(signal.SIGKILL)
            process.child.wait()

        def count(node: int, field: str) -> int:
            return sum(it[field] is not None for it in groups(site, node))

        site.start()
        site.until("init", "--found")
        site.until_healthy()
        eventually(
            "the merger's log is the longer",
            lambda: len(it := groups(site, 1)) == 3 and it[1]["last"] > it[0]["last"] + 20,
        )
        kill(2)
        eventually("it is suspended", lambda: count(0, "sponsored") + count(1, "sponsored") == 6)
        site.ask("write", entity="crate/1", set={"n": 1})
        kill(0)
        site.enter_context(Process(site.command(site.nodes[2]), tmp_path / "again.log"))
        eventually("both answer", lambda: count(1, "boot") + count(2, "boot") == 6)
        del site.nodes[0]

        def has_leaders() -> bool:
            assert "unknown variant" not in site.run("vouch", "east", "--stopped", "east-1").stderr
            return [it["replica_state"] for it in groups(site, 1)] == ["registered"] * 3

        eventually("the word is taken", has_leaders)
        site.ask("write", entity="crate/2", set={"n": 2})
        read = site.ask("read", entities=["crate/1"], latest=True)
        assert read["entities"]["crate/1"]["n"]["value"] == 1


@open_bug("status-omits-vouch", says="status does not advise vouch")
def test_vouch_is_advised_for_a_region_that_restarts_beside_an_emptied_disk(tmp_path: Path) -> None:
    regions = ["east", "central", "west"]
    nodes = [NODE.format(nth).replace("east", it) for it in regions for nth in (1, 2, 3)]
    layout = CLUSTER.replace('["east"]', json.dumps(regions)) + "".join(nodes)
    (tmp_path / "cluster.toml").write_text(layout)
    with Site(BINARY, tmp_path) as site:
        site.start()
        site.until("init", "--found")
        site.until_healthy()
        site.ask("write", region=2, entity="crate/1", set={"n": 1})
        east, abroad = site.processes[:3], site.processes[3:]
        for process in [*abroad, east[2]]:
            process.kill()
        shutil.rmtree(tmp_path / "east-3")
        east[2].start()

        def stripe(node: int) -> Json:
            answer: Json = eventually("it answers", lambda: groups(site, node)[2:])[0]
            return answer

        def keeps_its_registration() -> bool:
            eventually("it has its region's log", lambda: stripe(2)["committed"] > 0)
            east[2].restart()
            return bool(stripe(2)["replica_state"] != "empty")

        eventually("it restarts before it has been refilled", keeps_its_registration)
        for process in east:
            process.kill()
        for process in east:
            process.start()
        eventually(
            "the others wait",
            lambda: stripe(0)["fork_check"] == stripe(1)["fork_check"] == "unchecked",
        )
        assert stripe(2)["replica_state"] != "empty"
        findings = json.loads(site.run("status", "--json").stdout)["findings"]
        headlines = [it["headline"] for it in findings]
        is_advised = any("meridian vouch east" in it["advice"] for it in findings)
        assert is_advised, f"status does not advise vouch: {headlines}"
