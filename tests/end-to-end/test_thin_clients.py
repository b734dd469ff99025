"""The clients for C# and Java, with and without the proxy, and the C++ example."""

import json
import os
import subprocess
import threading
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import product

import pytest

import test_clients
from cluster import BLOCKS, ROOT, TIMEOUT_S, Cluster, Json, claimed_ports, running
from proxied import behind_proxy, proxy
from relay import Relay
from test_clients import CASES, Story, fits, tell, through_one_address

JAVA = ["java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp"]
COMMANDS = {
    "csharp": ["tools/dotnet", "target/csharp/bin/Conform/release/Conform.dll"],
    "java": [
        *JAVA,
        "target/java/lockstep-client.jar:target/java/conform",
        "lockstep.client.Conform",
    ],
}
# Without the proxy, a client neither chooses among nodes nor hears of them while it is idle.
ROUTING = {"via_lane", "via_replica", "replace"}
SECURE = [case for case in CASES if not case.startswith("lanes:")]
UNROUTED = [case for case in SECURE if not any(ROUTING & set(step) for step in CASES[case])]
BARE = {name: value for name, value in os.environ.items() if "LOCKSTEP" not in name}
PAY = {"op": "update", "mutations": [["add", "{ann}/coins", 1]], "timeout_ms": 9000}


@pytest.fixture(scope="module", params=COMMANDS)
def command(request: pytest.FixtureRequest) -> list[str]:
    subprocess.check_call(ROOT / "tools/thin-clients")
    return COMMANDS[request.param]


@pytest.fixture(scope="module")
def proxied_cluster(command: list[str]) -> Iterator[Cluster]:
    with running("--partitions", "2", "--lanes", "1", "--secure") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def direct_cluster(command: list[str]) -> Iterator[Cluster]:
    with running("--partitions", "2", "--lanes", "1", "--secure") as cluster:
        yield cluster


@pytest.mark.parametrize("case", SECURE)
def test_through_the_proxy(case: str, proxied_cluster: Cluster, command: list[str]) -> None:
    tell(case, proxied_cluster, behind_proxy(command))


@pytest.mark.parametrize("case", UNROUTED)
def test_without_it(case: str, direct_cluster: Cluster, command: list[str]) -> None:
    tell(case, direct_cluster, command)


def test_lanes_through_the_proxy(command: list[str]) -> None:
    with running("--partitions", "2", "--lanes", "2") as cluster:
        for case in CASES:
            if case.startswith("lanes:"):
                tell(case, cluster, behind_proxy(command))


def test_a_client_outlives_its_proxy_and_pays_once(command: list[str]) -> None:
    with running("--partitions", "2") as cluster, claimed_ports(BLOCKS) as port:
        address, done = f"127.0.0.1:{port}", threading.Event()
        batches = threading.Semaphore(0)

        def kill_proxies() -> None:
            for _ in range(3):
                with proxy(cluster.env, "--listen", address) as (process, _):
                    up.set()
                    for _ in range(3):
                        batches.acquire(timeout=TIMEOUT_S)
                    process.kill()
            with proxy(cluster.env, "--listen", address):
                done.wait(TIMEOUT_S)

        up, killer = threading.Event(), threading.Thread(target=kill_proxies)
        killer.start()
        assert up.wait(TIMEOUT_S)
        with closing(Story(cluster, command)) as story:
            story.connect(address, {})
            for _ in range(12):
                batches.release()
                story.take({"send": PAY, "times": 100})
        done.set()
        killer.join()
        assert cluster.run("get", "{ann}/coins") == "1200\n"


