"""The Java client's lints, own tests, guide and race. `test_scenarios.py` has the rest."""

import os
import re
import subprocess
from collections import Counter
from pathlib import Path

from harness import PATIENCE, Cluster, Process, eventually, state
from java_build import built, java_command, mvn, passes_junit
from test_docs import examples
from tools import output

REGIONS = ["east", "central", "west"]
PROJECT = """<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId><artifactId>outside</artifactId><version>1</version>
  <dependencies>%s</dependencies>
</project>"""
GUIDE = """import meridian.client.*; import java.time.*; import java.util.*;
class Guide { public static void main(String[] arguments) { %s } }"""
COPY_JARS = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies"


def test_it_is_formatted_and_its_javadoc_is_sound() -> None:
    """The build itself fails on any warning from the compiler."""
    mvn("spotless:check", "javadoc:javadoc-no-fork", cwd=built())


def test_its_own_tests_pass(tmp_path: Path) -> None:
    selection = "--select-package=meridian.client", "--exclude-classname=.*SecuredClusterTest"
    with Cluster.demo(tmp_path) as demo:
        demo.run("index", "add", "eta", "--kind", "ordered")
        passes_junit(*selection, MERIDIAN_GATEWAYS=",".join(demo.gateways("east")))


def test_the_examples_run_in_a_project_outside_the_checkout(demo: Cluster, tmp_path: Path) -> None:
    def run(source: str) -> list[str]:
        (tmp_path / "Main.java").write_text(source)
        env = os.environ | {"EAST": demo.url("east-1"), "WEST": demo.url("west-1")}
        command = "java", "-cp", "target/dependency/*", "Main.java"
        return output(*command, cwd=tmp_path, env=env).splitlines()

    built()
    [dependency] = examples("docs/guide/java.md", "xml")
    (tmp_path / "pom.xml").write_text(PROJECT % dependency)
    mvn(COPY_JARS, cwd=tmp_path)
    assert len([*tmp_path.glob("target/dependency/*.jar")]) == 3

    [readme], guide = examples("README.md", "java"), "".join(examples("docs/guide/java.md", "java"))
    assert len(readme.splitlines()) < 15
    for source in readme, GUIDE % guide:
        assert run(source) == re.findall(r"; // (.*)", source)


def test_callers_in_three_regions_win_each_slot_once_through_faults(tmp_path: Path) -> None:
    def tries() -> list[list[str]]:
        """Each is a slot, a caller, and `won` or the holder that it found."""
        assert race.child.poll() in (None, 0), race.log.read_text()
        return [line.split() for line in race.log.read_text().split("\n")[:-1]]

    def go_on(when: str) -> None:
        def have_all_tried() -> bool:
            by_region = Counter(caller[0] for _, caller, _ in tries()[before:])
            return all(by_region[region] >= 20 for region in "012")

        before = len(tries())
        eventually(f"callers in every region go on {when}", have_all_tried)

    with Cluster.demo(tmp_path) as demo:
        regions = (",".join(demo.gateways(it)) for it in REGIONS)
        command = [*java_command("meridian.drivers.SlotRace"), "race/", *regions]
        with Process(command, tmp_path / "race.log", stdin=subprocess.PIPE) as race:
            go_on("at the start")
            for fault in (
                ("kill", "merger"),
                ("pause", "central"),
                ("cut", "west"),
                ("kill", "east"),
            ):
                with demo.fault(*fault):
                    go_on(f"during {fault}")
                eventually("the demo is healthy", demo.is_healthy)
            race.child.stdin.close()
            assert race.child.wait(PATIENCE) == 0
        with demo.client("east") as client:
            client.read("race/0", latest=True)
            _, slots = state(client, prefix="race/")

    winners = [(f"race/{slot}", caller) for slot, caller, found in tries() if found == "won"]
    assert sorted(winners) == sorted((key, it["holder"]) for key, it in slots.items())
    assert {it["claims"] for it in slots.values()} == {1}
    losses = [(slot, caller, found) for slot, caller, found in tries() if found != "won"]
    assert all(caller != found == slots[f"race/{slot}"]["holder"] for slot, caller, found in losses)
    assert len(losses) > len(winners)
