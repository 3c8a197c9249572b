"""The description that a gateway serves, against what it takes and answers."""

import copy
import json
import re
import threading

import httpx
import pytest
import yaml
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

from harness import PATIENCE, ROOT, Cluster, eventually, recipe, repeating
from servers import Proxy

GETS = {"/v1/watch", "/v1/gateways"}


def closed(schema):
    """Answers may gain fields, but here one that is not described is a fault."""
    if not isinstance(schema, dict):
        return [closed(item) for item in schema] if isinstance(schema, list) else schema
    is_object = schema.get("type") == "object" and "required" in schema and "allOf" not in schema
    rules = {name: closed(rule) for name, rule in schema.items()}
    return {"additionalProperties": False} | rules if is_object else rules


class Checked:
    """Makes calls, and checks each answer against the description."""

    def __init__(self, url, **options):
        self.http = httpx.Client(base_url=url, timeout=PATIENCE, trust_env=False, **options)
        self.document = yaml.safe_load(self.http.get("/v1/openapi.yaml").text)
        self.components = closed(self.document["components"])

    def validator(self, schema):
        return Draft202012Validator(schema | {"components": self.components})

    def operation(self, call):
        [operation] = self.document["paths"][f"/v1/{call}"].values()
        return operation

    def request(self, call):
        return self.operation(call)["requestBody"]["content"]["application/json"]

    def allows(self, call, body):
        return self.validator(self.request(call)["schema"]).is_valid(body)

    def check(self, call, answer):
        """Gives the description of the answer's content."""
        response = self.operation(call)["responses"][str(answer.status_code)]
        if "$ref" in response:
            response = self.components["responses"][response["$ref"].rsplit("/")[-1]]
        for name, header in response.get("headers", {}).items():
            if "$ref" in header:
                header = self.components["headers"][header["$ref"].rsplit("/")[-1]]
            if name not in answer.headers and not header.get("required"):
                continue
            text = answer.headers[name]
            self.validator(header["schema"]).validate(int(text) if text.isdigit() else text)
        content = response["content"][
            answer.headers["content-type"].removesuffix("; charset=utf-8")
        ]
        if "x-events" not in content:
            self.validator(content["schema"]).validate(json.loads(answer.read()))
        return content

    def send(self, call, body):
        answer = self.http.post(f"/v1/{call}", json=body)
        self.check(call, answer)
        return answer.status_code, answer.json()

    def expect(self, status, call, **body):
        body = {"timeout_ms": 60_000} | body
        assert self.allows(call, body), body
        found, answer = self.send(call, body)
        assert found == status, answer
        return answer

    def watch(self, **params):
        described = {it["name"]: it["schema"] for it in self.operation("watch")["parameters"]}
        for name, value in params.items():
            self.validator(described[name]).validate(value)
        with self.http.stream("GET", "/v1/watch", params=params) as answer:
            kinds, kind = self.check("watch", answer).get("x-events"), "message"
            if kinds is None:
                yield answer.status_code
            for line in answer.iter_lines():
                name, _, value = line.partition(": ")
                kind = value if name == "event" else kind
                if name == "data":
                    self.validator(kinds[kind]).validate(json.loads(value))
                    yield kind
                    kind = "message"


@pytest.fixture(scope="module")
def api(tmp_path_factory):
    with Cluster.alone(tmp_path_factory.mktemp("openapi")) as cluster:
        api = Checked(cluster.url())
        api.expect(200, "import", **api.request("import")["example"])
        yield api


def test_it_is_well_formed_and_has_every_call(api):
    validate(api.document)
    source = (ROOT / "crates/api/src/json/request.rs").read_text()
    assert {*re.findall(r'"(/v1/\w+)"', source), *GETS} == api.document["paths"].keys()


def test_the_list_of_gateways_fits_and_has_the_port_that_was_picked(api):
    answer = api.http.get("/v1/gateways")
    api.check("gateways", answer)
    [region] = answer.json()["regions"]
    assert region["gateways"] == [{"url": str(api.http.base_url), "express": False}]


def test_its_examples_succeed(api):
    for call in "write", "transact", "read", "search", "scan", "history", "verify":
        api.expect(200, call, **api.request(call)["example"])


def test_it_names_the_fields_that_the_gateway_does(api):
    def described(schema):
        schema = api.components["schemas"][schema["$ref"].rsplit("/")[-1]]
        return {*schema.get("properties", {})}.union(*map(described, schema.get("allOf", [])))

    def taken(answer):
        return {*re.findall(r"`(\w+)`", answer["error"]["message"].partition("expected")[2])}

    for path in api.document["paths"].keys() - GETS:
        call = path.removeprefix("/v1/")
        assert taken(api.send(call, {"?": 1})[1]) == described(api.request(call)["schema"])
    parameters = {it["name"] for it in api.operation("watch")["parameters"] if it["in"] == "query"}
    assert taken(api.http.get("/v1/watch?x=1").json()) == parameters