@pytest.mark.parametrize("is_proxied", [False, True])
def test_a_watch_outlasts_failures(is_proxied: bool, command: list[str]) -> None:
    def follow(*rows: list[str]) -> Json:
        return {"send": {"op": "follow", "prefix": "{ann}/", "until": rows}}

    command = behind_proxy(command) if is_proxied else command
    with (
        running("--partitions", "1", "--secure") as cluster,
        closing(Story(cluster, command)) as story,
    ):
        cluster.run("put", "{ann}/axe", 'é "\\')
        story.take(follow(["{ann}/axe", 'é "\\']))
        cluster.run("delete", "{ann}/axe")
        story.take(follow())
        for zone, fault in product("012", ["kill", "pause"]):
            story.take({fault: [f"seq-0-{zone}", f"rep-0-{zone}"]})
            story.take({"send": {"op": "update", "mutations": [["put", "{ann}/n", zone + fault]]}})
            story.take(follow(["{ann}/n", zone + fault]) | {"heal": True})
        untagged = {"op": "follow", "prefix": "ann", "until": []}
        story.take({"send": untagged, "expect": {"status": "refused", "code": "invalid"}})

        env = {"LOCKSTEP_TOKEN": cluster.run("token", "create", "it", "--role", "read-only")}
        story.take({"connect": ["seq-0-0"], "env": env})
        story.take(follow(["{ann}/n", "2pause"]))
        cluster.run("token", "revoke", "it")
        story.take(follow() | {"expect": {"status": "refused", "code": "unauthenticated"}})


def test_a_node_under_another_name_is_left_when_it_dies(command: list[str]) -> None:
    with running("--partitions", "1") as cluster, closing(Story(cluster, command)) as story:
        for name in "rep-0-0", "seq-0-0":
            story.take({"connect": [name], "as": "localhost:PORT"})
            story.take({"send": PAY, "kill": [name]})
            story.take({"send": PAY})


@pytest.mark.parametrize("fault", ["a frozen sequencer", "a replica"])
def test_no_connection_through_a_balancer_outlasts_its_failure(
    fault: str, command: list[str]
) -> None:
    """The balancer has moved on, but the client's idle connections still lead where they did."""
    leads_to = "seq-0-0" if fault == "a frozen sequencer" else "rep-0-0"
    with (
        running("--partitions", "1") as cluster,
        closing(Relay(lambda: cluster.nodes[leads_to]["address"])) as balancer,
        closing(Story(cluster, through_one_address([balancer.address], command))) as story,
    ):
        story.ask([PAY | {"timeout_ms": 3000}] * 40)
        if fault == "a frozen sequencer":
            story.take({"pause": [leads_to]})
        leads_to = "seq-0-1"
        for _ in range(10):
            story.take({"send": PAY})


def test_format_18_gives_a_read_of_bounded_age_a_strict_answer(command: list[str]) -> None:
    test_clients.test_format_18_gives_a_read_of_bounded_age_a_strict_answer(command)


def test_a_cluster_that_is_founded_anew_refuses_its_forerunners_client(command: list[str]) -> None:
    read = {"op": "read", "keys": ["k"]}
    with (
        running("--partitions", "1") as first,
        running("--partitions", "1") as second,
        ExitStack() as stack,
    ):
        story = stack.enter_context(closing(Story(first, command)))
        story.take({"send": read})
        for name in "seq-0-0", "seq-0-1", "seq-0-2":
            first.kill(name)
            port = int(first.nodes[name]["address"].rpartition(":")[2])
            successor = partial(second.nodes[name].__getitem__, "address")
            stack.enter_context(closing(Relay(successor, port)))
        story.take({"send": read, "expect": {"code": "history_changed", "retryable": False}})
        story.take({"send": PAY, "expect": {"status": "refused", "code": "history_changed"}})


