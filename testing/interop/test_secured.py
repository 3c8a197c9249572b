"""Runs the runbook's commands for a secured cluster, and then uses that cluster as others would."""

import asyncio
import os
import re
import ssl
import tomllib
from contextlib import ExitStack

import httpx
import pytest
from meridian import AsyncClient, Client, Denied, Refused, update
from playwright.sync_api import expect

from addresses import own_address
from harness import BINARY, ROOT, Process, eventually, repeating, settled
from java_build import passes_junit
from test_openapi import Checked

SSH = '#!/bin/sh\nmkdir -p "$MACHINES/$1" && cd "$MACHINES/$1" && shift && exec sh -c "$*"\n'
"""Each machine is a folder, so a node has only the files that the runbook copies to it."""


def commands(heading):
    runbook = (ROOT / "docs/operations/runbook.md").read_text()
    [section] = [it for it in runbook.split("\n## ") if it.startswith(heading)]
    return re.findall(r"^```sh\n(.*?)^```", section, re.MULTILINE | re.DOTALL)


class Operator:
    def __init__(self, folder, stack):
        self.dir, self.stack, self.scripts = folder, stack, 0
        (folder / "ssh").write_text(SSH)
        (folder / "ssh").chmod(0o755)
        path = os.pathsep.join([str(BINARY.parent), str(folder), os.environ["PATH"]])
        self.env = {"PATH": path, "MACHINES": str(folder / "machines"), "RUST_LOG": "debug"}
        for region in ["EAST", "CENTRAL", "WEST"]:
            self.env[region] = ",".join(f"{own_address()}/1" for _ in range(3))
        [self.share, *_] = re.findall(r"^share\(\).*?^}\n", "".join(commands("Bring")), re.S | re.M)

    def run(self, script):
        """What it leaves running is killed at the end."""
        self.scripts += 1
        log = self.dir / f"script-{self.scripts}.log"
        command = ["sh", "-ec", f"{self.share}{script}\necho finished; sleep 3600"]
        shell = self.stack.enter_context(Process(command, log, env=self.env, cwd=self.dir))
        shell.until_logged("finished")
        return log.read_text()

    def read(self, name):
        return (self.dir / name).read_text()

    def gateways(self):
        nodes = tomllib.loads(self.read("cluster.toml"))["nodes"]
        return [it["api"] for it in nodes if it["region"] == "east" and "gateway" in it["roles"]]

    def client(self, kind=Client, **options):
        options = {"token": self.read("depot-17.token"), "timeout": 30} | options
        return kind(self.gateways(), tls=self.dir / "secrets/ca.pem", **options)


@pytest.fixture(scope="module")
def operator(tmp_path_factory):
    with ExitStack() as stack:
        operator = Operator(tmp_path_factory.mktemp("secured"), stack)
        assert '"position":' in operator.run("".join(commands("Bringing up a secured cluster")))
        yield operator


def test_the_python_clients_keep_to_their_token(operator):
    client = operator.client()
    position = settled(client, lambda: client.write(update("shipment/2").set(status="held")))
    assert next(client.watch(entity="shipment/2", after=position - 1)).position >= position
    assert asyncio.run(operator.client(AsyncClient).read("shipment/2", latest=True))["shipment/2"]
    for forbidden in (lambda: client.get("payroll/1"), lambda: next(client.watch())):
        with pytest.raises(Denied, match="may not"):
            forbidden()
    with pytest.raises(Denied, match="send a token"):
        operator.client(token=None).get("shipment/2")
    with pytest.raises(Refused, match="CERTIFICATE"):
        Client(operator.gateways(), tls=ssl.create_default_context(), timeout=3).get("shipment/2")
    for gateway, token in [("http://a:1", "sesame"), ("https://a:1", "ses\name")]:
        with pytest.raises(ValueError, match="token") as error:
            Client(gateway, token=token)
        assert "ses" not in str(error.value)


