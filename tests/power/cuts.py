#!/usr/bin/env python3
"""Cuts the power of a whole cluster again and again under `checker load`, and checks the history.

Each cut kills every node, and drops all bytes that were not synced. Each folder keeps either its
synced names or its latest. One sequencer of each lane also loses its last record if that has no
note. The cluster must return unaided, and no node may find damage.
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
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import zlib
from collections import Counter
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
CHECKER = ROOT / "bin/checker"
BLOCK_BYTES, HEADER_BYTES = 4096, 28
START_TIMEOUT_S = 90

# A folder's names, each with its inode and whether it is a folder.
Names = dict[str, tuple[int, bool]]


def names_in(folder: Path) -> Names:
    return {it.name: (it.inode(), it.is_dir()) for it in os.scandir(folder)}


class Cluster:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.rng = args, random.Random(args.seed)
        # A tmpfs never uses an inode's number twice.
        self.root = Path(tempfile.mkdtemp(prefix="lockstep-power-", dir="/dev/shm"))
        self.dir, self.synced = self.root / "cluster", self.root / "synced"
        self.losses: Counter[str] = Counter()
        self.synced.mkdir()
        self.shim = self.root / "synced.so"
        self.env = {"LD_PRELOAD": str(self.shim), "SYNCED": str(self.synced)}
        self.env["UNSYNCED"] = args.unsynced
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
        for folder in self.dir.glob("???-*-?"):
            old = folder.rename(self.root / "old")
            self.rebuild(old.stat().st_ino, old, folder)
            shutil.rmtree(old)
        for lane in range(len(list(self.dir.glob("seq-*-0")))):
            for end in self.dir.glob(f"seq-{lane}-{self.rng.randrange(3)}/data/**/end"):
                self.lose_tail(end.parent)
        shutil.rmtree(self.synced)
        self.synced.mkdir()
        for path in self.dir.rglob("*"):
            kept = self.synced / str(path.stat().st_ino)
            if path.is_dir():
                names = names_in(path).items()
                kept.write_text("".join(f"{it[0]} {it[1]:d} {name}\n" for name, it in names))
            else:
                shutil.copy(path, kept)

    def synced_bytes(self, inode: int) -> bytes:
        kept = self.synced / str(inode)
        return kept.read_bytes() if kept.exists() else b""

    def rebuild(self, inode: int, old: Path, new: Path) -> None:
        lines = (line.split(" ", 2) for line in self.synced_bytes(inode).decode().splitlines())
        synced = {name: (int(number), kind == "1") for number, kind, name in lines}
        latest = names_in(old) if old.exists() else synced
        names = self.rng.choice([synced, latest])
        self.losses["folders"] += names != latest
        new.mkdir(mode=0o700)
        for name, (number, is_folder) in names.items():
            if is_folder:
                self.rebuild(number, old / name, new / name)
            else:
                kept = self.synced_bytes(number)
                self.losses["files"] += (old / name).exists() and (old / name).read_bytes() != kept
                (new / name).write_bytes(kept)

    def lose_tail(self, data: Path) -> None:
        notes = (data / "end").read_bytes()
        number, start = max(struct.unpack_from("<QQ", notes, at + 4) for at in (0, 2 * BLOCK_BYTES))
        path = next((it for it in data.glob("[0-9]*") if int(it.stem) == number), None)
        if not path:
            assert self.args.change_lanes, "only a log that is being founded or deleted has no end"
            return
        log, last = bytearray(path.read_bytes()), range(0)
        while start + HEADER_BYTES <= len(log):
            length, checksum = struct.unpack_from("<QI", log, start + 16)
            end = start + HEADER_BYTES + length
            if not length or zlib.crc32(log[start + HEADER_BYTES : end]) != checksum:
                break
            last, start = range(start, end), end
        # Damage before a torn record is reported, and so is not a lost tail.
        if last and start % BLOCK_BYTES == 0 and not any(log[start : start + HEADER_BYTES]):
            log[last.start : last.stop] = bytes(len(last))
            path.write_bytes(log)
            self.losses["synced tails"] += 1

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
    args = flags.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(args)
    print(f"seed {args.seed}, in {cluster.root}, which is kept if the run fails", flush=True)
    with contextlib.ExitStack() as stack:
        run(cluster, args, stack)
    shutil.rmtree(cluster.root)


if __name__ == "__main__":
    main()
