#!/usr/bin/env python3
"""Times the proxy, the thin clients and a crowd of clients, on a secure cluster of this machine.

make test-clients       # builds them
tests/speed/hosting.py [rate] [added] [clients] [pause] [crowd]
"""

import json
import os
import re
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import closing
from http.client import HTTPConnection
from itertools import islice
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "end-to-end"))
from cluster import ROOT, Cluster, Json, running  # noqa: E402
from proxied import proxy  # noqa: E402

THIN = {
    "C#": ["tools/dotnet", "target/csharp/bin/Conform/release/Conform.dll"],
    "Java": ["java", "-cp", "target/java/*:target/java/conform", "lockstep.client.Conform"],
}
BARE = {name: value for name, value in os.environ.items() if "LOCKSTEP" not in name}
MAX_CALLERS = 256
CROWD = int(os.environ.get("CROWD", 5000))
# With a limit of 20,000 open files, one token may have fewer than 4,000 connections.
CROWD_TOKENS = int(os.environ.get("CROWD_TOKENS", 2))
CROWD_PROCESSES = int(os.environ.get("CROWD_PROCESSES", 20))


def cpu_s(pid: int) -> float:
    times = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(times[11]) + int(times[12])) / os.sysconf("SC_CLK_TCK")


def summary(waits_us: list[int], seconds: float) -> str:
    waits = sorted(it / 1000 for it in waits_us)
    p50, p99 = waits[len(waits) // 2], waits[len(waits) * 99 // 100]
    return f"{len(waits) / seconds:.0f}/s, p50 {p50:.2f}, p99 {p99:.2f}, max {waits[-1]:.0f} ms"


def bench(cluster: Cluster, address: str | None, *flags: str) -> Json:
    endpoint, env = (address, BARE) if address else (cluster.endpoint, cluster.env)
    command = [str(cluster.program), "bench", "--json", "--endpoint", endpoint, *flags]
    report: Json = json.loads(subprocess.check_output(command, env=env, stderr=subprocess.DEVNULL))
    return report


def rate(cluster: Cluster) -> None:
    """The proxy's CPU for each trade that comes over a gRPC pipeline."""
    bench(cluster, None, "--seconds", "1")
    with proxy(cluster.env) as (process, address):
        for wanted in 100_000, 100_000, 150_000:
            began = cpu_s(process.pid)
            report = bench(cluster, address, "--rate", str(wanted), "--warmup", "0")
            each_us = (cpu_s(process.pid) - began) / (10 * wanted) * 1e6
            print(f"{wanted}/s: {each_us:.1f} us of the proxy for each; {brief(report)}")


def brief(report: Json) -> str:
    trade = report["classes"]["trade"]
    return ", ".join(f"{it} {trade[it]}" for it in ("failed", "p50_ms", "p99_ms", "p999_ms"))


def added(cluster: Cluster) -> None:
    """The same open load from the Rust client, directly and through the proxy in turn."""
    with proxy(cluster.env) as (_, address):
        for wanted in "2000", "50000":
            for way in [None, address] * 3:
                report = bench(cluster, way, "--rate", wanted, "--seconds", "4", "--warmup", "1")
                print(f"{wanted}/s {'proxied' if way else 'direct '}: {brief(report)}")


def thin_load(
    command: list[str],
    address: str | None,
    cluster: Cluster,
    callers: int,
    during: Callable[[], None],
) -> str:
    endpoint, env = (address, BARE) if address else (cluster.endpoint, cluster.env)
    pipe = subprocess.PIPE
    with subprocess.Popen(
        [*command, endpoint], env=env, cwd=ROOT, stdin=pipe, stdout=pipe, text=True
    ) as client:
        assert client.stdin and client.stdout and client.stdout.readline() == "{}\n"
        for is_measured in False, True:
            load = {"op": "load", "callers": callers, "timeout_ms": 5000}
            print(json.dumps([load]), file=client.stdin, flush=True)
            if is_measured:
                during()
            [answer] = json.loads(client.stdout.readline())
    return summary(answer["waits_us"], 5) if "waits_us" in answer else str(answer)


def add_players(cluster: Cluster) -> None:
    cluster.run("deploy", str(ROOT / "examples/marketplace/marketplace.wasm"))
    keys = [f"{{{side}{number}}}/coins" for side in "ab" for number in range(MAX_CALLERS)]
    with proxy(cluster.env) as (_, address), closing(HTTPConnection(address)) as link:
        puts = {"mutations": [{"key": key, "put": 10**9} for key in keys]}
        link.request("POST", "/v1/update", json.dumps(puts))
        assert link.getresponse().status == 200


def clients(cluster: Cluster) -> None:
    """Each caller sends its next transfer once the last is answered."""
    add_players(cluster)
    with proxy(cluster.env) as (process, address):
        for name, command in THIN.items():
            for callers, way in (16, None), (16, address), (MAX_CALLERS, address):
                began = cpu_s(process.pid)
                said = thin_load(command, way, cluster, callers, lambda: None)
                cores = (cpu_s(process.pid) - began) / 10
                print(f"{name} x {callers}, proxied {bool(way)}: {said}; proxy {cores:.2f} cores")


def pause(cluster: Cluster) -> None:
    """The longest wait while the lane's leader is paused for 2 s."""

    def strike() -> None:
        time.sleep(1)
        cluster.pause("leader")
        time.sleep(2)
        cluster.resume()

    def plain(address: str) -> str:
        striker, waits, end = threading.Thread(target=strike), [], time.monotonic() + 5
        striker.start()
        with closing(HTTPConnection(address)) as link:
            while (sent := time.monotonic()) < end:
                link.request("POST", "/v1/update", '{"mutations": [{"key": "n", "add": 1}]}')
                assert json.load(link.getresponse())["status"] == "committed"
                waits.append(round((time.monotonic() - sent) * 1e6))
        return summary(waits, 5)

    add_players(cluster)
    with proxy(cluster.env) as (_, address):
        for _ in range(3):
            cluster.heal()
            print("HTTP:", plain(address))
            for name, command in THIN.items():
                cluster.heal()
                print(f"{name}:", thin_load(command, address, cluster, 16, strike))


def crowd(cluster: Cluster) -> None:
    """Rust clients connect at once. They idle, or pay every 5 s while each sequencer is killed."""
    program = str(ROOT / "target/release/examples/crowd")
    sequencers = [name for name, it in cluster.nodes.items() if "lane" in it]
    endpoints = ",".join(cluster.nodes[name]["address"] for name in sequencers)
    create = ["token", "create", "--role", "admin"]
    tokens = [cluster.run(*create, f"games-{it}").strip() for it in range(CROWD_TOKENS)]
    for seconds, interval_s in (25, 1_000_000), (40, 5):
        command = [program, endpoints, str(CROWD // CROWD_PROCESSES), str(seconds), str(interval_s)]
        envs = (cluster.env | {"LOCKSTEP_TOKEN": it} for it in (tokens * CROWD_PROCESSES))
        loads = [
            subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True)
            for env in islice(envs, CROWD_PROCESSES)
        ]
        starts = [json.loads(it.stdout.readline()) for it in loads if it.stdout]
        connected, took_s = (
            sum(it["connected"] for it in starts),
            max(it["seconds"] for it in starts),
        )
        print(f"{connected} connected in {took_s:.1f} s")
        time.sleep(10)
        if interval_s > seconds:
            node = cluster.nodes[sequencers[0]]
            before = cpu_s(node["pid"]), bytes_sent(node["address"])
            time.sleep(12)
            cores = (cpu_s(node["pid"]) - before[0]) / 12
            sent = (bytes_sent(node["address"]) - before[1]) / 12 / CROWD
            print(f"idle: {cores:.3f} cores of a sequencer, and {sent:.0f} B/s for each client")
        for name in sequencers if interval_s < seconds else []:
            cluster.kill(name)
            cluster.heal()
            time.sleep(8)
        reports = [json.loads(it.communicate()[0]) for it in loads]
        waits = [wait for it in reports for wait in it["waits_us"]]
        failures = sum((Counter(it["failures"]) for it in reports), Counter[str]())
        print(summary(waits or [0], seconds), "failures:", dict(failures))


def bytes_sent(address: str) -> int:
    sockets = subprocess.check_output(["ss", "-tni", "src", address], text=True)
    return sum(map(int, re.findall(r"bytes_sent:(\d+)", sockets)))


if __name__ == "__main__":
    for measure in rate, added, clients, pause, crowd:
        if measure.__name__ in sys.argv[1:] or len(sys.argv) == 1:
            print(f"# {measure.__name__}: {measure.__doc__}", flush=True)
            with running("--partitions", "4", "--lanes", "1", "--secure", quiet=True) as started:
                measure(started)