def test_every_kind_of_answer_fits(api, own):
    values = {"text": "x", "whole": 2**63 - 1, "real": 0.5, "flag": True, "raw": {"base64": "AP8="}}
    id, field = {"client": own, "sequence": 7, "settled_below": 7}, {"entity": own}
    at = api.expect(200, "write", entity=own, set=values, id=id)["position"]
    bookmark = api.expect(200, "write", entity=own, set={"real": None}, ack="regional")["bookmark"]
    api.expect(200, "read", entities=[own, "absent"], at=at, bookmark=bookmark)
    for reason, part in {
        "condition": {"conditions": [{"any": [field | {"attribute": "raw", "present": False}]}]},
        "wrong_type": {"writes": [field | {"add": {"text": 1}}]},
        "overflow": {"writes": [field | {"add": {"whole": 1}}]},
    }.items():
        assert api.expect(409, "transact", **part)["reason"] == reason
    api.expect(200, "transact", writes=[field | {"remove": True, "set": {"a": 1}}])
    assert api.expect(409, "transact", reads=[field | {"position": at}])["outcome"] == "rejected"
    page = api.expect(200, "history", entity=own, limit=2, latest=True)["next_page"]
    assert api.expect(200, "history", entity=own, page=page)["changes"][0]["remove"]
    api.expect(410, "write", entity=own, set=values, id={"client": own, "sequence": 6})
    api.expect(400, "read", entities=[own], at_least=2**62)
    api.expect(400, "import", recipe=recipe(1))

    events = api.watch(after=at - 1, entity=own, share="0/1")
    assert [next(events) for _ in range(4)] == ["message"] * 3 + ["progress"]
    assert next(api.watch(snapshot=True, prefix="shipment/1")) == "snapshot"
    assert next(api.watch(after=2**62)) == 400


def test_the_verdicts_of_a_storm_fit(demo, own):
    def race():
        at = east.expect(200, "read", entities=[own])["position"]
        read, write = {"entity": own, "position": at}, {"entity": own, "add": {"n": 1}}
        fields.update(east.send("transact", {"reads": [read], "writes": [write]})[1])

    east, fields = Checked(demo.url("east-1")), {}
    with repeating(*[race] * 12):
        eventually("a rejection is held for its turn", lambda: "read_again" in fields)


def test_refusals_and_unknown_outcomes_fit(demo, own):
    west, write = Checked(demo.url("west-1")), {"entity": own, "set": {"a": 1}}
    west.expect(504, "write", **write, timeout_ms=30)
    with demo.fault("cut", "west"):
        eventually(
            "west refuses", lambda: west.send("write", write | {"timeout_ms": 200})[0] == 503
        )
        west.expect(503, "transact", writes=[write])
        west.expect(503, "read", entities=[own], latest=True)
        assert next(west.watch(after=2**62, timeout_ms=1)) == 503


def test_an_unfinished_verification_fits(s3, own, tmp_path):
    def hold_objects(request, forward):
        if request.command == "GET" and ".parquet" in request.path:
            released.wait(PATIENCE)
        return forward()

    released, url = threading.Event(), f"s3://{s3.BUCKET}/{own}"
    with Proxy(s3.url, hold_objects) as proxy:
        env = s3.env | {"AWS_ENDPOINT": f"http://{proxy.address}"}
        with Cluster.alone(tmp_path, "--archive", url, env=env) as node:
            node.load(100)
            api = Checked(node.url())
            answer = api.expect(200, "verify")
            assert "unfinished" in answer
            released.set()
            while "unfinished" in answer:
                answer = api.expect(200, "verify", resume=answer["unfinished"]["resume"])
            assert answer["agree"]


def spoiled(json):
    """Copies that each differ from it in one place."""
    yield from ["", "x" * 600, -1, 1.5, 10**6, True, [], {}]
    if isinstance(json, dict):
        yield json | {"extra": 1}
        yield from ({k: v for k, v in json.items() if k != name} for name in json)
    if isinstance(json, dict | list):
        for place in json if isinstance(json, dict) else range(len(json)):
            for part in spoiled(json[place]):
                whole = copy.copy(json)
                whole[place] = part
                yield whole


def test_the_gateway_refuses_whatever_the_description_does(api):
    tried = 0
    for call in "write", "transact", "read", "search", "history":
        for body in spoiled(api.request(call)["example"] | {"timeout_ms": 1000}):
            if not api.allows(call, body):
                assert api.send(call, body)[0] == 400, body
                tried += 1
    assert tried > 200
