"""Every client passes every case of clients/cases.json, which clients/README.md explains."""

import json
import re
import subprocess
import sys
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

from cluster import ROOT, Cluster, Json, eventually, running
from wildcard import matches

CASES: dict[str, list[Json]] = json.loads((ROOT / "clients/cases.json").read_text())
COMMANDS = {
    "rust": ["target/release/examples/conform"],
    "go": ["target/go/conform-race"],
    "python": [sys.executable, "clients/python/tests/conform.py"],
    "typescript": ["node", "clients/typescript/dist/test/conform.js"],
}
# Neither touches a program that is up to date, which another test may be running.
BUILDS = {
    "go": "go build -race -o ../../target/go/conform-race ./internal/conform",
    "typescript": "npm run --silent prepare",
}
# Less than any client takes to give up on a connection, so only a hedge gets round a paused node.
TIMEOUT_MS = 9000


def built(client: str) -> list[str]:
    if build := BUILDS.get(client):
        subprocess.check_call(["flock", ".", *build.split()], cwd=ROOT / "clients" / client)
    return COMMANDS[client]


@pytest.fixture(scope="module", params=COMMANDS)
def command(request: pytest.FixtureRequest) -> list[str]:
    return built(request.param)


@pytest.fixture(scope="module")
def open_cluster(command: list[str]) -> Iterator[Cluster]:
    """Each client has clusters of its own, so that every case finds its keys unused."""
    with running("--partitions", "2", "--lanes", "1") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def secure_cluster(command: list[str]) -> Iterator[Cluster]:
    with running("--partitions", "2", "--lanes", "1", "--secure") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def two_lanes(command: list[str]) -> Iterator[Cluster]:
    with running("--partitions", "2", "--lanes", "2") as cluster:
        yield cluster


