"""What a node says of its own API is true: OpenAPI, and gRPC's reflection and health."""

import json
import re
import ssl
from collections.abc import Iterator
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any
from urllib.parse import quote

import grpc
import jsonschema
import openapi_spec_validator
import pytest
from google.protobuf import descriptor_pool, message_factory
from grpc_health.v1 import health_pb2, health_pb2_grpc
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import (
    ProtoReflectionDescriptorDatabase,
)

from cluster import ROOT, TIMEOUT_S, Cluster, Json, running

SPEC: Json = json.loads((ROOT / "docs/openapi.json").read_text())
OPERATIONS = {
    operation["operationId"]: (method.upper(), path, operation)
    for path, item in SPEC["paths"].items()
    for method, operation in item.items()
    if method != "parameters"
}
# Of a stream, only the first event is read.
JSON_KINDS = ("application/json", "text/event-stream")
WASM = (ROOT / "examples/marketplace/marketplace.wasm").read_bytes()


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running("--partitions", "1", "--lanes", "1", "--secure") as cluster:
        yield cluster


def resolve(item: Json) -> Json:
    if "$ref" not in item:
        return item
    kind, name = item["$ref"].split("/")[2:]
    return resolve(SPEC["components"][kind][name])


def validate(value: object, schema: Json) -> None:
    jsonschema.validate(value, schema | {"components": SPEC["components"]})


def http(
    cluster: Cluster,
    method: str,
    path: str,
    body: bytes = b"",
    node: str = "seq-0-0",
    token: str | None = None,
) -> tuple[int, str, Any]:
    trust = ssl.create_default_context(cafile=cluster.env["LOCKSTEP_CA"])
    connection = HTTPSConnection(cluster.nodes[node]["address"], timeout=TIMEOUT_S, context=trust)
    token = cluster.env["LOCKSTEP_TOKEN"] if token is None else token
    connection.request(method, path, body, {"authorization": f"Bearer {token}"} if token else {})
    response = connection.getresponse()
    kind = response.getheader("content-type", "").split(";")[0]
    if kind == "text/event-stream":
        text = next(line[6:] for line in response if line.startswith(b"data: "))
    else:
        text = response.read()
    connection.close()
    return response.status, kind, json.loads(text) if kind in JSON_KINDS else text


def channel_to(cluster: Cluster, node: str) -> grpc.Channel:
    credentials = grpc.composite_channel_credentials(
        grpc.ssl_channel_credentials(Path(cluster.env["LOCKSTEP_CA"]).read_bytes()),
        grpc.access_token_call_credentials(cluster.env["LOCKSTEP_TOKEN"]),
    )
    return grpc.secure_channel(cluster.nodes[node]["address"], credentials)


def test_the_description_is_valid_and_served(cluster: Cluster) -> None:
    openapi_spec_validator.validate(SPEC)
    assert http(cluster, "GET", "/openapi.json") == (200, "application/json", SPEC)


def test_every_route_and_method_is_described(cluster: Cluster) -> None:
    sources = "".join(file.read_text() for file in (ROOT / "crates/frontend/src").rglob("*.rs"))
    routes = {path.replace("*", "") for path in re.findall(r'\.route\(\s*"(/v1/[^"]*)"', sources)}
    assert routes == {path for path in SPEC["paths"] if path.startswith("/v1/")}
    for path, item in SPEC["paths"].items():
        for method in {"get", "put", "post", "delete", "patch"} - item.keys():
            assert http(cluster, method.upper(), re.sub("{.*}", "x", path))[0] == 405


def test_the_server_takes_exactly_the_fields_described(cluster: Cluster) -> None:
    def accepted(method: str, path: str, body: object = None) -> set[str]:
        """The server lists them when it is given another."""
        answer = http(cluster, method, path, json.dumps(body).encode() if body else b"")[2]
        return set(re.findall(r"`(\w+)`", answer["reason"]["message"].split("field `other`")[1]))

    def described(name: str) -> set[str]:
        return set(SPEC["components"]["schemas"][name]["properties"])

    for name in ("Read", "Update", "Call"):
        assert accepted("POST", f"/v1/{name.lower()}", {"other": 1}) == described(name)
    assert accepted("POST", "/v1/tokens", {"other": 1}) == described("Token")
    for name in ("Check", "Mutation"):
        body = {f"{name.lower()}s": [{"other": 1}]}
        assert accepted("POST", "/v1/update", body) == described(name)
    for method, path, operation in OPERATIONS.values():
        if parameters := {resolve(item)["name"] for item in operation.get("parameters", [])}:
            assert accepted(method, re.sub("{.*}", "x", path) + "?other=1") == parameters


