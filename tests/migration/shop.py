"""A cluster that an earlier release has filled, and the checks that it is still whole."""

import http.client
import itertools
import json
import ssl
import subprocess
import threading
import time
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from cluster import LOCKSTEP, ROOT, TIMEOUT_S, Cluster, Json, eventually, is_free

COMMITS = {14: "dee9371f", 13: "a27f4ec4", 9: "7b5c920", 6: "c5c4c04", 5: "bfe7069"}
WRITERS = 4
# The third stands apart in the store, and the last reads like the stub that such a value leaves.
VALUES: list[Any] = ["", "a sword", "x" * 5000, {"base64": "/wBsYXJnZQ=="}]
ROWS = {f"{{p{number % 9}}}/{number}": VALUES[number % 4] for number in range(60)}


def old_program(format: int) -> Path:
    return ROOT / "target/old" / COMMITS[format] / "lockstep"


def post(
    cluster: Cluster, path: str, body: Any = None, token: str | None = None, mark: str = ""
) -> Json:
    """With no body it is a GET. The answer gets the fields `http`, with its code, and `headers`."""
    host, port = cluster.endpoint.split(":")
    headers = {"lockstep-history": mark} if mark else {}
    connection = http.client.HTTPConnection(host, int(port), timeout=TIMEOUT_S)
    if ca := cluster.env.get("LOCKSTEP_CA"):
        context = ssl.create_default_context(cafile=ca)
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        connection = http.client.HTTPSConnection(
            host, int(port), timeout=TIMEOUT_S, context=context
        )
        headers["authorization"] = f"Bearer {token or cluster.env['LOCKSTEP_TOKEN']}"
    try:
        encoded = None if body is None else json.dumps(body)
        connection.request("GET" if body is None else "POST", path, encoded, headers)
        response = connection.getresponse()
        return dict(json.load(response), http=response.status, headers=dict(response.getheaders()))
    finally:
        connection.close()


def decided(cluster: Cluster, path: str, body: Any = None, token: str | None = None) -> Json:
    """Repeats a request until it has an outcome."""
    answers: list[Json] = []

    def is_decided() -> bool:
        answers.append(post(cluster, path, body, token))
        return answers[-1].get("status") in ("committed", "aborted") or answers[-1]["http"] < 429

    eventually(is_decided)
    return answers[-1]


def read(cluster: Cluster, prefixes: list[str]) -> Json:
    answer = decided(cluster, "/v1/read", {"prefixes": prefixes})
    return {row["key"]: row["value"] for row in answer["rows"]}


def fill(cluster: Cluster, format: int) -> Json:
    """Stores some of everything, and gives what must be true afterwards."""
    mutations = [{"key": key, "put": value} for key, value in ROWS.items()]
    assert decided(cluster, "/v1/update", {"id": "rows", "mutations": mutations})["http"] == 200
    # A custom section makes another build of the same module.
    first = cluster.program.with_name("source") / "examples/marketplace/marketplace.wasm"
    second = cluster.folder.with_name("marketplace.wasm")
    second.write_bytes(first.read_bytes() + b"\x00\x02\x01x")
    for code in (second, first):
        cluster.run("deploy", str(code))
    if format >= 6:
        cluster.run("disable", "marketplace.swap")
    tokens = {}
    if "LOCKSTEP_CA" in cluster.env:
        for name in ("kept", "revoked"):
            tokens[name] = cluster.run("token", "create", name, "--role", "admin").strip()
        cluster.run("token", "revoke", "revoked")
    requests = [
        {"id": "ann", "procedure": "marketplace.create_player", "args": ["ann", 100]},
        {"id": "bob", "procedure": "marketplace.create_player", "args": ["bob", 100]},
        {"id": "{ann}paid", "procedure": "marketplace.transfer", "args": ["ann", "bob", 30]},
        {"id": "dear", "procedure": "marketplace.transfer", "args": ["ann", "bob", 500]},
    ]
    calls = [request | {"discover": True} for request in requests]
    answers = [decided(cluster, "/v1/call", call) for call in calls]
    assert [it["status"] for it in answers] == ["committed"] * 3 + ["aborted"]
    if format >= 14:
        text = f"{{cy}}@t{int(answers[-1]['headers']['lockstep-log-time-ms']):012x}{7:024x}"
        dated = f"{text}{zlib.crc32(text.encode()):08x}"
        calls.append(calls[0] | {"id": dated, "args": ["cy", 1]})
        answers.append(decided(cluster, "/v1/call", calls[-1]))
        assert answers[-1]["status"] == "committed"
    modules = decided(cluster, "/v1/modules")["modules"]
    return {"rows": ROWS, "calls": calls, "answers": answers, "modules": modules, "tokens": tokens}


