"""A cluster whose folders can be packed by one build, and unpacked and started by another."""

import copy
import json
import re
import signal
import ssl
import subprocess
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import httpx

from addresses import own_address
from harness import PATIENCE, Process

RELEASES = ["953ad49e", "0183e45e", "392a65a0", "c12d1be9"]
RECORDINGS = Path(__file__).parent / "old_data"
"""It has a folder for each release."""
OPERATOR = "operator"

Json = dict[str, Any]


class Site(ExitStack):
    """The nodes of `folder/cluster.toml`, each with its data in `folder/NAME`, on new ports.

    With no such file it is a bare node, whose data is in `folder/bare`.
    """

    def __init__(self, binary: Path, folder: Path) -> None:
        super().__init__()
        self.binary, self.folder, self.file = binary, folder, folder / "cluster.toml"
        self.is_bare = not self.file.exists()
        self.processes: list[Process] = []
        self.tokens: dict[str, str] = {}
        self.flags: list[str] = []
        self.env: dict[str, str] = {}
        self.stamp: str | None = None
        """If set, it is put in every request id that is sent."""
        self.has_marks = False
        """If set, the stream is asked for its marks."""
        if self.is_bare:
            self.file = folder / "bare/cluster.toml"
            self.regions = ["local"]
            self.nodes = [{"name": "bare", "region": "local", "api": own_address()}]
            self.is_secure = False
        else:
            text = re.sub(r"^via = .*\n", "", self.file.read_text(), flags=re.MULTILINE)
            # Only the clusters in 127.0.20.0/24 must keep their addresses.
            text = re.sub(r'"127\.(?!0\.20\.)[\d.]+:\d+"', lambda _: f'"{own_address()}"', text)
            self.file.write_text(text)
            layout = tomllib.loads(text)
            self.regions, self.nodes = layout["regions"], layout["nodes"]
            self.is_secure = layout.get("secure", False)
        trusted: ssl.SSLContext | bool = False
        if self.is_secure:
            # Secrets expire, so none are recorded. A holder's ids go by its name alone.
            self.run("secrets", "create").check_returncode()
            trusted = ssl.create_default_context(cafile=folder / "secrets/ca.pem")
        self.http = self.enter_context(
            httpx.Client(verify=trusted, timeout=PATIENCE, trust_env=False)
        )

    def command(self, node: Json, *flags: str) -> list[Any]:
        place = ["--cluster", self.file, "--node", node["name"]]
        place = ["--listen", node["api"]] if self.is_bare else place
        return [self.binary, "start", "--dir", self.folder / node["name"], *place, *flags]

    def start(self, *flags: str) -> None:
        self.processes = [
            self.enter_context(
                Process(
                    self.command(node, *self.flags, *flags),
                    self.folder / f"{node['name']}.log",
                    env=self.env,
                )
            )
            for node in self.nodes
            if not (self.folder / f"{node['name']}.removed").exists()
        ]

    def stop(self, how: signal.Signals) -> None:
        for process in self.processes:
            process.signal(how)
        for process in self.processes:
            process.child.wait()

    def run(self, *words: str) -> subprocess.CompletedProcess[str]:
        command: list[str | Path] = [self.binary, "--cluster", self.file, *words]
        return subprocess.run(command, capture_output=True, text=True, timeout=2 * PATIENCE)

    def until(self, *words: str, prints: str = "") -> str:
        """Repeats a command until it succeeds."""
        deadline = time.monotonic() + PATIENCE
        while (done := self.run(*words)).returncode or prints not in done.stdout:
            for process in self.processes:
                assert process.child.poll() is None, process.log.read_text()
            assert time.monotonic() < deadline, done.stdout + done.stderr
            time.sleep(0.2)
        return done.stdout

    def until_healthy(self) -> Json:
        status: Json = json.loads(self.until("status", "--json", prints='"healthy":true'))
        return status

    def url(self, region: int, verb: str) -> str:
        node = next(it for it in self.nodes if it["region"] == self.regions[region])
        return f"{'https' if self.is_secure else 'http'}://{node['api']}/v1/{verb}"

    def headers(self, region: int, holder: str) -> dict[str, str]:
        headers = {"meridian-region": str(region)}
        if self.is_secure:
            if holder not in self.tokens:
                rights = ["--admin"] if holder == OPERATOR else ["--read", "", "--write", ""]
                self.tokens[holder] = self.run("token", holder, *rights).stdout.strip()
            headers["authorization"] = f"Bearer {self.tokens[holder]}"
        return headers

    def send(self, call: Json) -> Json:
        """Sends a call once. It has a `verb` and a `body`, and perhaps a `region` and `holder`."""
        region = call.get("region", 0)
        headers = self.headers(region, call.get("holder", OPERATOR))
        body = copy.deepcopy(call["body"])
        for request in body, *body.get("writes", []):
            if self.stamp and "id" in request:
                request["id"]["stamp"] = self.stamp
        answer: Json = self.http.post(
            self.url(region, call["verb"]), json=body, headers=headers
        ).json()
        return answer

    def settle(self, call: Json) -> Json:
        """Sends a call until it has a final answer."""
        deadline = time.monotonic() + PATIENCE
        while not is_final(answer := self.send(call)):
            assert time.monotonic() < deadline, (call, answer)
            time.sleep(0.1)
        return answer

    def ask(self, verb: str, region: int = 0, **body: Any) -> Json:
        answer = self.settle({"verb": verb, "body": body, "region": region})
        assert "error" not in answer, (verb, body, answer)
        return answer

    def head(self, region: int = 0) -> int:
        return int(self.ask("read", region, entities=["-"], latest=True)["position"])

    def events(self, region: int, **params: Any) -> Any:
        """A watch's events, each as its name and its data."""
        params["timeout_ms"] = 1000 * PATIENCE
        url, headers = self.url(region, "watch"), self.headers(region, OPERATOR)
        with self.http.stream("GET", url, params=params, headers=headers) as response:
            assert response.is_success, response.read()
            name = "entry"
            for line in response.iter_lines():
                if line.startswith("event:"):
                    name = line.removeprefix("event:").strip()
                elif line.startswith("data:"):
                    assert name != "error", line
                    yield name, json.loads(line.removeprefix("data:"))
                    name = "entry"

    def stream(self, region: int, after: int, through: int) -> list[Json]:
        entries = []
        marks = {"marks": "true"} if self.has_marks else {}
        for name, data in self.events(region, after=after, **marks):
            if name == "entry" and data["position"] <= through:
                entries.append(data)
            if data["position"] >= through:
                return entries
        raise AssertionError("the watch ended")

    def state(self, region: int, bookmark: str) -> tuple[int, Json]:
        """A position that covers the bookmark, and every entity there."""
        entities: Json = {}
        for _, page in self.events(region, snapshot="true", bookmark=bookmark):
            for key, attributes in page["entities"].items():
                entities[key] = entities.get(key, {}) | attributes
            if not page["more"]:
                return page["position"], entities
        raise AssertionError("the watch ended")


def is_final(answer: Json) -> bool:
    parts = [answer, *answer.get("results", [])]
    return all(it.get("error", {}).get("code") not in ("refused", "unknown") for it in parts)
