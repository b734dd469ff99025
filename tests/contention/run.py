#!/usr/bin/env python3
"""Adds contended loads to ordinary trades, and judges the waits. README.md has the rules."""

import argparse
import csv
import json
import signal
import subprocess
import sys
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from statistics import median

sys.path.append(str(Path(__file__).resolve().parents[1] / "end-to-end"))
from cluster import LOCKSTEP, Cluster, Json, running

# How the benchmark writes an infinite wait.
NEVER_MS = 1e9
# Far above every limit. A crowd's stock of items, and so its set-up, grows with the timeout.
TIMEOUT_MS = 2000
# A load that starts all at once leaves a backlog. `replaced-crowd` measures that.
WARMUP_S = 4
DRAIN_TIMEOUT_S = 120
RECONNAISSANCE = ("buy", "list")
FIGURES = ("sent", "committed", "aborted", "failed", "refused", "p50_ms", "p99_ms", "p999_ms")
FIGURES_OF_WORST = ("max_ms", "worst_second_p99_ms", "worst_partition_p99_ms")


@dataclass(frozen=True)
class Load:
    flags: str
    classes: str
    """The classes that it adds, each of which must commit something."""
    extra: bool = False
    min_seconds: int = 1


BOTS = "--drop-bots 0.3"
DROP = f"--drop-rate 60000 {BOTS} --bot-reads 1000"
CROWD = "--crowd 1200 --crowd-rate 40000"
CROWDS = "--crowd 1200 --crowds 2 --crowd-rate 80000"
BUYS = "--buy-rate 20000 --buy-bots 0.5 --listings 2000 --list-rate 4000"
WALLETS = f"--zipf 0.99 --drop-rate 20000 {BOTS} --crowd 200 --crowd-rate 10000 --fee-rate 10000"
WALLET_CLASSES = "claim crowd fee fee_read sweep"
BASELINE = "baseline"
LOADS = {
    BASELINE: Load("", ""),
    "crowd-200": Load("--crowd 200 --crowd-rate 40000", "crowd"),
    "crowd-1200": Load(CROWD, "crowd"),
    "crowd-10000": Load("--crowd 10000 --crowd-rate 40000", "crowd"),
    "buys": Load(BUYS, "buy list"),
    "drop": Load(DROP, "claim bot_read"),
    "three-drops": Load(f"--drops 3 --drop-rate 60000 {BOTS}", "claim"),
    "fee": Load("--fee-rate 60000", "fee fee_read sweep"),
    "all-at-once": Load(f"{DROP} {CROWD} {BUYS}", "claim bot_read crowd buy list"),
    "all-and-bots-buy": Load(
        f"{DROP} {CROWD} {BUYS} --drop-bots-buy", "claim bot_read crowd buy list"
    ),
    "two-crowds": Load(f"{CROWDS} --stray-rate 10", "crowd stray"),
    "replaced-crowd": Load(f"{CROWD} --crowd-replaced-every 10", "crowd new_crowd", min_seconds=30),
    "crowd-reads": Load(
        f"{CROWD} --crowd-scans 1000 --crowd-views 1000", "crowd crowd_scan crowd_view", extra=True
    ),
    "crowd-prefix": Load("--crowd 1200 --crowd-rate 20000 --crowd-prefix", "crowd", extra=True),
    "many-strays": Load(f"{CROWDS} --stray-rate 1000", "crowd stray", extra=True),
    "zipf": Load("--zipf 0.99", "", extra=True),
    "ten-drops": Load(f"--drops 10 --drop-rate 100000 {BOTS}", "claim", extra=True),
    "crowd-40000": Load("--crowd 40000 --crowd-rate 120000", "crowd", extra=True),
    "bots-buy": Load(f"{DROP} {BUYS} --drop-bots-buy", "claim bot_read buy list", extra=True),
    "drop-swaps": Load(f"{DROP} --swap-rate 100", "claim bot_read swap", extra=True),
    "zipf-crossing": Load("--zipf 0.99 --cross 0.95", "", extra=True),
    "busy-wallets": Load(WALLETS, WALLET_CLASSES, extra=True),
    "any-lane": Load(f"{WALLETS} --ignore-placement", WALLET_CLASSES, extra=True),
}


@dataclass
class Run:
    load: str
    delay_ms: float
    report: Json
    """The benchmark's JSON object, which is empty if it gave none."""
    problems: list[str]
    overhead_s: float
    """All the time that it took beyond the measured window."""

    def figure(self, name: str, field: str) -> float:
        """A class that is missing counts as infinitely slow."""
        figures = self.report.get("classes", {}).get(name, {})
        return float(figures[field]) if figures.get("sent") else NEVER_MS

    def classes(self) -> Iterator[tuple[str, Json]]:
        return ((name, it) for name, it in self.report.get("classes", {}).items() if it["sent"])

    def misses(self, b_ms: float) -> list[str]:
        misses, classes = list(self.problems), dict(self.classes())
        if b_ms >= NEVER_MS:
            misses.append("there is no B")
        for name in ["trade", *LOADS[self.load].classes.split()]:
            if not classes.get(name, {}).get("committed"):
                misses.append(f"no {name} committed")
        for name, it in classes.items():
            if it["failed"]:
                why = (f"{n} {why}" for why, n in it["reasons"].items() if "aborted" not in why)
                misses.append(f"{name}: {', '.join(why)}")
            if name == "trade" and it["aborted"] > 0.01 * it["sent"]:
                misses.append("over 1% of trades aborted")
            limit = limit_ms(name, b_ms)
            if self.load == BASELINE or limit is None:
                continue
            if it["p99_ms"] > limit:
                misses.append(f"{name} p99")
            elif name == "trade" and it["worst_partition_p99_ms"] > limit:
                misses.append("trade p99 on its worst partition")
        return misses


