"""The metrics, the files in deploy/, and completions, each checked by the program that reads it."""

import json
import re
import signal
import subprocess

import httpx
import pytest
import yaml

from addresses import own_address
from harness import BINARY, PATIENCE, ROOT, Cluster, Process, eventually
from test_postgres import Small
from tools import promtool

DEPLOY = ROOT / "deploy"
[GROUP] = yaml.safe_load((DEPLOY / "alerts.yml").read_text())["groups"]
ODD_KEY = 'odd"key\\with\na line'


def run_promtool(*arguments, text=None):
    command = [promtool(), *arguments]
    done = subprocess.run(command, cwd=DEPLOY, input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.fixture(scope="module")
def scrape(tmp_path_factory):
    """Of a node that has met a known number of calls, a hot entity with an odd key, and trouble."""
    with Cluster.alone(tmp_path_factory.mktemp("scraped")) as node:

        def call(path, **body):
            return httpx.post(f"{node.url()}/{path}", json=body, timeout=PATIENCE)

        def scraped_with(words):
            text = httpx.get(f"{node.url()}/metrics").text
            return words in text and text

        for _ in range(3):
            call("v1/write", entity=ODD_KEY, set={"n": 1}, timeout_ms=60_000).raise_for_status()
        assert call("v1/write", entity="slot/1", set={"holder": "x"}).status_code == 400
        status = httpx.get(f"{node.url()}/admin/status").json()
        [archive] = [it["peer"] for it in status["roles"] if "archive" in str(it["peer"]).lower()]
        hold = {"cluster": status["cluster"], "to": archive, "order": {"hold": True}}
        call("admin/order", **hold).raise_for_status()
        eventually("the archive is held", lambda: scraped_with('trouble="held"'))

        def collide():
            position = call("v1/read", entities=[ODD_KEY], latest=True).json()["position"]
            reads = [{"entity": ODD_KEY, "attributes": ["n"], "position": position}]
            for _ in range(2):
                call("v1/transact", reads=reads, writes=[{"entity": ODD_KEY, "set": {"n": 2}}])
            return scraped_with("meridian_hot_waiting{")

        return eventually("the entity is hot", collide)


def test_the_metrics_keep_to_the_conventions(scrape):
    """promtool reads the older format, which has no `info`, and names counters by their samples."""
    for name, kind in re.findall(r"^# TYPE (\w+) (counter|info)$", scrape, re.MULTILINE):
        suffix = "total" if kind == "counter" else "info"
        scrape = re.sub(rf"^# (HELP|TYPE) {name} ", rf"# \1 {name}_{suffix} ", scrape, flags=re.M)
    run_promtool("check", "metrics", text=scrape.replace("_info info\n", "_info gauge\n"))


def test_calls_are_counted_by_how_they_ended_and_timed(scrape):
    samples = dict(line.rsplit(" ", 1) for line in scrape.splitlines() if line[0] != "#")
    assert samples['meridian_calls_total{call="write",outcome="ok"}'] == "3"
    assert samples['meridian_calls_total{call="write",outcome="invalid"}'] == "1"
    assert samples['meridian_calls_total{call="search",outcome="ok"}'] == "0"
    assert int(samples['meridian_calls_total{call="transact",outcome="rejected"}']) > 0
    assert samples['meridian_call_seconds_count{call="write"}'] == "4"
    assert float(samples['meridian_call_seconds_sum{call="write"}']) > 0


def test_each_alert_fires_when_it_should_and_only_then():
    run_promtool("check", "config", "--syntax-only", "prometheus.yml")
    run_promtool("test", "rules", "alerts.test.yml")
    tested = re.findall(r'alertname="(\w+)"', (DEPLOY / "alerts.test.yml").read_text())
    assert set(tested) == {rule["alert"] for rule in GROUP["rules"] if "alert" in rule}


def test_the_dashboard_has_valid_queries_of_real_metrics(scrape, tmp_path):
    panels = json.loads((DEPLOY / "grafana.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    named = set(re.findall(r"meridian_\w+", " ".join(queries)))
    assert named and named <= set(re.findall(r"^\w+", scrape, re.MULTILINE))
    rules = [{"record": f"panel{nth}", "expr": query} for nth, query in enumerate(queries)]
    (tmp_path / "rules.yml").write_text(yaml.dump({"groups": [{"name": "all", "rules": rules}]}))
    run_promtool("check", "rules", tmp_path / "rules.yml")


def test_the_alerts_name_real_metrics_and_real_entries_of_the_runbook(scrape):
    served = set(re.findall(r"^\w+", scrape, re.MULTILINE))
    only_if_secured = {"meridian_certificate_expires_soon"}
    troubles = re.findall(r'\(\s*"(\w+)",', (ROOT / "crates/protocol/src/trouble.rs").read_text())
    sections = (ROOT / "docs/operations/runbook.md").read_text().split("\n## ")
    entries = {re.sub(",? ", "-", it.splitlines()[0].lower()): it for it in sections}
    for rule in GROUP["rules"]:
        assert (
            set(re.findall(r"(?:meridian|process)_\w+", rule["expr"])) <= served | only_if_secured
        )
        for named in re.findall(r'trouble=~?"(.*?)"', rule["expr"]):
            assert set(named.split("|")) <= set(troubles)
        if "alert" in rule:
            assert rule["alert"] in entries[rule["annotations"]["runbook"].split("#")[1]]


def unit_command(name, configuration, data, options=""):
    [command] = re.findall(r"^ExecStart=(.*)", (DEPLOY / "meridian@.service").read_text(), re.M)
    places = {"/usr/local/bin/meridian": BINARY, "/etc/meridian": configuration, "%i": name}
    for old, new in ({"/var/lib/meridian/%i": data, "$MERIDIAN_OPTIONS": options} | places).items():
        command = command.replace(old, str(new))
    return command.split()


def test_the_command_in_the_systemd_unit_serves_and_stops_cleanly(tmp_path):
    with Cluster.alone(tmp_path) as alone:
        [name] = alone.nodes
    with Process(unit_command(name, alone.dir, alone.dir), tmp_path / "unit.log") as node:
        node.until_logged('"message":"this node serves clients"')
        eventually("it is ready", lambda: httpx.get(f"{alone.url()}/readyz").status_code == 200)
        node.signal(signal.SIGTERM)
        assert node.child.wait(PATIENCE) == 0


def test_the_systemd_unit_starts_a_machine_that_the_cluster_file_lacks(tmp_path, stack):
    cluster = Small(tmp_path, stack, url=None).found()
    join = f"--join {cluster.nodes['main']['api']}"
    command = unit_command("east-2", tmp_path, tmp_path / "new", join)
    node = stack.enter_context(Process(command, tmp_path / "unit.log"))
    node.until_logged("waiting for `meridian node add`")
    cluster.run("node", "add", f"east={own_address()}", "--spare")
    node.until_logged('"message":"this node serves clients"')


def test_bash_completes_commands_and_their_options():
    def complete(*words):
        script = f"""source <({BINARY} completions bash)
            COMP_WORDS=({" ".join(words)}) COMP_CWORD={len(words) - 1}
            $(complete -p meridian | grep -o '_meridian\\w*') meridian {words[-1]} {words[-2]}
            echo "${{COMPREPLY[@]}}" """
        return subprocess.run(["bash", "-c", script], capture_output=True, text=True).stdout.split()

    assert sorted(complete("meridian", "sta")) == ["start", "status"]
    assert complete("meridian", "demo", "--id") == ["--idle"]
