#!/usr/bin/env python3
"""Runs checkout's loads, each on a new cluster, and compares the worst run with its limits."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from dataclasses import dataclass, replace
from math import ceil, inf
from pathlib import Path
from statistics import mean

ROOT = Path(__file__).resolve().parents[2]
# How the benchmark writes an infinite wait.
NEVER = 1e9


@dataclass(frozen=True)
class Load:
    cluster: str
    """Flags of tools/experiment."""
    traffic: str
    """Flags of `lockstep bench`."""
    limits: dict[str, float]
    """For `cpu`, in CPU-seconds a million commits, and for a class's p99, in ms.
    `worst s` is the highest p99 of any class in any second, and `worst m` in any minute.
    For a replica: `busy %` in its worst minute, `disk GB` at its peak, and `serves s` after
    a restart. For a resize: `resize s`, and `p99 rise`, the factor on the seconds' mean p99.
    For a backup and a feed: `cpu x` and `p99 x`, the factors on a run without them, and the
    figures of recording.py."""
    seconds: int = 30


EIGHT_CORES = "--partitions 2 --lanes 1 --server-cpus 0-7 --client-cpus 8-15 --up=--cache-mb=2048"
ONE_CORE_EACH = (
    "--partitions 1 --lanes 1 --server-cpus 0-3 --client-cpus 4-7 --replica-cores 8,10,12"
)
TWELVE = "--partitions 12 --lanes 4"
MILLION = "--players 1000000 --warmup 8"
KESTREL = "--players 2400000 --warmup 20"
RECORDED = " --backup-and-feed"
LOADS = {
    "even": Load(EIGHT_CORES, f"{MILLION} --rate 250000", {"trade": 25, "cpu": 25}),
    "skewed": Load(EIGHT_CORES, f"{MILLION} --rate 250000 --zipf 0.99", {"trade": 25}),
    "hot-key": Load(TWELVE, f"{KESTREL} --rate 0 --drop-rate 200000", {"claim": 25}),
    "peak": Load(TWELVE, f"{KESTREL} --rate 24000", {"trade": 15, "cpu": 175}),
    "drop": Load(
        TWELVE,
        f"{KESTREL} --rate 24000 --drop-rate 60000 --drop-bots 0.3",
        {"trade": 15, "claim": 20},
    ),
    "whole-machine": Load(
        "--partitions 6 --lanes 2 --up=--cache-mb=2048",
        "--players 1200000 --warmup 20 --rate 400000",
        {"worst m": 25},
        seconds=720,
    ),
    "recorded": Load(
        EIGHT_CORES + RECORDED,
        f"{MILLION} --rate 120000",
        {"cpu x": 1.3, "p99 x": 1.2, "feed ms": 100, "backup s": 5, "backup B": inf},
    ),
    "resize": Load(
        "--partitions 2 --lanes 4 --fault 5:resize:16,4",
        "--players 400000 --warmup 8 --rate 16000 --drop-rate 60000",
        {"worst s": 50, "resize s": 55, "hot slot stayed": 0, "other answers": 0},
        seconds=60,
    ),
}

VICTIMS = ["epoch-leader", "hot-leader", "lane-leader", "lane-follower", "hot-replica", "replica"]
# Each is paused for 2 s beside the drop, and later killed and restarted.
FAILURES = {
    f"fail-{victim}": Load(
        f"{TWELVE} --fault 5:pause:{victim}:2 --fault 15:kill:{victim}:2",
        LOADS["drop"].traffic,
        {"worst s": 40},
    )
    for victim in VICTIMS
}


def real_size(scale: float) -> dict[str, Load]:
    """One partition of 10 GB, on replicas of one core and 4 GiB. It takes 60 GB of disk.

    `scale` shrinks the data, the memory, the times and their limits, and no rate.
    """
    memory_mb, seconds, outage = max(round(4096 * scale), 512), int(900 * scale), int(1800 * scale)
    cluster = f"{ONE_CORE_EACH} --replica-memory-mb {memory_mb}"
    cluster += f" --up=--memory-mb={memory_mb}" * (scale != 1)
    players = f"--players {round(200_000 * scale)} --rate 2000 --max-wait 480"
    large = f"{players} --items 8 --item-bytes 6250"
    many = f"{players} --items 200 --item-bytes 250"
    disk, serves = {"disk GB": 20 * scale}, {"serves s": 60 * scale}
    # The load goes on for longer than a replica may take to serve.
    recovery = round(150 * scale)
    return {
        "large-items": Load(cluster, large, disk | {"busy %": 60}, seconds),
        "many-items": Load(cluster, many, disk | {"busy %": 60}, seconds),
        "many-items-recorded": Load(cluster + RECORDED, many, {"busy %": 20}, seconds),
        # All its buyers live on the host. In a fleet hardly any does: see drop_host.py.
        "one-core-drop": Load(cluster, f"{large} --drop-rate 60000", disk | {"busy %": 70}),
        "behind": Load(
            f"{cluster} --fault 1:kill:rep-0-2:{outage}", large, disk | serves, outage + recovery
        ),
        "empty": Load(f"{cluster} --fault 1:wipe:rep-0-2", many, disk | serves, recovery),
        "split": Load(
            "--partitions 1 --lanes 1 --fault 10:resize:2",
            many,
            {"resize s": 600 * scale, "p99 rise": 1.5},
            10 + round(600 * scale),
        ),
    }


def measure(load: Load, program: Path, more: list[str]) -> dict[str, float]:
    """One run's figures. It has none if the benchmark or its final check failed."""
    with tempfile.TemporaryDirectory() as folder:
        saved = Path(folder, "report.json")
        traffic = [*load.traffic.split(), "--seconds", str(load.seconds), *more]
        # A later flag replaces an earlier one of its name.
        flags = dict(zip(traffic[::2], traffic[1::2], strict=True))
        command = [str(ROOT / "tools/experiment"), *load.cluster.split(), "--save", str(saved)]
        command += ["--", *(word for flag in flags.items() for word in flag)]
        env = os.environ | {"LOCKSTEP": str(program.resolve())}
        done = subprocess.run(command, env=env, capture_output=True, text=True)
        if done.returncode:
            print(done.stdout[-2000:], done.stderr[-2000:], file=sys.stderr)
            return {}
        report = json.loads(saved.read_text())
    classes = {name: it for name, it in report["classes"].items() if it["sent"]}
    figures = {name: float(it["p99_ms"]) for name, it in classes.items()}
    figures["worst s"] = max(float(it["worst_second_p99_ms"]) for it in classes.values())
    # An older program does not say.
    minutes = (float(it.get("worst_minute_p99_ms", NEVER)) for it in classes.values())
    figures["worst m"] = max(minutes)
    figures |= report.get("usage", {})
    figures["serves s"] = max((it or NEVER for it in report["served_after_s"]), default=0)
    if set(":".join(report["faults"]).split(":")) & {"resize", "export", "backup"}:
        (at, action, _), took = report["faults"][0].split(":"), figures["serves s"]
        p99s = [float(it["p99_ms"]) for it in classes["trade"]["per_second"]]
        before, during = mean(p99s[: int(at)]), mean(p99s[int(at) :][: ceil(took)])
        figures |= {f"{action} s": took, "p99 rise": during / before, "p99 was": before}
        figures |= report["resized"]
    figures["cpu"] = report["server_cpu_s_per_million"]
    if RECORDED in load.cluster:
        figures |= report["recording"]
        unrecorded = replace(load, cluster=load.cluster.replace(RECORDED, ""))
        if plain := measure(unrecorded, program, more):
            figures["cpu x"] = figures["cpu"] / plain["cpu"]
            figures["p99 x"] = figures["trade"] / plain["trade"]
    sent, failed = (sum(it[field] for it in classes.values()) for field in ("sent", "failed"))
    return figures | {"failed %": 100 * failed / sent}