def check(cluster: Cluster, known: Json) -> None:
    assert read(cluster, [f"{{p{tag}}}/" for tag in range(9)]) == known["rows"]
    for call, first in zip(known["calls"], known["answers"], strict=True):
        again = decided(cluster, "/v1/call", call)
        assert all(again.get(it) == first.get(it) for it in ("status", "position", "result"))
    mark = known["answers"][-1]["headers"].get("lockstep-history", "")
    assert post(cluster, "/v1/read", {"keys": ["any"]}, mark=mark)["status"] == "committed"
    assert read(cluster, ["{ann}/coins", "{bob}/coins"]) == {
        "{ann}/coins": "70",
        "{bob}/coins": "130",
    }
    for old, new in zip(known["modules"], decided(cluster, "/v1/modules")["modules"], strict=True):
        assert old.items() <= new.items()
    for name, token in known["tokens"].items():
        assert post(cluster, "/v1/cluster", token=token)["http"] == (200 if name == "kept" else 401)
    cluster.run("verify")


class Load:
    """Writers whose every write puts two rows, mostly on two partitions, and counts itself."""

    def __init__(self, cluster: Cluster, format: int) -> None:
        self.cluster, self.count = cluster, "deposit" if format >= 13 else "add"
        self.acknowledged: dict[str, Json] = {}
        self.is_over = False
        self.threads = [threading.Thread(target=self.write, args=[it]) for it in range(WRITERS)]
        for thread in self.threads:
            thread.start()

    def request(self, name: str) -> Json:
        writer = int(name.split("-")[0])
        keys = [
            f"{{w{tag % WRITERS}}}/{side}/{name}" for side, tag in enumerate([writer, writer + 1])
        ]
        mutations: list[Json] = [{"key": key, "put": name} for key in keys]
        return {"id": name, "mutations": [*mutations, {"key": "{count}/all", self.count: 1}]}

    def write(self, writer: int) -> None:
        for number in itertools.takewhile(lambda _: not self.is_over, itertools.count()):
            name = f"{writer}-{number}"
            # A write that is only saved may be in the logs alone when the cluster stops.
            request = self.request(name) | {"saved_only": writer % 2 == 1}
            try:
                answer = post(self.cluster, "/v1/update", request)
            except (OSError, ValueError, http.client.HTTPException):
                time.sleep(0.05)
                continue
            if answer.get("status") in ("committed", "saved"):
                self.acknowledged[name] = answer

    def end(self) -> None:
        self.is_over = True
        for thread in self.threads:
            thread.join()

    def check(self, cluster: Cluster) -> None:
        for name in list(self.acknowledged)[-20:]:
            first, again = (
                self.acknowledged[name],
                decided(cluster, "/v1/update", self.request(name)),
            )
            assert again["status"] == "committed"
            assert first["status"] == "saved" or again["position"] == first["position"]
        # They may be more than one transaction can read.
        rows = [json.loads(line) for line in cluster.run("export", "--prefix", "{w").splitlines()]
        left, right = (
            {row["value"] for row in rows if f"}}/{side}/" in row["key"]} for side in (0, 1)
        )
        assert left == right >= self.acknowledged.keys()
        assert read(cluster, ["{count}/"]) == {"{count}/all": str(len(left))}


@contextmanager
def under_load(cluster: Cluster, format: int) -> Iterator[Load]:
    """The block begins once trades and writes have run for a while, and should stop the cluster."""
    command = [str(cluster.program), "bench", "--players", "500", "--rate", "300"]
    command += ["--seconds", "300", "--cross", "0.5"]
    bench = subprocess.Popen(
        command, env=cluster.env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    )
    load = Load(cluster, format)
    try:
        assert bench.stderr and any(line.startswith("measuring") for line in bench.stderr)
        goal = len(load.acknowledged) + 200
        eventually(lambda: len(load.acknowledged) >= goal)
        yield load
    finally:
        bench.kill()
        bench.communicate()
        load.end()


def stop(cluster: Cluster, kill: bool = False) -> None:
    """If `up` is killed, the kernel kills its nodes."""
    for process in cluster.processes:
        process.kill() if kill else process.terminate()
    while cluster.processes:
        cluster.processes.pop().communicate(timeout=TIMEOUT_S)
    ports = [int(node["address"].rpartition(":")[2]) for node in cluster.nodes.values()]
    eventually(lambda: all(map(is_free, ports)))


def start(cluster: Cluster, program: Path = LOCKSTEP) -> None:
    cluster.program = program
    up = cluster.spawn("up")
    assert up.stdout and up.stdout.readline().startswith("ready")
    cluster.heal()
