"""Every door has the same guards.

Each test is a row of one table. Its cells are the six clients, each straight at the cluster,
through the proxy and behind HAProxy. A failure lists the cells that are wrong.
"""

import json
import subprocess
import time
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, closing
from functools import partial
from typing import Any

import pytest

import lockstep
import test_clients
import test_thin_clients
from cluster import ROOT, TIMEOUT_S, Cluster, Json, running
from doors import Crowd, crowd_at, doors_of
from relay import Relay
from test_clients import built, fits
from test_history import CHANGED, back_up, get, restore, sequencer, start_all

Commands = Mapping[str, list[str]]
COMMITTED, UNKNOWN = {"status": "committed"}, {"status": "unknown"}
SEQUENCERS = [f"seq-0-{zone}" for zone in range(3)]


@pytest.fixture(scope="session")
def commands() -> Commands:
    subprocess.check_call(ROOT / "tools/thin-clients")
    return {it: built(it) for it in test_clients.COMMANDS} | test_thin_clients.COMMANDS


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    with running("--partitions", "1", "--lanes", "1", quiet=True) as cluster:
        cluster.run("put", "{ann}/coins", "1")
        yield cluster


def pay(cell: str, **more: object) -> Json:
    return {"op": "update", "mutations": [["add", f"{{paid}}/{cell}", 1]], **more}


def follow(coins: str) -> Json:
    return {"op": "follow", "prefix": "{ann}/", "until": [["{ann}/coins", coins]]}


def payments(cluster: Cluster) -> dict[str, int]:
    rows = json.loads(cluster.run("get", "--json", "--prefix", "{paid}/")).get("rows", [])
    return {it["key"].removeprefix("{paid}/"): int(it["value"]) for it in rows}


def expect(answers: Mapping[str, Any], *wanted: Json) -> None:
    wrong = [
        f"{cell}: {str(said)[:400]}"
        for cell, said in answers.items()
        if not isinstance(said, list) or not all(map(fits, wanted, said))
    ]
    assert not wrong, "\n".join(["", *wrong])


def test_requests_and_watches_name_their_cluster(cluster: Cluster, commands: Commands) -> None:
    """Another cluster has a dead sequencer's address, and for a while only that one serves."""
    with (
        running("--partitions", "1", "--lanes", "1", quiet=True) as other,
        doors_of(cluster) as doors,
        crowd_at(commands, doors) as crowd,
    ):
        other.run("put", "{ann}/coins", "another cluster's")
        cluster.kill("seq-0-2")
        port = int(cluster.nodes["seq-0-2"]["address"].rpartition(":")[2])
        with closing(Relay(lambda: sequencer(other), port)):
            cluster.pause("seq-0-1")
            cluster.await_pauses()
            crowd.tell(lambda cell: [pay(cell), follow("1")])
            time.sleep(5)
            cluster.resume()
            answers = crowd.hear()
            assert payments(other) == {}
            assert [cell for cell in answers if "another cluster's" in str(answers[cell])] == []
            expect(answers, COMMITTED, COMMITTED)
            expect(crowd.ask(lambda cell: [pay(cell)]), COMMITTED)
        assert payments(cluster) == dict.fromkeys(crowd.cells, 2)


def expect_lost_history(cluster: Cluster, crowd: Crowd) -> None:
    expect(crowd.ask(lambda _: [follow("1")]), CHANGED)
    # A sequencer cannot tell a ticket from before its restart from a repeat, which leaves a doubt.
    first = crowd.ask(lambda cell: [pay(cell)])
    expect({cell: it for cell, it in first.items() if not fits(UNKNOWN, it[0])}, CHANGED)
    expect(crowd.ask(lambda cell: [pay(cell), {"op": "read", "keys": ["k"]}]), CHANGED, CHANGED)
    assert payments(cluster) == {}


def test_a_watch_gives_a_history_mark(cluster: Cluster, commands: Commands) -> None:
    """The clients know of the lost epochs only through a watch."""
    with doors_of(cluster) as doors, crowd_at(commands, doors) as crowd:
        back_up(cluster)
        cluster.run("put", "{ann}/coins", "2")
        expect(crowd.ask(lambda _: [follow("2")]), COMMITTED)
        restore(cluster)
        expect_lost_history(cluster, crowd)


def test_a_request_gives_a_history_mark(cluster: Cluster, commands: Commands) -> None:
    """The clients outlive a power cut, but not a roll-back of all disks."""
    with doors_of(cluster) as doors, crowd_at(commands, doors) as crowd:
        back_up(cluster)
        expect(crowd.ask(lambda cell: [pay(cell)]), COMMITTED)
        restore(cluster)
        expect_lost_history(cluster, crowd)


REPEATED = """
backend repeating
    option http-buffer-request
    retry-on 503
    retries 1
    balance first
    server forgetful abns@{name} maxconn 1000 proto h2
    server replica {replica} proto h2
listen forgetful
    bind abns@{name} proto h2
    http-response return status 503
    server sequencer {sequencer} proto h2
"""


