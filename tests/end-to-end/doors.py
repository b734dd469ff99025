"""Every client at every door of one cluster, so that one fault serves them all."""

import json
import os
import select
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any

from cluster import ROOT, TIMEOUT_S, Cluster, Json, eventually, is_free
from proxied import proxy
from test_clients import through_one_address

# gRPC needs HTTP/2 to the nodes. The replica is for a time when no sequencer listens.
HAPROXY = """
defaults
    mode http
    timeout connect 10s
    timeout client 120s
    timeout server 120s
    option redispatch 1
frontend door
    bind 127.0.0.1:{port}
    {rules}
    use_backend grpc if {{ path_beg /lockstep }}
    default_backend http
backend http
    default-server check inter 200 rise 1 fall 1
{servers}
backend grpc
    default-server check inter 200 rise 1 fall 1 proto h2
{servers}
{more}
"""
# A client that never answers fails its cell, and not the whole row.
PATIENCE_S = 60


@contextmanager
def haproxy(cluster: Cluster, rules: str = "", more: str = "") -> Iterator[str]:
    """Gives the address of one that takes the sequencers in turn."""
    port = next(cluster.spare_ports)
    servers = [
        f"    server {name} {node['address']} {'' if 'lane' in node else 'backup'}"
        for name, node in cluster.nodes.items()
        if "lane" in node or name == "rep-0-0"
    ]
    with tempfile.TemporaryDirectory() as folder:
        config = HAPROXY.format(port=port, rules=rules, servers="\n".join(servers), more=more)
        Path(folder, "config").write_text(config)
        env = {"PATH": f"{os.environ['PATH']}:/usr/sbin"}
        with subprocess.Popen(["haproxy", "-q", "-db", "-f", "config"], cwd=folder, env=env) as it:
            try:
                eventually(lambda: not is_free(port) or it.poll() is not None)
                assert it.poll() is None, config
                yield f"127.0.0.1:{port}"
            finally:
                it.kill()


class Crowd:
    """A running `conform` for each cell, which is named CLIENT-DOOR."""

    def __init__(self, commands: Mapping[str, list[str]], doors: Mapping[str, str]) -> None:
        env = {name: value for name, value in os.environ.items() if "LOCKSTEP" not in name}
        self._processes: dict[str, subprocess.Popen[str]] = {}
        for door, endpoint in doors.items():
            for client, command in commands.items():
                # A client that could reach the nodes would go round the balancer.
                is_confined = door in ("haproxy", "tunnel")
                start = through_one_address([endpoint], command) if is_confined else command
                self._processes[f"{client}-{door}"] = subprocess.Popen(
                    [*start, endpoint],
                    cwd=ROOT,
                    env=env | {"PYTHONPATH": "clients/python/src"},
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    text=True,
                    start_new_session=True,
                )
                # Side by side they would starve each other, and time out as they connect.
                if (said := self._hear(f"{client}-{door}", time.monotonic() + TIMEOUT_S)) != {}:
                    self.close()
                    raise AssertionError(f"{client}-{door} did not connect: {said}")
        self.cells = list(self._processes)

    def tell(self, requests: Callable[[str], list[Json]]) -> None:
        """Has each cell run its requests at once."""
        for cell, process in self._processes.items():
            line = [{"timeout_ms": 1000 * PATIENCE_S // 2} | it for it in requests(cell)]
            print(json.dumps(line), file=process.stdin, flush=True)

    def hear(self) -> dict[str, Any]:
        deadline = time.monotonic() + PATIENCE_S
        return {cell: self._hear(cell, deadline) for cell in self.cells}

    def ask(self, requests: Callable[[str], list[Json]]) -> dict[str, Any]:
        self.tell(requests)
        return self.hear()

    def _hear(self, cell: str, deadline: float) -> Any:
        out = self._processes[cell].stdout
        assert out
        if select.select([out], [], [], max(0, deadline - time.monotonic()))[0]:
            return json.loads(out.readline() or '"it has ended"')
        return "no answer"

    def close(self) -> None:
        for process in self._processes.values():
            os.killpg(process.pid, signal.SIGKILL)
            process.communicate()


@contextmanager
def doors_of(
    cluster: Cluster, node: str = "seq-0-0", rules: str = "", more: str = ""
) -> Iterator[dict[str, str]]:
    """The three endpoints. The first two lead to `node`, and the rest is for `haproxy`."""
    direct = cluster.nodes[node]["address"]
    with ExitStack() as stack:
        _, proxied = stack.enter_context(proxy(cluster.env, "--endpoint", direct))
        balanced = stack.enter_context(haproxy(cluster, rules, more))
        yield {"direct": direct, "proxy": proxied, "haproxy": balanced}


def crowd_at(commands: Mapping[str, list[str]], doors: Mapping[str, str]) -> "closing[Crowd]":
    return closing(Crowd(commands, doors))