def test_the_java_client_keeps_to_its_token(operator):
    hosts = operator.dir / "hosts"
    hosts.write_text(f"{operator.gateways()[0].partition(':')[0]} misnamed\n")
    passes_junit(
        "--select-class=meridian.client.SecuredClusterTest",
        JAVA_TOOL_OPTIONS=f"-Djdk.net.hosts.file={hosts}",
        MERIDIAN_GATEWAY=operator.gateways()[0],
        MERIDIAN_CA=str(operator.dir / "secrets/ca.pem"),
        MERIDIAN_TOKEN=operator.read("depot-17.token"),
    )


def test_denials_are_as_the_description_says(operator):
    trusting = ssl.create_default_context(cafile=operator.dir / "secrets/ca.pem")
    operator.run("meridian token probe --monitor > probe.token")
    bearer = {"authorization": f"Bearer {operator.read('probe.token').strip()}"}
    for status, headers in [(401, {}), (403, bearer)]:
        api = Checked(f"https://{operator.gateways()[0]}", verify=trusting, headers=headers)
        for call in ["write", "transact", "read", "search", "history", "verify", "import"]:
            api.expect(status, call, **api.request(call).get("example", {}))
        assert list(api.watch()) == [status]


def test_the_console_shows_only_what_its_token_allows(operator, page):
    def sign_in(token):
        page.get_by_label("Token").fill(token)
        page.get_by_role("button", name="Sign in").click()

    operator.run("meridian token viewer --monitor --read shipment/ > viewer.token")
    page.goto(f"https://{operator.gateways()[0]}/")
    sign_in(operator.read("depot-17.token"))
    expect(page.locator("#denial")).to_contain_text("may not see status")
    sign_in(operator.read("viewer.token"))
    expect(page.locator(".node.healthy")).to_have_count(9)
    expect(page.locator("[data-fault], [data-heal]")).to_have_count(0)
    for entity, shown in [("shipment/1", "loaded"), ("slot/1", "may not read")]:
        page.get_by_label("Entity").fill(entity)
        page.get_by_role("button", name="Look up").click()
        expect(page.locator("#entity")).to_contain_text(shown)
    # What the node has just gathered for this reader is not given to one with no token.
    assert page.request.get(f"{page.url}admin/overview").status == 401
    page.get_by_role("button", name="Sign out").click()
    expect(page.locator("#sign-in")).to_be_visible()

    # A token that the node stops accepting leaves nothing on the page for whoever signs in next.
    sign_in(operator.read("viewer.token"))
    page.get_by_label("Entity").fill("shipment/1")
    page.get_by_role("button", name="Look up").click()
    expect(page.locator("#entity")).to_contain_text("loaded")
    page.evaluate("sessionStorage.setItem('meridian-token', 'no-longer-valid')")
    expect(page.locator("#denial")).not_to_be_empty()
    expect(page.locator("#entity")).not_to_contain_text("loaded")
    expect(page.get_by_label("Entity")).to_have_value("")


def test_revoking_and_rotating_end_old_secrets_and_lose_no_write(operator):
    renew, revoke, *rotate, retire = commands("Replacing secrets")
    stolen, acked = operator.client(), []
    operator.run(renew + revoke)
    with pytest.raises(Denied, match="revoked"):
        stolen.get("shipment/1")
    old_root = ssl.create_default_context(cafile=operator.dir / "secrets/ca.pem")
    old_token = operator.read("depot-17.token")
    stolen.set_token(old_token)
    assert stolen.get("shipment/1")

    def count():
        writer = writers[-1]
        acked.append(settled(writer, lambda: writer.write_if([], [update("slot/0").add(n=1)])))

    writers = [stolen]
    with repeating(count):
        operator.run(rotate[0])
        writers.append(operator.client())
        for step in [*rotate[1:], retire]:
            before = len(acked)
            eventually("writes go on", lambda before=before: len(acked) > before + 1)
            operator.run(step)
    assert writers[-1].read("slot/0", latest=True)["slot/0"]["n"] == len(acked)
    with pytest.raises(Denied, match="not one of"):
        operator.client(token=old_token).get("shipment/1")
    with pytest.raises(httpx.ConnectError):
        httpx.get(f"https://{operator.gateways()[0]}/livez", verify=old_root, trust_env=False)

    logs = "".join(log.read_text() for log in operator.dir.rglob("*.log"))
    assert "taken up its new secrets" in logs
    assert "PRIVATE KEY" not in logs and old_token.split(".")[0] not in logs