def limit_ms(name: str, b_ms: float) -> float | None:
    if name == "new_crowd":
        return None
    if name == "trade":
        return 1.1 * b_ms + 3
    return max(25, b_ms * (2.5 if name in RECONNAISSANCE else 2))


def baseline_ms(runs: list[Run], delay_ms: float) -> float:
    baselines = [run for run in runs if (run.load, run.delay_ms) == (BASELINE, delay_ms)]
    return median(run.figure("trade", "p99_ms") for run in baselines)


def ms(wait: float | None) -> str:
    return "none" if wait is None else "never" if wait >= NEVER_MS else f"{wait:.1f}"


def scaled(flags: list[str], scale: float) -> list[str]:
    rates = ("-rate", "-reads", "-scans", "-views")
    pairs = zip(["", *flags], flags, strict=False)
    return [f"{float(word) * scale}" if flag.endswith(rates) else word for flag, word in pairs]


def bench(cluster: Cluster, options: argparse.Namespace, flags: str) -> tuple[Json, list[str]]:
    common = f"bench --json --players {options.players} --timeout-ms {TIMEOUT_MS}"
    command = [str(cluster.program), *scaled(f"{common} {flags}".split(), options.scale)]
    done = subprocess.run(command, env=cluster.env, capture_output=True, text=True)
    if not done.stdout:
        return {}, [f"the benchmark gave no report: {done.stderr.strip()}"]
    report = json.loads(done.stdout)
    return report, [] if report["checked"] else [f"the check: {report['check']['problems']}"]


def drain(cluster: Cluster) -> bool:
    """Waits until no request is pending and every replica has executed all that was ordered."""
    deadline = time.monotonic() + DRAIN_TIMEOUT_S
    while time.monotonic() < deadline:
        try:
            nodes = json.loads(cluster.run("status", "--json"))["nodes"]
            if all(
                it["serving"] and not it["counters"]["pending_requests"]
                for it in nodes
                if it["role"] == "sequencer"
            ):
                cluster.run("verify")
                return True
        except subprocess.SubprocessError:
            pass
        time.sleep(0.5)
    return False


def measure(options: argparse.Namespace, delay_ms: float) -> Iterator[Run]:
    """Each round begins with a baseline. A cluster that does not drain is replaced."""
    loads = [BASELINE, *(name for name in options.loads if name != BASELINE)]
    waiting = deque(loads * options.runs)
    up = f"--partitions {options.partitions} --lanes {options.lanes} --delay-ms {delay_ms}".split()
    ports = range(options.port, options.port + 1)
    while waiting:
        with running(*up, *options.up, program=options.program.resolve(), blocks=ports) as cluster:
            _, problems = bench(cluster, options, "--rate 0 --warmup 0 --seconds 1")
            if problems:
                sys.exit(f"The players could not be loaded: {problems[0]}")
            drained = True
            while waiting and drained:
                name, start = waiting.popleft(), time.monotonic()
                seconds = max(options.seconds, LOADS[name].min_seconds)
                flags = f"--rate 24000 --warmup {WARMUP_S} --seconds {seconds} {LOADS[name].flags}"
                report, problems = bench(cluster, options, flags)
                if not (drained := drain(cluster)):
                    problems.append("the cluster did not drain, so the next run has a new one")
                yield Run(name, delay_ms, report, problems, time.monotonic() - start - seconds)


def verdict(load: str, misses: list[str]) -> str:
    extra = " (extra)" if LOADS[load].extra else ""
    return f"MISS{extra}: {'; '.join(dict.fromkeys(misses))}" if misses else f"pass{extra}"


def show(run: Run, b_ms: float) -> None:
    parts = [f"{run.load:<14} delay {run.delay_ms:g} B {ms(b_ms)}"]
    for name, it in run.classes():
        worst = f" worst partition {ms(it['worst_partition_p99_ms'])}" if name == "trade" else ""
        limit = "" if run.load == BASELINE else f" limit {ms(limit_ms(name, b_ms))}"
        waits = f"p50 {ms(it['p50_ms'])} p99 {ms(it['p99_ms'])}{worst}{limit}"
        parts.append(f"{name} {waits} failed {it['failed']}")
    if run.report:
        parts.append(f"generator late {ms(run.report['generator']['late_p99_ms'])}")
    parts.append("checked" if run.report.get("checked") else "NOT CHECKED")
    parts += [f"overhead {run.overhead_s:.0f} s", verdict(run.load, run.misses(b_ms))]
    print(*parts, sep=" | ", flush=True)


