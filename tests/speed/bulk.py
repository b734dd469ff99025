#!/usr/bin/env python3
"""Exports, imports, backs up, restores and migrates one partition of 10 GB, and checks the limits.

Each has five minutes, and 4 GiB for each replica and for the command. The export and the backup run
beside 2,000 trades a second. It needs 14 cores, and 70 GB in TMPDIR.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from speed.run import NEVER, ONE_CORE_EACH, ROOT, Load, measure, misses

ITEMS = {"large": "--items 8 --item-bytes 6250", "many": "--items 200 --item-bytes 250"}
STEPS = ["export", "import", "backup", "restore", "migrate"]
QUIET_SECONDS = 10

Figures = dict[str, float]


@dataclass(frozen=True)
class Trial:
    program: Path
    old: Path
    folder: Path
    players: str
    """Flags of `lockstep bench` that fill the partition."""
    limit_s: float

    def beside_trades(self, step: str) -> Figures:
        cluster = f"{ONE_CORE_EACH} --usage --fault {QUIET_SECONDS}:{step}:{self.folder / step}"
        load = Load(cluster, self.players, {}, QUIET_SECONDS + round(self.limit_s))
        return measure(load, self.program, [])

    def timed(self, step: str, *flags: str | Path) -> Figures:
        began = time.monotonic()
        with subprocess.Popen([self.program, step, *flags], stdout=sys.stderr) as command:
            _, status, usage = os.wait4(command.pid, 0)
        seconds = NEVER if status else time.monotonic() - began
        return {f"{step} s": seconds, "command GiB": usage.ru_maxrss / 2**20}

    @contextlib.contextmanager
    def serving(self, program: Path, folder: str) -> Iterator[list[int]]:
        """Runs the cluster in the folder, and gives the process ids of its replicas."""
        command = [str(program), "up", "--dir", folder]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as up:
            try:
                if not any(line.startswith(b"ready") for line in up.stdout or []):
                    sys.exit(f"the cluster did not start: try `{' '.join(command)}`")
                nodes = json.loads(subprocess.check_output([program, "status", "--json"]))["nodes"]
                yield [node["pid"] for node in nodes if node["role"] == "replica"]
            finally:
                up.terminate()

    def load(self, folder: str) -> Figures:
        with self.serving(self.program, folder) as replicas:
            for pid, core in zip(replicas, ONE_CORE_EACH.split()[-1].split(","), strict=True):
                subprocess.check_output(["taskset", "-acp", core, str(pid)])
            figures = self.timed("import", self.folder / "export")
            return figures | {"replica GiB": max(map(peak_resident_gib, replicas))}

    def restore(self, folder: str) -> Figures:
        figures = self.timed("restore", "--from", self.folder / "backup", "--dir", folder)
        return figures | self.start(folder)

    def migrate(self, folder: str) -> Figures:
        """The old cluster is stopped with trades in its logs."""
        command = [str(self.program), "bench", *self.players.split()]
        with (
            self.serving(self.old, folder),
            subprocess.Popen(command, stderr=subprocess.PIPE) as bench,
        ):
            if not any(line.startswith(b"measuring") for line in bench.stderr or []):
                sys.exit(f"the old cluster was not filled: try `{' '.join(command)}`")
            time.sleep(QUIET_SECONDS / 2)
            bench.terminate()
        return self.timed("migrate", "--dir", folder, "--old", self.old) | self.start(folder)

    def start(self, folder: str) -> Figures:
        with self.serving(self.program, folder) as replicas:
            return {"replica GiB": max(map(peak_resident_gib, replicas))}

    def misses(self, step: str) -> bool:
        limits = {f"{step} s": self.limit_s, "replica GiB": 4}
        if step in ("export", "backup"):
            figures = self.beside_trades(step)
            limits |= {"p99 was": inf, "p99 rise": 1.5, "failed %": 0}
        else:
            run = {"import": self.load, "restore": self.restore, "migrate": self.migrate}[step]
            with tempfile.TemporaryDirectory() as folder:
                figures = run(folder)
            (self.folder / "export").unlink(missing_ok=True)
            shutil.rmtree(self.folder / "backup", ignore_errors=True)
            limits["command GiB"] = 4
        series = {it: {"this": [figures.get(it, NEVER)]} for it in limits}
        return sum(misses(step, it, limit, series[it]) for it, limit in limits.items()) > 0


def peak_resident_gib(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 2**20


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/lockstep")
    parser.add_argument("--old", type=Path, help="the program to migrate from, or else none is")
    parser.add_argument("--scale", type=float, default=1, help="of the data and the time (1)")
    parser.add_argument("--items", choices=ITEMS, default="many", help=f"{ITEMS} (%(default)s)")
    parser.add_argument("--steps", nargs="+", choices=STEPS, help="(all)")
    options = parser.parse_args()
    steps = options.steps or [it for it in STEPS if options.old or it != "migrate"]
    for step, source in [("import", "export"), ("restore", "backup")]:
        if step in steps and source not in steps:
            parser.error(f"{step} needs the step {source}")
    if "migrate" in steps and not options.old:
        parser.error("migrate needs --old")

    players = f"--players {round(200_000 * options.scale)} {ITEMS[options.items]} --max-wait 480"
    program, old = options.program.resolve(), (options.old or options.program).resolve()
    with tempfile.TemporaryDirectory() as folder:
        trial = Trial(program, old, Path(folder), players, 300 * options.scale)
        missed = sum(trial.misses(step) for step in STEPS if step in steps)
    sys.exit(int(missed > 0))


if __name__ == "__main__":
    main()
