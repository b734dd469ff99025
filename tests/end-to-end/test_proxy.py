"""`lockstep proxy`, as its callers and its strangers see it."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPConnection, HTTPException
from itertools import count
from pathlib import Path

import pytest

from cluster import BLOCKS, LOCKSTEP, TIMEOUT_S, Cluster, Json, claimed_ports, eventually, running
from proxied import NotReady, behind_proxy, proxy
from test_clients import built, tell

PAY = {"mutations": [{"key": "{ann}/coins", "add": 1}]}
NOBODY = 65534


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running("--partitions", "2", "--lanes", "1", "--secure") as cluster:
        yield cluster


def ask(
    address: str, target: str, body: Json | None = None, method: str = "", **headers: str
) -> tuple[int, Json, str]:
    """Gives the status, the JSON and the history mark."""
    with closing(HTTPConnection(address, timeout=TIMEOUT_S)) as connection:
        named = {name.replace("_", "-"): value for name, value in headers.items()}
        text = None if body is None else json.dumps(body)
        connection.request(method or ("POST" if text else "GET"), target, text, named)
        reply = connection.getresponse()
        return reply.status, json.load(reply), reply.getheader("lockstep-history", "")


def code(reply: tuple[int, Json, str]) -> tuple[int, str]:
    return reply[0], reply[1].get("reason", {}).get("code", "")


@pytest.mark.parametrize("client", ["rust", "python"])
def test_grpc_clients_work_through_it(client: str) -> None:
    with running("--partitions", "2", "--lanes", "1", "--secure") as cluster:
        for case in (
            "a prefix is read and deleted a page at a time",
            "procedures run with declared keys and without",
            "deposits add up, and never abort",
            "an id takes effect once and keeps its first answer",
            "a read of bounded age shows what its client has written",
            "under load, sequencers are paused and killed, and every write happens once",
        ):
            tell(case, cluster, behind_proxy(built(client)))


def test_the_rest_of_the_api_goes_on_to_a_node_that_serves(cluster: Cluster) -> None:
    with proxy(cluster.env) as (_, address):
        nodes = ask(address, "/v1/cluster")[1]["nodes"]
        assert {node["address"] for node in nodes} == {address}
        first = ask(address, "/v1/status")[1]["node"]["name"]
        cluster.pause(first)
        cluster.await_pauses()
        assert ask(address, "/v1/status")[1]["node"]["name"] != first
        cluster.heal()
        made = ask(address, "/v1/tokens", {"name": "made", "role": "read-only"})
        assert made[0] == 200 and "made" in cluster.run("token", "list")
        assert code(ask(address, "/v1/nothing")) == (404, "invalid")
        subprocess.check_call([cluster.program, "verify", "--endpoint", address], env={})


def test_a_change_that_names_no_version_is_made_once(cluster: Cluster) -> None:
    for file in "examples/marketplace/marketplace.wasm", "tests/end-to-end/empty.wasm":
        cluster.run("deploy", "undone", file)
    with proxy(cluster.env) as (_, address):
        _, answer, _ = ask(address, "/v1/modules/undone/rollback", method="POST")
        assert [(it["version"], it["origin"]) for it in answer["modules"]] == [(3, 1)]


def test_what_a_node_would_refuse_is_refused(cluster: Cluster) -> None:
    with proxy(cluster.env) as (_, address):
        for reply in (
            ask(address, "/v1/keys/{x}sword#2", {}, "PUT"),
            ask(address, "/v1/keys/{x}sword?id=a+b", {}, "PUT"),
            ask(address, "/v1/keys/{x}sword", {}, "PUT", if_match="1"),
            ask(address, "/v1/keys/{x}sword", {}, "DELETE"),
            ask(address, "/v1/update?id=1", PAY),
            ask(address, "/v1/update", {"mutations": [{"key": "{x}sword"}]}),
        ):
            assert code(reply) == (400, "invalid"), reply
        assert "rows" not in ask(address, "/v1/read", {"prefixes": ["{x}"]})[1]


def test_its_token_serves_no_web_page_and_no_other_token(cluster: Cluster) -> None:
    write = {"mutations": [{"key": "{web}", "add": 1}]}
    with proxy(cluster.env) as (_, address):
        port = address.rpartition(":")[2]
        for headers in (
            {"origin": "http://localhost:3000"},
            {"origin": "null"},
            {"sec_fetch_site": "cross-site"},
            {"host": f"rebound.test:{port}", "origin": f"http://rebound.test:{port}"},
            {"host": f"0.0.0.0:{port}"},
        ):
            for reply in (
                ask(address, "/v1/update", write, **headers),
                ask(address, "/v1/tokens", None, **headers),
            ):
                assert code(reply) == (403, "foreign_origin"), headers
        assert code(ask(address, "/v1/update", write, authorization="Bearer x"))[0] == 403
        own = f"Bearer {cluster.env['LOCKSTEP_TOKEN']}"
        assert ask(address, "/v1/keys/{web}", authorization=own)[0] == 404


def test_it_listens_only_on_the_loopback(cluster: Cluster) -> None:
    for address in "0.0.0.0:0", "[::]:0":
        with pytest.raises(NotReady, match="loopback"), proxy(cluster.env, "--listen", address):
            pass


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can call as another user")
def test_another_user_needs_leave(cluster: Cluster) -> None:
    def status(*flags: str) -> str:
        with proxy(cluster.env, *flags) as (_, address):
            curl = [shutil.which("curl") or "curl", "-qs", f"{address}/v1/read", "-d", "{}"]
            said = subprocess.check_output(curl, user=NOBODY, env={}, cwd=tempfile.gettempdir())
            return str(json.loads(said).get("reason", {}).get("code"))

    assert status() == status("--allow-user", "1") == "forbidden"
    assert status("--allow-user", str(NOBODY)) == status("--allow-user", "any") != "forbidden"


def test_a_callers_mark_is_checked_without_harm_to_the_others(cluster: Cluster) -> None:
    with proxy(cluster.env) as (_, address), proxy(cluster.env) as (_, other):
        newer = ask(other, "/v1/keys/{mark}", {}, "PUT")[2]
        status, _, mark = ask(address, "/v1/keys/{mark}?max_age_ms=60000", lockstep_history=newer)
        assert status == 200 and mark >= newer
        refusal = ask(address, "/v1/keys/{mark}", lockstep_history="0fff" + mark[4:])
        assert code(refusal) == (412, "history_changed") and not refusal[2]
        assert ask(address, "/v1/keys/{mark}")[0] == 200


@pytest.mark.parametrize("max_age_ms", [0, 60_000])
def test_no_read_is_answered_from_before_its_min_epoch(max_age_ms: int) -> None:
    with running("--partitions", "2", "--lanes", "1") as cluster, proxy(cluster.env) as (_, near):
        for address in cluster.env["LOCKSTEP_ENDPOINT"].split(",")[0], near:
            seen = ask(address, "/v1/keys/{ann}", {}, "PUT")[1]["position"]["epoch"]
            read = {"keys": ["{ann}"], "max_age_ms": max_age_ms, "min_epoch": seen}
            assert ask(address, "/v1/read", read)[1]["position"]["epoch"] >= seen
            ahead = read | {"min_epoch": seen + 10**9}
            assert code(ask(address, "/v1/read", ahead)) == (412, "history_changed")
            assert ask(address, "/v1/read", read)[0] == 200


def test_it_stays_refused_once_the_history_is_lost() -> None:
    with claimed_ports(BLOCKS) as port, tempfile.TemporaryDirectory() as top, ExitStack() as stack:

        def found(name: str) -> "subprocess.Popen[str]":
            cluster = Cluster(Path(top, name), port, LOCKSTEP, quiet=True)
            up = stack.enter_context(cluster.spawn("up", "--port", str(port), "--partitions", "1"))
            stack.callback(up.terminate)
            assert up.stdout and up.stdout.readline().startswith("ready")
            return up

        first = found("first")
        _, address = stack.enter_context(proxy({}, "--endpoint", f"127.0.0.1:{port}"))
        assert ask(address, "/v1/update", PAY)[0] == 200
        first.terminate()
        first.wait(TIMEOUT_S)
        found("second")
        hasty = PAY | {"timeout_ms": 200}
        eventually(lambda: code(ask(address, "/v1/update", hasty)) == (412, "history_changed"))
        assert code(ask(address, "/readyz")) == (412, "history_changed")
        assert ask(f"127.0.0.1:{port}", "/v1/keys/{ann}/coins")[0] == 404


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_ending_it_under_load_pays_each_id_once(how: signal.Signals, cluster: Cluster) -> None:
    key, numbers, done = f"{{{how.name}}}", count(), threading.Event()
    paid: list[int] = []

    def pay(address: str) -> None:
        while not done.is_set():
            number = next(numbers)
            order = {"id": f"{key}{number}", "mutations": [{"key": key, "add": 1}]}
            while True:
                try:
                    if ask(address, "/v1/update", order)[0] == 200:
                        break
                except (OSError, HTTPException, json.JSONDecodeError):
                    done.wait(0.01)
            paid.append(number)

    with claimed_ports(BLOCKS) as port, ThreadPoolExecutor(8) as pool:
        address = f"127.0.0.1:{port}"
        payers = [pool.submit(pay, address) for _ in range(8)]
        for is_last in False, False, False, True:
            with proxy(cluster.env, "--listen", address) as (process, _):
                goal = len(paid) + 50
                eventually(lambda: len(paid) >= goal)  # noqa: B023
                if is_last:
                    done.set()
                    for payer in payers:
                        payer.result()
                process.send_signal(how)
                assert process.wait(TIMEOUT_S) == (0 if how == signal.SIGTERM else -how)
    assert cluster.run("get", key) == f"{len(paid)}\n"