def record(path: Path, run: Run) -> None:
    """Appends a row for each class, or one without figures if there was no report."""
    about = {
        "time": time.strftime("%Y-%m-%dT%H:%M:%S"),
        "load": run.load,
        "extra": LOADS[run.load].extra,
        "delay_ms": run.delay_ms,
        **{
            name: run.report.get("args", {}).get(name)
            for name in ("players", "rate", "seconds", "seed")
        },
        "checked": run.report.get("checked", False),
        "server_cpu_s": run.report.get("server_cpu_s"),
        "generator_late_p99_ms": run.report.get("generator", {}).get("late_p99_ms"),
        "overhead_s": round(run.overhead_s, 1),
    }
    columns = [*about, "class", *FIGURES, *FIGURES_OF_WORST]
    with path.open("a", newline="") as file:
        rows = csv.DictWriter(file, columns, extrasaction="ignore", lineterminator="\n")
        if file.tell() == 0:
            rows.writeheader()
        rows.writerows([{**about, "class": name, **it} for name, it in run.classes()] or [about])


def summarize(runs: list[Run]) -> bool:
    """Prints each run's p99 against the final B, and tells whether all required loads passed."""
    required: dict[str, list[str]] = {}
    print(f"\n{'delay':>5}  {'load':<15}{'class':<17}{'limit':>7}  p99 of each run in ms")
    for delay_ms, load in dict.fromkeys((run.delay_ms, run.load) for run in runs):
        b_ms = baseline_ms(runs, delay_ms)
        group = [run for run in runs if (run.delay_ms, run.load) == (delay_ms, load)]
        misses = [miss for run in group for miss in run.misses(b_ms)]
        if not LOADS[load].extra and (load != BASELINE or misses):
            required[f"{load} at {delay_ms:g} ms"] = misses
        lines = [(name, name, "p99_ms") for name in [*LOADS[load].classes.split(), "trade"]]
        lines.append(("worst partition", "trade", "worst_partition_p99_ms"))
        for label, name, field in lines:
            limit = ms(None if load == BASELINE else limit_ms(name, b_ms))
            waits = "".join(f"{ms(run.figure(name, field)):>8}" for run in group)
            print(f"{delay_ms:>5g}  {load:<15}{label:<17}{limit:>7}{waits}")
        print(f"{delay_ms:>5g}  {load:<15}B {ms(b_ms)}, {verdict(load, misses)}\n")
    missed = {case: misses for case, misses in required.items() if misses}
    for case, misses in missed.items():
        print(f"{case}: {'; '.join(dict.fromkeys(misses))}")
    failing = sum(any(it["failed"] for _, it in run.classes()) for run in runs)
    print(f"{len(required) - len(missed)} of {len(required)} required cases met their limits.")
    print(f"Requests were refused or failed in {failing} of {len(runs)} runs.")
    return not missed


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog=f"Other flags go to `lockstep up`. The loads are {', '.join(LOADS)}.",
        allow_abbrev=False,
    )
    add = parser.add_argument
    add("--program", type=Path, default=LOCKSTEP, help="the `lockstep` to judge")
    add("--delays", default="0,1.5,3,6", help="in ms, joined by commas (%(default)s)")
    add("--loads", default="required,extra", help="names, joined by commas (%(default)s)")
    add("--runs", type=int, default=3, help="of each load at each delay (%(default)s)")
    add("--seconds", type=int, default=10, help="measured in each run (%(default)s)")
    add("--csv", type=Path, help="a file to which each run's figures are appended")
    add("--port", type=int, default=7400, help="the first of about 100 ports (%(default)s)")
    add("--players", type=int, default=2_400_000, help="(%(default)s)")
    add("--partitions", type=int, default=12, help="(%(default)s)")
    add("--lanes", type=int, default=4, help="(%(default)s)")
    add("--scale", type=float, default=1, help="multiplies every rate, for a trial (%(default)s)")
    options, up = parser.parse_known_args()
    groups = {
        "required": [name for name, load in LOADS.items() if not load.extra],
        "extra": [name for name, load in LOADS.items() if load.extra],
    }
    options.up = [flag for flag in up if flag != "--"]
    options.loads = [name for word in options.loads.split(",") for name in groups.get(word, [word])]
    if unknown := set(options.loads) - set(LOADS):
        parser.error(f"there is no load {unknown.pop()}: choose from {', '.join(LOADS)}")
    if options.runs < 1:
        parser.error("--runs must be at least 1")
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    runs: list[Run] = []
    for delay_ms in map(float, options.delays.split(",")):
        for run in measure(options, delay_ms):
            runs.append(run)
            show(run, baseline_ms(runs, delay_ms))
            if options.csv:
                record(options.csv, run)
    sys.exit(0 if summarize(runs) else 1)


if __name__ == "__main__":
    main()