def test_attempts_are_numbered(cluster: Cluster, commands: Commands) -> None:
    """HAProxy loses the answer to each payment, and repeats it at a node that refuses it."""
    replica, name = cluster.nodes["rep-0-0"]["address"], f"lockstep-{cluster.port}"
    more = REPEATED.format(name=name, sequencer=sequencer(cluster), replica=replica)
    rules = "use_backend repeating if { path /v1/update /lockstep.v1.Lockstep/Execute }"
    with doors_of(cluster, rules=rules, more=more) as doors, crowd_at(commands, doors) as crowd:
        answers = crowd.ask(lambda cell: [pay(cell, timeout_ms=5000)])
        paid = payments(cluster)
        effects = {"committed": [1], "unknown": [0, 1], "refused": [0]}
        said = {cell: (it["status"], paid.get(cell, 0)) for cell, [it] in answers.items()}
        assert {cell: it for cell, it in said.items() if it[1] not in effects[it[0]]} == {}
        assert {"java-haproxy", "csharp-haproxy", "go-haproxy"} <= set(paid)


def test_a_refusal_is_not_taken_for_a_doubt(cluster: Cluster, commands: Commands) -> None:
    def call(cell: str) -> list[Json]:
        return [{"op": "call", "procedure": "no.such", "writes": ["{a}"], "id": f"{{a}}{cell}"}]

    with doors_of(cluster) as doors, crowd_at(commands, doors) as crowd:
        # A copy that is hedged or left on a busy machine is a doubt indeed, so one try must do.
        doubts = {cell: "" for cell in crowd.cells}
        for _ in range(5):
            for cell, said in crowd.ask(call).items():
                if fits({"status": "refused", "code": "unknown_procedure"}, said[0]):
                    doubts.pop(cell, None)
                elif cell in doubts:
                    doubts[cell] = said
        assert doubts == {}


def test_a_late_deploy_replaces_no_newer_one(cluster: Cluster, commands: Commands) -> None:
    """Each deploy lies on its way to a door until a newer one has committed."""

    def deploy(cell: str) -> list[Json]:
        old = "tests/end-to-end/empty.wasm"
        return [{"op": "deploy", "name": cell, "file": old, "timeout_ms": 5000}]

    def digests() -> dict[str, str]:
        modules = json.loads(get(sequencer(cluster), "/v1/modules")[1]).get("modules", [])
        return {it["name"]: it["digest"] for it in modules}

    with doors_of(cluster) as doors, ExitStack() as stack:
        # A client that reaches the nodes at their own addresses leaves no place for a relay.
        doors["tunnel"] = doors.pop("direct")
        relays = {
            door: stack.enter_context(
                closing(Relay(partial(doors.__getitem__, door), holds=b"\0asm"))
            )
            for door in doors
        }
        crowd = stack.enter_context(
            crowd_at(commands, {door: it.address for door, it in relays.items()})
        )
        expect(crowd.ask(deploy), UNKNOWN)
        for cell in crowd.cells:
            cluster.run("deploy", cell, str(ROOT / "examples/marketplace/marketplace.wasm"))
        newer = digests()
        for relay in relays.values():
            relay.release.set()
        time.sleep(3)
        assert [cell for cell, digest in digests().items() if digest != newer[cell]] == []


def test_an_outage_is_no_success_and_binds_no_client(cluster: Cluster, commands: Commands) -> None:
    """The clients start while no sequencer listens, and HAProxy turns every error into a 200."""

    def everything(cell: str) -> list[Json]:
        asks = [pay(cell), {"op": "read", "keys": ["k"]}, {"op": "look_up", "id": "order"}]
        return [it | {"timeout_ms": 2000} for it in asks]

    for name in SEQUENCERS:
        cluster.kill(name)
    with (
        doors_of(cluster, "rep-0-0", "http-after-response set-status 200") as doors,
        crowd_at(commands, doors) as crowd,
    ):
        for cell, answers in crowd.ask(everything).items():
            statuses = {(it.get("found") or it)["status"] for it in answers}
            assert statuses <= {"refused", "unknown"}, (cell, answers)
        start_all(cluster)
        expect(crowd.ask(lambda cell: [pay(f"again-{cell}"), follow("1")]), COMMITTED, COMMITTED)


def test_the_largest_update_commits_and_is_watched_over_a_slow_link(
    cluster: Cluster, commands: Commands
) -> None:
    """JSON would escape each of the zeros. The copy takes twice as long as silence may."""
    zeros = [["put", f"{{zeros}}/{it}", "\0" * 250_000] for it in range(30)]
    rows = [[f"{{shop}}/{it:02}", "x" * 250_000] for it in range(32)]
    with (
        doors_of(cluster) as doors,
        closing(Relay(lambda: doors["proxy"], bytes_per_s=2e6)) as slow,
        lockstep.connect_blocking(cluster.endpoint) as client,
    ):
        answers: Json = {}
        for name, command in commands.items():
            with crowd_at({name: command}, {"direct": doors["direct"]}) as one:
                answers |= one.ask(lambda _: [{"op": "update", "mutations": zeros}])
        for key, value in rows:
            client.execute(lockstep.Update().put(key, value), timeout=TIMEOUT_S)
        with crowd_at(commands, {"proxy": slow.address}) as crowd:
            answers |= crowd.ask(lambda _: [{"op": "follow", "prefix": "{shop}/", "until": rows}])
        expect(answers, COMMITTED)
