#!/usr/bin/env python3
"""Measures a drop's host that has one core, and whose buyers all live on other partitions.

Only the host's three replicas have cores of their own. They cache as much of their rows as 4 GiB do
of 10 GB. No machine holds 200 real partitions, so there are two halves:

    drop_host.py --partitions 200 --players 500 --items 4 --trades 0    as many lenders
    drop_host.py --partitions 8 --players 25000 --copy                  the cold trades beside it

The second takes 30 GB in TMPDIR, and both take about 16 cores. Other flags go to `lockstep bench`.
"""

import argparse
import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from xxhash import xxh3_64_intdigest

sys.path.insert(0, str(Path(__file__).parents[1]))
from speed import machines
from speed.transfer import CORES, ENDPOINT, REST, Cluster

SLOTS, LANES, ZONES = 16384, 3, range(3)
# What a host has resident whatever its rows, mostly for the drop's loans and returns.
OTHER_MEMORY_MB = 512


def run_hosted_by_first(partitions: int) -> str:
    """The name of a run whose drop is on partition 0."""
    names = (f"run{number}" for number in itertools.count())
    slots = ((it, xxh3_64_intdigest(f"drop:{it}.0".encode()) % SLOTS) for it in names)
    return next(name for name, slot in slots if slot % partitions == 0)


def start(cluster: Cluster, partitions: int) -> list[machines.Machine]:
    def node(cores: object, names: list[str]) -> int:
        words = ["node", "--dir", cluster.folder, *(f"--name={it}" for it in names)]
        with (cluster.folder / f"{names[0]}.log").open("a") as log:
            return cluster.spawn(cores, *words, stdout=log, stderr=log).pid

    hosts = []
    for zone in ZONES:
        name = f"rep-0-{zone}"
        hosts.append(machines.Machine(cluster.folder / name, node(CORES[zone], [name])))
        machines.watch(hosts[-1], (cluster.memory_mb + OTHER_MEMORY_MB) << 20)
        for lane in range(LANES):
            node(REST, [f"seq-{lane}-{zone}"])
            node(REST, [f"rep-{it}-{zone}" for it in range(1, partitions) if it % LANES == lane])
    assert all(cluster.await_status(it.folder.name, None, 120) for it in hosts)
    return hosts


def copy_out(cluster: Cluster) -> None:
    """Takes a backup's first bases and an export, side by side."""
    began, quiet = time.monotonic(), subprocess.DEVNULL
    commands = [["backup", "--to", str(cluster.folder / "backup")], ["export"]]
    running = {
        it[0]: cluster.spawn(REST, *it, *ENDPOINT, stdout=quiet, stderr=quiet) for it in commands
    }
    while running:
        time.sleep(0.5)
        for name in [name for name, it in running.items() if it.poll() is not None]:
            code = running.pop(name).returncode
            print(f"{name}: exit {code} after {time.monotonic() - began:.0f} s", flush=True)


def show(report: dict[str, Any], spans: dict[str, range]) -> None:
    for span_name, span in spans.items():
        for name, figures in report["classes"].items():
            if figures["sent"] and (seconds := figures["per_second"][span.start : span.stop]):
                p99s = sorted(min(it["p99_ms"], 1e4) for it in seconds)
                waits = f"{p99s[len(p99s) // 2]:.0f} ms, and the worst {p99s[-1]:.0f}"
                refused = sum(it["refused"] for it in seconds)
                print(f"{span_name}, {name}: {refused} refused; the median second's p99 is {waits}")
    failed = sum(it["failed"] for it in report["classes"].values())
    print(f"failed: {failed}; checked: {report['checked']}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--program", type=Path, default=Path("target/release/lockstep"))
    parser.add_argument("--partitions", type=int, default=8)
    parser.add_argument("--players", type=int, default=25_000, help="of each partition")
    parser.add_argument("--items", type=int, default=200, help="of 250 B, for each player")
    parser.add_argument("--trades", type=int, default=2000, help="a second, for each partition")
    parser.add_argument("--claims", type=int, default=60_000, help="a second")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--copy", action="store_true", help="then export and back up, for as long")
    parser.add_argument("--perf", help="profiles each host into this file, with its zone added")
    options, more = parser.parse_known_args()
    partitions, seconds = options.partitions, options.seconds
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        cluster = Cluster(options.program.resolve(), Path(folder), options.players, stack)
        players = partitions * options.players
        cluster.data = f"--players {players} --items {options.items} --item-bytes 250".split()
        cluster.fill(partitions, f"--lanes={LANES}", f"--cache-mb={cluster.memory_mb // 8}")
        for zone in (1, 2):  # Links would share the page cache.
            shutil.rmtree(store := cluster.folder / f"rep-0-{zone}/data")
            shutil.copytree(cluster.folder / "rep-0-0/data", store)
        os.sync()
        os.sched_setaffinity(0, CORES[3:])
        hosts = start(cluster, partitions)
        load = f"--rate {partitions * options.trades} --drop-rate {options.claims}"
        load += (
            f" --drop-bots 0.3 --drop-remote --warmup 15 --seconds {seconds * (1 + options.copy)}"
        )
        load += f" --run {run_hosted_by_first(partitions)}"
        bench = cluster.bench(*load.split(), *more)
        began = time.monotonic()
        for zone, host in enumerate(hosts if options.perf else []):
            perf = f"perf record -q -F 999 -p {host.pid} -o {options.perf}{zone} sleep {seconds}"
            stack.enter_context(subprocess.Popen(perf.split()))
        spans = {"alone": range(seconds)}
        if options.copy:
            time.sleep(seconds)
            copy_out(cluster)
            spans["beside the copies"] = range(seconds, 2 * seconds)
        report = json.loads(bench.communicate()[0])
        claims = report["classes"]["claim"]["per_second"]
        for span in spans.values():
            commits = sum(it["committed"] for it in claims[span.start : span.stop])
            machines.report(hosts, began + span.start, seconds, max(commits, 1))
        show(report, spans)


if __name__ == "__main__":
    main()