class Story:
    """One client process, taken through the steps of one case."""

    def __init__(self, cluster: Cluster, command: list[str]) -> None:
        self.cluster, self.command = cluster, command
        self.client: subprocess.Popen[str] | None = None
        self.known: Json = {}
        self.connect(cluster.endpoint, {})

    def take(self, step: Json) -> None:
        if "via_lane" in step:
            eventually(lambda: self.is_answered_by_leader(step))
        elif "via_replica" in step:
            eventually(lambda: self.is_answered_by_replica(step))
        elif "caught_by" in step:
            eventually(lambda: self.is_caught(step))
        elif "send" in step:
            self.send(step)
        if "connect" in step:
            addresses = [self.cluster.nodes[name]["address"] for name in step["connect"]]
            ports = [address.rpartition(":")[2] for address in addresses]
            form = step.get("as", "127.0.0.1:PORT")
            self.connect(",".join(form.replace("PORT", port) for port in ports), step)
        if "lockstep" in step:
            self.known["output"] = self.cluster.run(*step["lockstep"].split())
        for name in step.get("pause", []):
            self.cluster.pause(name)
        if "pause" in step:
            self.cluster.await_pauses()
        for name in step.get("stop", []):
            self.cluster.stop(name)
        for name in step.get("kill", []):
            self.cluster.kill(name)
        for name in step.get("replace", []):
            self.cluster.replace(name)
        time.sleep(step.get("wait_s", 0))
        if "heal" in step:
            self.cluster.heal()

    def connect(self, endpoints: str, step: Json) -> None:
        self.close()
        env = (
            self.cluster.env
            | {"PYTHONPATH": "clients/python/src"}
            | self.filled(step.get("env", {}))
        )
        pipe = subprocess.PIPE
        self.client = subprocess.Popen(
            [*self.command, endpoints], cwd=ROOT, env=env, stdin=pipe, stdout=pipe, text=True
        )
        error = self.hear().get("error")
        assert fits(step.get("error"), error), error

    def send(self, step: Json) -> None:
        request = {"timeout_ms": TIMEOUT_MS} | self.filled(step["send"])
        requests = [request] * step.get("times", 1)
        expected = self.filled(step.get("expect", {"status": "committed"}))
        answers = self.ask(requests)
        # Each fault strikes in mid-stream, and lasts until a whole batch has been sent under it.
        with ThreadPoolExecutor(1) as meanwhile:
            for fault in step.get("during", []):
                struck = meanwhile.submit(self.take, fault)
                while not struck.done():
                    answers += self.ask(requests)
                struck.result()
                answers += self.ask(requests)
        for answer in answers:
            assert fits(expected, answer), f"{request} gave {answer}, and not {expected}"
            assert "is_dated" not in step or is_dated(answer["id"]), answer
        self.known |= answers[-1] | {"sent": len(answers)}

    def is_caught(self, step: Json) -> bool:
        """Whether the request got in just after the fault. Once that is noticed, it is refused."""
        self.cluster.heal()
        self.take(step["caught_by"])
        [answer] = self.ask([self.filled(step["send"])])
        if answer["status"] == "refused":
            return False
        assert fits(self.filled(step["expect"]), answer), f"{step} gave {answer}"
        self.known |= answer
        return True

    def is_answered_by_leader(self, step: Json) -> bool:
        """Whether only the lane's leader answered. A hedge or a handover can spoil a try."""
        before = self.sequencers()
        self.send(step)
        busy = [
            (node["lane"], node["lane_leader"])
            for name, node in self.sequencers().items()
            if commits(node) > commits(before[name])
        ]
        return busy == [(step["via_lane"], True)]

    def is_answered_by_replica(self, step: Json) -> bool:
        """Whether that replica answered all, and no sequencer did. The first reads dial it."""
        before = self.nodes()
        self.send(step)
        gained = {name: reads(node) - reads(before[name]) for name, node in self.nodes().items()}
        busy = [(name, count) for name, count in gained.items() if count]
        return len(busy) == 1 and matches(step["via_replica"], busy[0][0])

    def nodes(self) -> dict[str, Json]:
        return {it["name"]: it for it in json.loads(self.cluster.run("status", "--json"))["nodes"]}

    def sequencers(self) -> dict[str, Json]:
        return {name: node for name, node in self.nodes().items() if "lane" in node}

    def ask(self, requests: list[Json]) -> list[Json]:
        assert self.client and self.client.stdin
        print(json.dumps(requests), file=self.client.stdin, flush=True)
        answers: list[Json] = self.hear()
        assert len(answers) == len(requests)
        return answers

    def hear(self) -> Any:
        assert self.client and self.client.stdout
        return json.loads(self.client.stdout.readline())

    def filled(self, value: Json) -> Json:
        text = json.dumps(value).replace("$sent", str(self.known.get("sent")))
        for name in ("id", "position", "output"):
            text = text.replace(f'"${name}"', json.dumps(self.known.get(name)))
        filled: Json = json.loads(text)
        return filled

    def close(self) -> None:
        if self.client:
            self.client.communicate()
            assert self.client.returncode == 0


def is_dated(id: str) -> bool:
    has_form = re.fullmatch(".*@t[0-9a-f]{44}", id) is not None
    return has_form and zlib.crc32(id[:-8].encode()) == int(id[-8:], 16)


def commits(node: Json) -> int:
    return int((node["counters"] or {}).get("committed", 0))


def reads(node: Json) -> int:
    return commits(node) + int((node["counters"] or {}).get("read_served", 0))


def fits(expected: Any, actual: Any) -> bool:
    if isinstance(expected, dict) and isinstance(actual, dict):
        return all(name in actual and fits(value, actual[name]) for name, value in expected.items())
    if isinstance(expected, str) and isinstance(actual, str):
        return matches(expected, actual)
    return bool(expected == actual)


def tell(case: str, cluster: Cluster, command: list[str]) -> None:
    story = Story(cluster, command)
    try:
        for step in CASES[case]:
            story.take(step)
    finally:
        cluster.heal()
        story.close()


@pytest.mark.parametrize(
    "case", [case for case in CASES if not case.startswith(("secure:", "lanes:"))]
)
def test_open(case: str, open_cluster: Cluster, command: list[str]) -> None:
    tell(case, open_cluster, command)


@pytest.mark.parametrize("case", [case for case in CASES if not case.startswith("lanes:")])
def test_secure(case: str, secure_cluster: Cluster, command: list[str]) -> None:
    tell(case, secure_cluster, command)


@pytest.mark.parametrize("case", [case for case in CASES if case.startswith("lanes:")])
def test_lanes(case: str, two_lanes: Cluster, command: list[str]) -> None:
    tell(case, two_lanes, command)