@contextmanager
def scripted(
    replies: list[Json | None], asked: list[str] | None = None
) -> Iterator[tuple[str, list[Json]]]:
    """A server that gives these replies, the last for ever. `None` cuts the connection.

    It notes the path of each GET in `asked`.
    """
    bodies: list[Json] = []

    class Handler(BaseHTTPRequestHandler):
        def reply(self, body: Json) -> None:
            self.send_response(200)
            self.send_header("lockstep-log-time-ms", "5")
            self.send_header("connection", "close")
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        def do_GET(self) -> None:
            if asked is not None:
                asked.append(self.path)
            self.reply({"request_ttl_s": 600, "nodes": [{"address": self.headers["host"]}]})

        def do_POST(self) -> None:
            bodies.append(json.loads(self.rfile.read(int(self.headers["content-length"]))))
            if reply := replies[min(len(bodies), len(replies)) - 1]:
                self.reply(reply)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"127.0.0.1:{server.server_port}", bodies
        finally:
            server.shutdown()


def refused(code: str, retryable: bool) -> Json:
    return {"status": "refused", "reason": {"code": code, "retryable": retryable}}


COMMITTED = {"status": "committed", "position": {"epoch": 1, "index": 0}}
BUSY, EXPIRED = refused("overloaded", True), refused("expired", False)


@pytest.mark.parametrize(
    ("id", "replies", "status", "copies", "ids"),
    [
        ("", [refused("no_leader", True), BUSY], "refused", 2, 1),
        ("", [None, BUSY], "unknown", 2, 1),
        ("", [{"error": "a balancer's"}, refused("forbidden", False)], "unknown", 2, 1),
        ("", [{"status": "saved"}, BUSY], "saved", 2, 1),
        ("", [None, EXPIRED, COMMITTED], "committed", 3, 2),
        ("mine", [None, EXPIRED], "refused", 2, 1),
    ],
)
def test_a_request_is_refused_only_if_no_copy_can_have_run(
    id: str, replies: list[Json | None], status: str, copies: int, ids: int, command: list[str]
) -> None:
    with scripted(replies) as (address, bodies):
        line = json.dumps([PAY | {"id": id}])
        said = subprocess.check_output(
            [*command, address], input=line, env=BARE, text=True, cwd=ROOT
        )
    assert fits({"status": status}, json.loads(said.splitlines()[1])[0]), said
    assert (len(bodies), len({it["id"] for it in bodies})) == (copies, ids)


@pytest.mark.parametrize("endpoints", [1, 2])
def test_a_dead_partition_does_not_cost_a_link_for_each_refusal(
    endpoints: int, command: list[str]
) -> None:
    """The requests for sound partitions would wait for each new link too."""
    asked: list[str] = []
    with scripted([refused("partition_unavailable", True)], asked) as (address, _):
        said = subprocess.check_output(
            [*command, ",".join([address] * endpoints)],
            input=f"{json.dumps([PAY])}\n" * 100,
            env=BARE,
            text=True,
            cwd=ROOT,
        )
    assert [json.loads(it)[0]["status"] for it in said.splitlines()[1:]] == ["refused"] * 100
    assert asked.count("/v1/cluster") < 50


def test_the_cpp_example_pays_once_however_often_it_runs() -> None:
    subprocess.check_call(ROOT / "tools/thin-clients")
    with running("--partitions", "2", "--secure") as cluster, claimed_ports(BLOCKS) as port:
        cluster.run("deploy", str(ROOT / "examples/marketplace/marketplace.wasm"))
        cluster.run("call", "marketplace.create_player", "alice", "100", "sword", "sharp")
        cluster.run("call", "marketplace.create_player", "bob", "100")
        address = f"127.0.0.1:{port}"

        def trade(order: str) -> "subprocess.Popen[bytes]":
            program = str(ROOT / "target/cpp/trade")
            return subprocess.Popen(
                [program, address, order, "alice", "bob", "sword", "30"], env={}
            )

        before_the_proxy = trade("first")
        with proxy(cluster.env, "--listen", address):
            assert before_the_proxy.wait(TIMEOUT_S) == 0
            assert [trade(order).wait(TIMEOUT_S) for order in ("first", "second")] == [0, 1]
        assert cluster.run("get", "{alice}/coins") == "130\n"
