#!/usr/bin/env python3
"""Finds a confined cluster's capacity, offers it five times that for 10 s, and checks the limits.

It does so with clients that slow down when they are asked to, and with clients that do not.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
CLUSTER = "--partitions 12 --lanes 4 --server-cpus 0-7 --client-cpus 8-31"
TRAFFIC = "--players 2400000 --threads 12 --warmup 3"
TIMES_CAPACITY = 5
BURST_AT, BURST_SECONDS, RECOVERY_SECONDS, SECONDS = 3, 10, 2, 18
# Each figure's range.
LIMITS = {
    "offered, times capacity": (0.95 * TIMES_CAPACITY, float("inf")),
    "worst second's commits, % of capacity": (90, float("inf")),
    "p99 of the cluster's refusals, ms": (0, 50),
    "failed afterwards": (0, 0),
    "p99 afterwards, times that before": (0, 2),
}


def run(options: argparse.Namespace, flags: str) -> Any:
    with tempfile.TemporaryDirectory() as folder:
        saved = Path(folder, "report.json")
        command = [str(ROOT / "tools/experiment"), *options.cluster.split(), "--save", str(saved)]
        command += ["--", *options.traffic.split(), *flags.split()]
        env = os.environ | {"LOCKSTEP": str(options.program.resolve())}
        done = subprocess.run(command, env=env, capture_output=True, text=True)
        if done.returncode:
            sys.exit(done.stdout[-2000:] + done.stderr[-2000:])
        return json.loads(saved.read_text())


def find_capacity(options: argparse.Namespace) -> int:
    """Raises the rate until the cluster falls behind, and gives the most commits a second."""
    rate, capacity = 60_000, 0
    while True:
        seconds = run(options, f"--rate {rate} --seconds 5")["classes"]["trade"]["per_second"]
        completed = int(statistics.median(it["completed"] for it in seconds))
        capacity = max(capacity, completed)
        if completed < 0.95 * rate:
            return capacity
        rate = rate * 4 // 3


def burst(options: argparse.Namespace, capacity: int, flags: str) -> list[float]:
    """The figures of one run, in the order of LIMITS. Outside the burst, it offers half."""
    flags += f" --rate {capacity // 2} --seconds {SECONDS} --burst {2 * TIMES_CAPACITY}"
    report = run(options, f"{flags} --burst-at {BURST_AT} --burst-seconds {BURST_SECONDS}")
    trades, during = report["classes"]["trade"], slice(BURST_AT, BURST_AT + BURST_SECONDS)
    seconds = trades["per_second"]
    before, after = seconds[:BURST_AT], seconds[during.stop + RECOVERY_SECONDS :]
    offered = statistics.mean(it["offered"] for it in report["generator"]["per_second"][during])
    return [
        offered / capacity,
        100 * min(it["completed"] for it in seconds[during]) / capacity,
        trades["refused_p99_ms"],
        sum(it["failed"] for it in after),
        max(it["p99_ms"] for it in after) / statistics.median(it["p99_ms"] for it in before),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/lockstep")
    parser.add_argument("--cluster", default=CLUSTER, help="for tools/experiment: %(default)s")
    parser.add_argument("--traffic", default=TRAFFIC, help="for the benchmark: %(default)s")
    parser.add_argument("--capacity", type=int, help="in trades a second, if it is known")
    parser.add_argument("--runs", type=int, default=3, help="with each client (%(default)s)")
    options = parser.parse_args()
    if options.runs < 1:
        parser.error("--runs must be at least 1")

    capacity = options.capacity or find_capacity(options)
    print(f"capacity: {capacity} trades/s", flush=True)
    missed = False
    for name, flags in {"throttled": "", "unthrottled": "--unthrottled"}.items():
        runs = [burst(options, capacity, flags) for _ in range(options.runs)]
        for (figure, (least, most)), *series in zip(LIMITS.items(), *runs, strict=True):
            holds = all(least <= it <= most for it in series)
            missed |= not holds
            cells = ", ".join(f"{it:.3g}" for it in series)
            print(f"{name:<12}{figure:<40}{'pass' if holds else 'MISS'} | {cells}", flush=True)
    sys.exit(int(missed))


if __name__ == "__main__":
    main()