def test_every_operation_answers_as_described(cluster: Cluster) -> None:
    used = set()

    def expect(
        code: int, name: str, tail: bytes = b"", query: str = "", body: Any = None, **to: str
    ) -> None:
        method, path, operation = OPERATIONS[name]
        used.add(name)
        if content := operation.get("requestBody", {}).get("content", {}).get("application/json"):
            body = body or content["example"]
            validate(body, content["schema"])
            body = json.dumps(body).encode()
        path = re.sub("{.*}", quote(tail, safe=""), path) + query
        status, kind, answer = http(cluster, method, path, body or b"", **to)
        assert status == code, answer
        responses = operation["responses"]
        response = resolve(responses.get(str(code)) or responses[f"{code // 100}XX"])
        answer = answer if kind in JSON_KINDS else answer.decode()
        validate(answer, response["content"][kind]["schema"])

    cursor = http(cluster, "GET", "/v1/changes")[2]["cursor"]
    expect(404, "get_key", b"{ann}/coins")
    expect(200, "put_key", b"{ann}/coins", "?id=first", b"100")
    expect(422, "put_key", b"{ann}/coins", "?id=first", b"200")
    expect(200, "put_key", b"{bob}/\xff", body=b"\xfe")
    expect(200, "get_key", b"{bob}/\xff")
    expect(200, "update")
    expect(409, "update", body={"checks": [{"key": {"base64": "/w=="}, "exists": True}]})
    expect(200, "read")
    expect(400, "read", body={"prefixes": ["untagged"]})
    expect(421, "read", node="rep-0-0")
    expect(200, "delete_key", b"{bob}/\xff")
    expect(200, "look_up", b"first")
    expect(404, "look_up", b"never")
    expect(200, "deploy", b"marketplace", "?version=1", WASM)
    expect(
        409,
        "deploy",
        b"marketplace",
        "?version=1",
        (ROOT / "tests/end-to-end/empty.wasm").read_bytes(),
    )
    expect(422, "deploy", b"marketplace", "?version=3", WASM)
    expect(409, "roll_back", b"marketplace")
    expect(200, "deploy", b"marketplace", body=(ROOT / "tests/end-to-end/empty.wasm").read_bytes())
    expect(200, "roll_back", b"marketplace", "?to=1&version=3")
    expect(200, "disable", b"marketplace.view")
    expect(422, "disable", b"marketplace.nothing")
    expect(200, "list_modules")
    expect(200, "enable", b"marketplace.view", "?version=5")
    expect(200, "call")
    expect(200, "changes", query=f"?from={cursor}")
    expect(410, "changes", query="?from=1.0")
    expect(200, "watch", query="?prefix=%7Bann%7D/")
    expect(400, "watch", query="?prefix=ann")
    expect(200, "watch_many")
    expect(200, "get_hash", node="rep-0-0")
    expect(421, "get_hash")
    expect(504, "get_hash", query="?epoch=99999999999", node="rep-0-0")
    for node in ("seq-0-0", "rep-0-0"):
        for name in ("describe", "get_status", "health", "ready", "metrics", "openapi"):
            expect(200, name, node=node)
    expect(200, "overview")
    expect(200, "create_token")
    expect(400, "create_token", body={"name": "not a name", "role": "admin"})
    expect(200, "set_token_weight", b"checkout")
    expect(400, "set_token_weight", b"nobody")
    expect(200, "list_tokens")
    expect(200, "revoke_token", b"checkout")
    assert used == OPERATIONS.keys()

    for name, (_, _, operation) in OPERATIONS.items():
        expect(200 if operation.get("security") == [] else 401, name, b"x", token="")


def test_a_weight_is_kept_if_it_is_within_the_described_range(cluster: Cluster) -> None:
    def send(method: str, path: str, **body: object) -> int:
        return http(cluster, method, path, json.dumps(body).encode())[0]

    def weight() -> object:
        tokens = http(cluster, "GET", "/v1/tokens")[2]["tokens"]
        return next(token["weight"] for token in tokens if token["name"] == "batch")

    assert send("POST", "/v1/tokens", name="batch", role="read-only", weight=3) == 200
    for bad in (0, 256, -1):
        assert send("POST", "/v1/tokens", name="other", role="read-only", weight=bad) == 400
        assert send("PATCH", "/v1/tokens/batch", weight=bad) == 400
    assert weight() == 3
    assert send("PATCH", "/v1/tokens/batch", weight=255) == 200
    assert weight() == 255


def test_a_tool_with_no_proto_file_can_make_a_call(cluster: Cluster) -> None:
    with channel_to(cluster, "rep-0-0") as channel:
        database = ProtoReflectionDescriptorDatabase(channel)
        assert {"lockstep.v1.Lockstep", "grpc.health.v1.Health"} <= set(database.get_services())
        service = descriptor_pool.DescriptorPool(database).FindServiceByName("lockstep.v1.Lockstep")
        reply: Any = message_factory.GetMessageClass(
            service.methods_by_name["Describe"].output_type
        )
        describe: Any = channel.unary_unary("/lockstep.v1.Lockstep/Describe")
        assert len(reply.FromString(describe(b"")).nodes) == 6


def test_health_follows_a_sequencer_that_loses_its_majority(cluster: Cluster) -> None:
    request, status = health_pb2.HealthCheckRequest, health_pb2.HealthCheckResponse
    with channel_to(cluster, "seq-0-0") as channel:
        health: Any = health_pb2_grpc.HealthStub(channel)
        assert health.Check(request(service="lockstep.v1.Lockstep")).status == status.SERVING
        with pytest.raises(grpc.RpcError, match="NOT_FOUND"):
            health.Check(request(service="other"))

        changes = (change.status for change in health.Watch(request(), timeout=TIMEOUT_S))
        assert next(changes) == status.SERVING
        cluster.pause("seq-0-1")
        cluster.pause("seq-0-2")
        assert next(changes) == status.NOT_SERVING
        cluster.heal()
        assert next(changes) == status.SERVING
