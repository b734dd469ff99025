#!/usr/bin/env python3
"""Times the state transfers of an empty replica and of a stale one, under 2,000 trades/s.

One partition has 200 items of 250 B for each player. Each replica has one core and 20 KiB of memory
a player, and all nodes share the disk of TMPDIR. It takes 45 GB there, and six cores.
The stale replica has the store with which the run began. A transfer ignores how old that is.
The final check then takes several minutes.
Use `unshare --net`, as root, for `--link-mb`.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from itertools import product
from math import ceil
from pathlib import Path
from statistics import median
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[1]))
from speed import machines

PORT, VICTIM, CALM_S = 7400, "rep-0-2", 20
CORES = sorted(os.sched_getaffinity(0))
REST = ",".join(map(str, CORES[3:]))
NAMES = [f"{role}-0-{zone}" for role in ("seq", "rep") for zone in range(3)]
ENDPOINT = ["--endpoint", f"127.0.0.1:{PORT}"]


class Cluster:
    def __init__(self, program: Path, folder: Path, players: int, stack: ExitStack) -> None:
        self.program, self.folder, self.stack = program, folder, stack
        self.data = f"--players {players} --items 200 --item-bytes 250".split()
        self.memory_mb = max(4096 * players // 200_000, 512)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.machines: dict[str, machines.Machine] = {}

    def fill(self, partitions: int, *flags: str) -> None:
        """Builds one zone's stores. The others are hard links to their files."""
        plan = [
            "plan",
            *flags,
            *f"--partitions {partitions} --port {PORT} --replicas beside --out".split(),
        ]
        hosts, file = [f"127.0.0.{zone + 1}" for zone in range(3)], self.folder / "cluster.toml"
        subprocess.run([self.program, *plan, file, *hosts], check=True, capture_output=True)
        unpinned, fill = file.read_text(), self.program.parent / "examples/fill"
        for host in hosts:
            file.write_text(unpinned)
            data = self.data if host == hosts[0] else ["--players", "2", "--items", "1"]
            words = [str(it) for it in (fill, "--dir", self.folder, "--host", host, *data)]
            subprocess.run(words, check=True, stdout=subprocess.DEVNULL)
        for name, zone in product(range(partitions), (1, 2)):
            link(self.folder / f"rep-{name}-0/data", self.folder / f"rep-{name}-{zone}/data")

    def bench(self, *load: str) -> "subprocess.Popen[bytes]":
        """Returns once it is measuring."""
        words = ["bench", "--json", "--sample-data", "--filled", *ENDPOINT, *self.data, *load]
        bench = self.spawn(REST, *words, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        said = []
        for line in bench.stderr or []:
            if line.startswith(b"measuring"):
                return bench
            said.append(line.decode())
        sys.exit("".join(said))

    def spawn(self, cores: object, *words: object, **options: Any) -> "subprocess.Popen[Any]":
        command = map(str, ["taskset", "-c", cores, self.program, *words])
        process = self.stack.enter_context(subprocess.Popen(list(command), **options))
        self.stack.callback(process.kill)
        return process

    def start(self, name: str) -> None:
        is_replica = name.startswith("rep")
        words = ["node", "--dir", self.folder, "--name", name]
        words += ["--memory-mb", self.memory_mb] * is_replica
        with (self.folder / f"{name}.log").open("a") as log:
            cores = CORES[int(name[-1])] if is_replica else REST
            process = self.processes[name] = self.spawn(cores, *words, stdout=log, stderr=log)
        if name in self.machines:
            self.machines[name].pid = process.pid
        elif is_replica:
            self.machines[name] = machines.Machine(self.folder / name, process.pid)
            machines.watch(self.machines[name], self.memory_mb << 20)

    def await_status(self, name: str, counter: str | None, limit_s: float) -> bool:
        """Waits until the node serves, and has that counter."""
        end = time.monotonic() + limit_s
        while time.monotonic() < end:
            command = [str(self.program), "status", "--json", *ENDPOINT]
            nodes = json.loads(subprocess.run(command, capture_output=True).stdout or "{}")
            for node in nodes.get("nodes", []):
                has_counter = not counter or (node.get("counters") or {}).get(counter)
                if node["name"] == name and node.get("serving") and has_counter:
                    return True
            time.sleep(0.5)
        return False


def link(store: Path, copy: Path) -> None:
    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(store, copy, copy_function=os.link)


def limit_links(mb_per_s: int) -> None:
    """Limits what leaves the donors' peer ports, and what the victim's takes in."""
    lines = ["ip link set lo up", "tc qdisc add dev lo root handle 1: htb"]
    rate = f"rate {8 * mb_per_s}mbit burst 1m cburst 1m quantum 65536"
    lines.append(f"tc class add dev lo parent 1: classid 1:1 htb {rate}")
    for end, host in [("s", 1), ("s", 2), ("d", 3)]:
        address = f"match ip {end}port {PORT + 3} 0xffff"
        address += f" match ip {'src' if end == 's' else 'dst'} 127.0.0.{host}"
        lines.append(f"tc filter add dev lo parent 1: protocol ip u32 {address} flowid 1:1")
    for line in lines:
        subprocess.run(line.split(), check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("target/release/lockstep"))
    parser.add_argument("--players", type=int, default=200_000)
    parser.add_argument("--cases", default="empty,stale", help="in this order (%(default)s)")
    parser.add_argument("--seconds", type=int, default=100, help="of load for each (%(default)s)")
    parser.add_argument("--link-mb", type=int, help="MB/s between the siblings")
    parser.add_argument("--logs", help="a folder on another disk, for the sequencers")
    options = parser.parse_args()
    cases = options.cases.split(",")
    if options.link_mb:
        limit_links(options.link_mb)
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        cluster = Cluster(options.program.resolve(), Path(folder), options.players, stack)
        cluster.fill(1, "--lanes=1")
        link(cluster.folder / "rep-0-0/data", cluster.folder / "first")
        if options.logs:
            logs = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.logs)))
            for name in NAMES[:3]:
                shutil.move(cluster.folder / name, logs)
                (cluster.folder / name).symlink_to(logs / name)
        os.sched_setaffinity(0, CORES[3:])
        for name in NAMES:
            cluster.start(name)
        assert all(cluster.await_status(name, None, 120) for name in NAMES)
        load = f"--rate 2000 --warmup 10 --seconds {CALM_S + options.seconds * len(cases)}".split()
        bench = cluster.bench(*load)
        zero, spans = time.monotonic(), []
        for number, case in enumerate(cases):
            first = CALM_S + number * options.seconds
            time.sleep(max(0, zero + first - time.monotonic()))
            cluster.processes[VICTIM].kill()
            cluster.processes[VICTIM].wait()
            # Deleting it now would slow the disk that all share.
            (cluster.folder / VICTIM / "data").rename(cluster.folder / f"former-{number}")
            if case == "stale":
                link(cluster.folder / "first", cluster.folder / VICTIM / "data")
            began = time.monotonic()
            cluster.start(VICTIM)
            has_served = cluster.await_status(VICTIM, "transfer_finished", options.seconds)
            served = time.monotonic()
            verdict = "serves" if has_served else "does not serve"
            print(f"{case}: {verdict} after {served - began:.1f} s", flush=True)
            cluster.await_status(VICTIM, "restartable", zero + first + options.seconds - served)
            spans.append((case, began, served, time.monotonic()))
        report = json.loads(bench.communicate()[0])
        trades = report["classes"]["trade"]
        p99s = [second["p99_ms"] for second in trades["per_second"]]
        print(f"calm: the median second's p99 is {median(p99s[:CALM_S]):.1f} ms")
        for case, began, served, proven in spans:
            print(f"{case}: proven {proven - served:.0f} s later, or still not at its end")
            for phase, start, end in [("fetch", began, served), ("proof", served, proven)]:
                some = p99s[int(start - zero) : ceil(end - zero)] or [0]
                used = (it.between(start, end)[1] for it in cluster.machines.values())
                cpu = "/".join(f"{it['all', 'cpu_ns'] / 1e9:.0f}" for it in used)
                print(f"  {phase}: p99 {median(some):.1f} ms, worst {max(some):.0f}; CPU-s {cpu}")
        log = (cluster.folder / f"{VICTIM}.log").read_text().splitlines()
        print(*(line[-90:] for line in log if "transfer has ended" in line), sep="\n")
        print(f"failed {trades['failed']} of {trades['sent']}; checked: {report['checked']}")


if __name__ == "__main__":
    main()