def show(figure: float) -> str:
    return "never" if figure >= NEVER else f"{figure:.3g}"


def misses(name: str, figure: str, limit: float, series: dict[str, list[float]]) -> bool:
    """Prints each program's runs, and judges those of `this`."""
    missed = max(series["this"]) > limit
    cells = (f"{label} {', '.join(map(show, it))}" for label, it in series.items())
    verdict = "MISS" if missed else "pass"
    print(f"{name:<14}{figure:<12}{verdict} limit {limit:<4g}", *cells, sep=" | ", flush=True)
    return missed


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="Other flags, each with a value, replace those of the benchmark: --rate 120000.",
        allow_abbrev=False,
    )
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/lockstep")
    parser.add_argument("--other", type=Path, help="a program to run in turn with it")
    others = ",".join(real_size(1))
    rest = ",".join([others, *FAILURES])
    parser.add_argument("--loads", default=",".join(LOADS), help=f"%(default)s, or {rest}")
    parser.add_argument("--scale", type=float, default=1, help=f"of the data in {others} (1)")
    parser.add_argument("--runs", type=int, default=3, help="of each load (%(default)s)")
    options, more = parser.parse_known_args()
    names = options.loads.split(",")
    loads = LOADS | FAILURES | real_size(options.scale)
    if unknown := set(names) - set(loads):
        parser.error(f"there is no load {unknown.pop()}: choose from {', '.join(loads)}")
    if len(more) % 2 or options.runs < 1:
        parser.error("each flag needs a value, and --runs must be at least 1")

    programs = {"other": options.other} if options.other else {}
    programs["this"] = options.program
    missed = False
    for name in names:
        load = loads[name]
        runs: dict[str, list[dict[str, float]]] = {label: [] for label in programs}
        for _ in range(options.runs):
            for label, program in programs.items():
                runs[label].append(measure(load, program, more))
        for figure, limit in (load.limits | {"failed %": 0}).items():
            series = {label: [it.get(figure, NEVER) for it in runs[label]] for label in programs}
            missed |= misses(name, figure, limit, series)
    sys.exit(int(missed))


if __name__ == "__main__":
    main()
