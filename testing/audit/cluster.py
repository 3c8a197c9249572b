"""A running cluster, as its file describes it: where its gateways are, and the operator's commands."""

import contextlib
import http.client
import json
import ssl
import subprocess
import time
import tomllib
from pathlib import Path

AVOID_SECONDS = 5
SOCKET_TIMEOUT = 4
# Where a role's status describes its replicas.
GROUPS = {"sequencer", "merger", "group"}
ATTRIBUTES = {
    "indexed": {"status", "carrier"},
    "text": {"description"},
    "transactional": {"slot", "truck", "holder"},
}


class Cluster:
    def __init__(self, binary, file):
        self.binary, self.file = str(Path(binary).resolve()), Path(file)
        self.secrets = self.file.with_name("secrets")
        self.members_file = self.file.with_name("members.json")
        self.regions, self.homes, self.gateways, self.failed_at = [], {}, [], {}
        self.addresses, self.members, self.founders = {}, [], []
        self.tls, self.tokens, self.roles, self.socket_timeout = None, {}, {}, SOCKET_TIMEOUT

    def load(self):
        file = tomllib.loads(self.file.read_text())
        for kind, names in ATTRIBUTES.items():
            if not names <= set(file.get("attributes", {}).get(kind, [])):
                raise RuntimeError(f"the audit needs {sorted(names)} to be {kind}")
        self.regions = file["regions"]
        self.founders = [node["name"] for node in file["nodes"]]
        self.adopt(file["nodes"])
        if file.get("secure"):
            self.trust()
            self.tokens.setdefault("workload", self.tokens["admin"])

    def adopt(self, nodes: list[dict]) -> None:
        """Takes these as the members. A call to a former one may still be under way."""
        self.homes = self.homes | {node["name"]: node["region"] for node in nodes}
        self.roles = self.roles | {node["name"]: node["roles"] for node in nodes}
        self.addresses = self.addresses | {node["name"]: node["api"] for node in nodes}
        self.members = [node["name"] for node in nodes]
        self.gateways = [node["name"] for node in nodes if "gateway" in node["roles"]]

    def trust(self):
        self.tls = ssl.create_default_context(cafile=self.secrets / "ca.pem")
        self.tokens["admin"] = (self.secrets / "admin.token").read_text().strip()

    def nodes(self, *regions):
        """Those that have a gateway."""
        return [name for name in self.gateways if not regions or self.homes[name] in regions]

    def machines(self, *regions):
        return [name for name in self.members if not regions or self.homes[name] in regions]

    def hosts(self, role, region):
        """Those that have a hub, say, or a replica of any stripe."""
        has_role = lambda node: any(it.split("/")[0] == role for it in self.roles[node])
        return list(filter(has_role, self.machines(region)))

    def answering(self, region):
        """As a load balancer would, it leaves out gateways that have just failed to answer."""
        nodes, since = self.nodes(region), time.monotonic() - AVOID_SECONDS
        return [node for node in nodes if self.failed_at.get(node, since) <= since] or nodes

    def connect(self, node):
        address, timeout = self.addresses[node], self.socket_timeout
        if self.tls:
            connection = http.client.HTTPSConnection(address, timeout=timeout, context=self.tls)
        else:
            connection = http.client.HTTPConnection(address, timeout=timeout)
        connection.connect()
        return connection

    def is_registered(self, node):
        """In each of its groups. It is asked directly, since `status` waits for nodes in trouble."""
        headers = {"Authorization": f"Bearer {self.tokens['admin']}"} if self.tls else {}
        try:
            with contextlib.closing(self.connect(node)) as connection:
                connection.request("GET", "/admin/status", headers=headers)
                answer = json.load(connection.getresponse())
        except (OSError, http.client.HTTPException):
            return False
        roles = [it["status"] for it in answer.get("roles", [])]
        groups = (role[it] for role in roles for it in role.keys() & GROUPS)
        return roles and all(roles) and all(it["replica_state"] == "registered" for it in groups)

    def refuses_connections(self, node: str) -> bool:
        try:
            self.connect(node).close()
        except OSError as error:
            return isinstance(error, ConnectionRefusedError)
        return False

    def is_ready(self, node: str) -> bool:
        return self.passes(node, "/readyz")

    def passes(self, node: str, health_check: str) -> bool:
        try:
            with contextlib.closing(self.connect(node)) as connection:
                connection.request("GET", health_check)
                return connection.getresponse().status == 200
        except (OSError, http.client.HTTPException):
            return False

    def command(self, *words):
        return [self.binary, "--cluster", self.file, "--json", *words]

    def ask(self, *words):
        done = subprocess.run(self.command(*words), capture_output=True, text=True)
        if done.returncode != 0:
            raise RuntimeError(f"`meridian {' '.join(words)}` failed: {done.stdout}{done.stderr}")
        return json.loads(done.stdout)

    def status(self):
        """Unlike other commands, `status` may exit with an error and still have its answer."""
        done = subprocess.run(self.command("status"), capture_output=True, text=True)
        return json.loads(done.stdout or "{}")