def behind_balancer(cluster: Cluster, command: list[str]) -> list[str]:
    sequencers = [it["address"] for it in cluster.nodes.values() if "lane" in it]
    return through_one_address(sequencers, command)


def through_one_address(addresses: list[str], command: list[str]) -> list[str]:
    if subprocess.call(["unshare", "-rn", "true"]):
        pytest.skip("it needs a network namespace")
    ports = [it.rpartition(":")[2] for it in addresses]
    return [sys.executable, str(ROOT / "tests/end-to-end/balancer.py"), ",".join(ports), *command]


def test_one_address_is_enough(command: list[str]) -> None:
    with running("--partitions", "2", "--lanes", "1", "--secure") as cluster:
        for case in (
            "an id takes effect once and keeps its first answer",
            "a read of bounded age shows what its client has written",
            "under load, sequencers are paused and killed, and every write happens once",
        ):
            tell(case, cluster, behind_balancer(cluster, command))


def test_status_does_not_take_nodes_out_of_reach_for_down() -> None:
    with running("--partitions", "1", "--lanes", "1") as cluster:
        status = behind_balancer(
            cluster, [str(cluster.program), "status", "--wait=60", "--endpoint"]
        )
        # The second is a tunnel whose near end has a node's own address.
        for port in 7000, cluster.port:
            env = cluster.env | {"FRONT_PORT": str(port)}
            said = subprocess.check_output([*status, cluster.endpoint], env=env, text=True)
            assert "6 of 6 nodes serving" in said


def test_format_18_gives_a_read_of_bounded_age_a_strict_answer(command: list[str]) -> None:
    read = {"op": "read", "keys": ["{ann}/a"], "max_age_ms": 60_000}
    old = ROOT / "target/old/886f6d45/lockstep"
    with running("--partitions", "1", program=old) as it, closing(Story(it, command)) as story:
        for value in "12":
            it.run("put", "{ann}/a", value)
            story.take({"send": read, "expect": {"rows": [["{ann}/a", value]]}})


def test_megabytes_arrive_whole(secure_cluster: Cluster, command: list[str]) -> None:
    rows = [[f"{{large}}/{number}", str(number) * 250_000] for number in range(10)]
    with closing(Story(secure_cluster, command)) as story:
        for row in rows:
            story.take({"send": {"op": "update", "mutations": [["put", *row]]}})
        story.take({"send": {"op": "read", "prefixes": ["{large}/"]}, "expect": {"rows": rows}})


def test_byte_order_marks_are_ignored(
    secure_cluster: Cluster, command: list[str], tmp_path: Path
) -> None:
    env, bundle = secure_cluster.env, tmp_path / "bundle.pem"
    files = [ROOT / "tests/end-to-end/other-ca.pem", Path(env["LOCKSTEP_CA"])]
    bundle.write_text("".join(f"\ufeff{file.read_text()}" for file in files), encoding="utf-8")
    marked = {"LOCKSTEP_CA": str(bundle), "LOCKSTEP_TOKEN": f"\ufeff{env['LOCKSTEP_TOKEN']}\r\n"}
    story = Story(secure_cluster, command)
    story.take({"connect": ["seq-0-0"], "env": marked})
    story.take({"send": {"op": "read", "keys": ["k"]}})
    story.close()


def test_a_running_client_follows_the_file_of_its_ca(
    secure_cluster: Cluster, command: list[str], tmp_path: Path
) -> None:
    ca, own = tmp_path / "ca.pem", Path(secure_cluster.env["LOCKSTEP_CA"]).read_text()
    read = {"op": "read", "keys": ["k"]}
    ca.write_text(own)
    with closing(Story(secure_cluster, command)) as story:
        story.take({"connect": ["seq-0-0"], "env": {"LOCKSTEP_CA": str(ca)}})
        story.take({"send": read})

        def is_shut_out_by_a_restart() -> bool:
            story.take({"kill": ["seq-0-0", "seq-0-1", "seq-0-2"]})
            story.take({"heal": True})
            return story.ask([read | {"timeout_ms": 3000}])[0].get("code") == "unreachable"

        ca.write_text((ROOT / "tests/end-to-end/other-ca.pem").read_text())
        eventually(is_shut_out_by_a_restart)
        ca.write_text(own)
        story.take({"send": read})
