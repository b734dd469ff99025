#!/usr/bin/env python3
"""Cuts the power of a whole cluster again and again under `checker load`, and checks the history.

Each cut kills every node, and drops what was not synced, as disks.py says. The cluster must return
unaided, and no node may find damage.
With `--change-lanes`, each cut falls in a change of lanes, or just after it.
It needs `cc`, `pgrep` and `make checker`.
"""

import argparse
import contextlib
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

from disks import Disks

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
CHECKER = ROOT / "bin/checker"
START_TIMEOUT_S = 90


class Cluster:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.rng = args, random.Random(args.seed)
        # A tmpfs never uses an inode's number twice.
        self.root = Path(tempfile.mkdtemp(prefix="lockstep-power-", dir="/dev/shm"))
        self.dir, self.synced = self.root / "cluster", self.root / "synced"
        self.disks = Disks(self.dir, self.synced, self.rng, args.change_lanes)
        self.losses = self.disks.losses
        self.synced.mkdir()
        self.shim = self.root / "synced.so"
        self.env = {"LD_PRELOAD": str(self.shim), "SYNCED": str(self.synced)}
        self.env["UNSYNCED"] = args.unsynced
        self.env["LOG_SYNC_US"] = "30000" if args.slow_syncs else "2000"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.shim, HERE / "synced.c"], check=True)

    def start(self) -> None:
        args, output = self.args, self.root / "up.log"
        flags, env = [f"--port={args.port}"], self.env
        if not self.dir.exists():
            flags += [f"--partitions={args.partitions}", f"--lanes={args.lanes}"]
        with output.open("w") as log:
            command = [args.lockstep, "up", "--dir", self.dir, *flags]
            self.up = subprocess.Popen(command, env=env, stdout=log, stderr=log, process_group=0)
        deadline = time.monotonic() + START_TIMEOUT_S
        while not re.search("^ready", output.read_text(), re.M):
            if self.up.poll() is not None or time.monotonic() > deadline:
                sys.exit(f"FAILED: the cluster did not return\n{output.read_text()}")
            time.sleep(0.1)

    def change_lanes(self) -> subprocess.Popen[str]:
        """Finishes every other change, and returns once the cluster has stopped for the next."""
        command = [self.args.lockstep, "resize", "--yes", "--dir", self.dir]
        if self.losses["stops"] % 2:
            subprocess.run([*command, f"--lanes={self.args.lanes}"], env=self.env)
        self.args.lanes = self.rng.choice([n for n in (1, 2, 3) if n != self.args.lanes])
        command.append(f"--lanes={self.args.lanes}")
        resize = subprocess.Popen(
            command, env=self.env, stderr=subprocess.PIPE, text=True, process_group=self.up.pid
        )
        said = ""
        for line in resize.stderr or ():
            if "transactions wait" in line:
                self.losses["stops"] += 1
                return resize
            said += line
        if resize.wait():
            sys.exit(f"FAILED: the lanes did not change\n{said}")
        return resize

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.up.pid, signal.SIGKILL)
        self.up.wait()
        living = ["pgrep", "--pgroup", str(self.up.pid), "--runstates", "D,R,S"]
        while subprocess.run(living, capture_output=True).stdout:
            time.sleep(0.05)
        cluster_id = tomllib.loads((self.dir / "cluster.toml").read_text())["id"]
        for note in Path("/dev/shm").glob(f"lockstep-{cluster_id}-*"):
            note.unlink()

    def cut_power(self) -> None:
        self.check_logs()
        self.kill()
        self.disks.lose_power()

    def check_logs(self) -> None:
        for log in [self.root / "up.log", *self.dir.glob("logs/*.log")]:
            pattern = r".*(panicked|corrupt|damaged|set aside|differs| ended \().*"
            if found := re.search(pattern, log.read_text(errors="replace")):
                sys.exit(f"FAILED: {log}: {found[0]}")


def run(cluster: Cluster, args: argparse.Namespace, stack: contextlib.ExitStack) -> None:
    stack.callback(cluster.kill)
    cluster.start()
    cluster.cut_power()
    file = cluster.dir / "cluster.toml"
    text = file.read_text()
    text += "" if "[settings]" in text else "\n[settings]\n"
    file.write_text(
        text.replace("[settings]", "[settings]\ncheckpoint_interval_s = 1\ncache_mb = 1")
    )
    cluster.start()
    endpoint, history = f"--endpoint=127.0.0.1:{args.port}", cluster.root / "history.jsonl"
    flags = [endpoint, f"--seconds={args.seconds}", f"--seed={args.seed}", f"--out={history}"]
    load = subprocess.Popen([CHECKER, "load", *flags], cwd=ROOT)
    stack.callback(load.kill)
    end, cuts = time.monotonic() + args.seconds, 0
    while time.monotonic() < end - 10:
        time.sleep(cluster.rng.uniform(1, 4))
        if args.change_lanes:
            stack.callback(cluster.change_lanes().kill)
            time.sleep(cluster.rng.choice([0.3, 1, 3]) * cluster.rng.random())
        cluster.cut_power()
        cluster.start()
        cuts += 1
    print(f"{cuts} power cuts changed {dict(cluster.losses)}", flush=True)
    checks = ([str(CHECKER), "check", str(history)], [args.lockstep, "verify", endpoint])
    if load.wait() or any(subprocess.run(check).returncode for check in checks):
        sys.exit("FAILED")
    cluster.check_logs()
    if not cluster.losses["files"]:
        sys.exit("FAILED: no cut met an unsynced write")


def main() -> None:
    flags = argparse.ArgumentParser(description=__doc__)
    flags.add_argument("--lockstep", default=ROOT / "target/release/lockstep")
    flags.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    for name, default in {"lanes": 1, "partitions": 2, "seconds": 120, "port": 14000}.items():
        flags.add_argument(f"--{name}", type=int, default=default)
    flags.add_argument("--unsynced", default="", help="never sync such files: .sst must fail")
    flags.add_argument("--change-lanes", action="store_true", help="cut during changes of lanes")
    flags.add_argument("--slow-syncs", action="store_true", help="make the logs' syncs overlap")
    args = flags.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(args)
    print(f"seed {args.seed}, in {cluster.root}, which is kept if the run fails", flush=True)
    with contextlib.ExitStack() as stack:
        run(cluster, args, stack)
    shutil.rmtree(cluster.root)


if __name__ == "__main__":
    main()
