"""A real cluster in a temporary folder, on ports that nobody else is using."""

import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[2]
LOCKSTEP = ROOT / "target/release/lockstep"
# Only there so that a broken test ends.
TIMEOUT_S = 120
PORTS = 64
BLOCKS = range(20_000, 32_768 - PORTS, PORTS)

Json = dict[str, Any]


class Cluster:
    def __init__(self, folder: Path, port: int, program: Path, quiet: bool) -> None:
        self.folder, self.port, self.program = folder, port, program
        self.stderr = subprocess.DEVNULL if quiet else None
        self.endpoint = f"127.0.0.1:{port}"
        self.env = {name: value for name, value in os.environ.items() if "LOCKSTEP" not in name}
        self.env["LOCKSTEP_ENDPOINT"] = self.endpoint
        self.spare_ports = iter(range(port + PORTS - 2, port, -2))
        self.nodes: dict[str, Json] = {}
        self.paused: list[str] = []
        self.killed: list[str] = []
        self.processes: list[subprocess.Popen[str]] = []

    def write_file(self, settings: Json) -> None:
        """A cluster file of one lane and one partition, for settings that `up` has no flag for."""
        lines = [f'id = "{os.urandom(8).hex()}"', "partitions = 1", "lanes = 1", "[settings]"]
        lines += [f"{name} = {value}" for name, value in settings.items()]
        names = [f"{role}-0-{zone}" for role in ("seq", "rep") for zone in range(3)]
        for port, name in zip(range(self.port, self.port + PORTS, 2), names, strict=False):
            lines += ["[[node]]", f'name = "{name}"', f'api = "127.0.0.1:{port}"']
            lines += [f'peer = "127.0.0.1:{port + 1}"']
        self.folder.mkdir()
        (self.folder / "cluster.toml").write_text("\n".join(lines))

    def run(self, *arguments: str) -> str:
        command = [str(self.program), *arguments]
        return subprocess.check_output(
            command, env=self.env, stderr=self.stderr, text=True, timeout=TIMEOUT_S
        )

    def spawn(self, *arguments: str) -> "subprocess.Popen[str]":
        command = [str(self.program), *arguments, "--dir", str(self.folder)]
        self.processes.append(
            subprocess.Popen(
                command, env=self.env, stdout=subprocess.PIPE, stderr=self.stderr, text=True
            )
        )
        return self.processes[-1]

    def pause(self, name: str) -> None:
        self.paused.append(self._signal(name, signal.SIGSTOP))

    def await_pauses(self) -> None:
        eventually(lambda: all(has_paused(self.nodes[name]["pid"]) for name in self.paused))

    def stop(self, name: str) -> None:
        """Lets a node hand over what it leads, and waits for its process to end."""
        self.kill(name, signal.SIGTERM)
        eventually(lambda: has_ended(self.nodes[self.killed[-1]]["pid"]))

    def kill(self, name: str, number: signal.Signals = signal.SIGKILL) -> None:
        name = self._signal(name, number)
        self.killed.append(name)
        eventually(lambda: is_free(int(self.nodes[name]["address"].rpartition(":")[2])))

    def replace(self, name: str) -> None:
        """Kills a node, and gives its name to a new one at another port."""
        self.kill(name)
        port = str(next(self.spare_ports))
        self.spawn("replace", self.killed.pop(), "--host", "127.0.0.1", "--port", port)
        self.heal()

    def resume(self) -> None:
        while self.paused:
            self._signal(self.paused.pop(), signal.SIGCONT)

    def heal(self) -> None:
        """Resumes and restarts nodes, and waits until all are serving."""
        self.resume()
        while self.killed:
            self.spawn("node", "--name", self.killed.pop())
        eventually(self._is_whole)

    def _is_whole(self) -> bool:
        nodes = json.loads(self.run("status", "--json"))["nodes"]
        self.nodes = {node["name"]: node for node in nodes}
        return all(node["serving"] for node in nodes) and any(node["lane_leader"] for node in nodes)

    def _signal(self, name: str, number: signal.Signals) -> str:
        if name == "leader":
            name = next(name for name, node in self.nodes.items() if node["lane_leader"])
        os.kill(self.nodes[name]["pid"], number)
        return name


@contextmanager
def running(
    *flags: str,
    program: Path = LOCKSTEP,
    blocks: range = BLOCKS,
    quiet: bool = False,
    settings: Json | None = None,
) -> Iterator[Cluster]:
    with claimed_ports(blocks) as port, tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder, "cluster"), port, program, quiet)
        if settings:
            cluster.write_file(settings)
        try:
            up = cluster.spawn("up", "--port", str(cluster.port), *flags)
            assert up.stdout and up.stdout.readline().startswith("ready")
            if "--secure" in flags:
                cluster.env["LOCKSTEP_CA"] = str(cluster.folder / "certs/ca.pem")
                cluster.env["LOCKSTEP_TOKEN"] = (
                    (cluster.folder / "certs/root.token").read_text().strip()
                )
            cluster.heal()
            yield cluster
        finally:
            for name in cluster.paused:
                os.kill(cluster.nodes[name]["pid"], signal.SIGCONT)
            for process in cluster.processes:
                process.terminate()
            for process in cluster.processes:
                process.communicate(timeout=TIMEOUT_S)


def eventually(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not holds():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)


@contextmanager
def claimed_ports(blocks: range) -> Iterator[int]:
    """The first of a block of ports. crates/cli/tests/program/ports.rs explains the claim."""
    for first in random.sample(blocks, len(blocks)):
        with socket.socket(type=socket.SOCK_DGRAM) as claim:
            try:
                claim.bind(("127.0.0.1", first))
            except OSError:
                continue
            if all(map(is_free, range(first, first + PORTS))):
                yield first
                return
    raise RuntimeError("no block of ports is free")


def has_ended(pid: int) -> bool:
    try:
        return "State:\tZ" in Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True


def has_paused(pid: int) -> bool:
    """After SIGSTOP all threads run on, until one gets a core and stops the others."""
    return "State:\tT" in Path(f"/proc/{pid}/status").read_text()


def is_free(port: int) -> bool:
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        return False
    return True
