"""Runs a backup and one reader of the whole feed beside a benchmark, and measures their lags."""

import json
import re
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path

NEVER = 1e9
CHUNK_BYTES = 1 << 20
EPOCH_TIME = re.compile(rb'"time_ms":(\d+),')


@dataclass(frozen=True)
class Chunk:
    """What the reader printed at once. All of it counts as being as old as its first line."""

    epoch_at: float
    lag_s: float
    transactions: int


@dataclass(frozen=True)
class BackupSample:
    at: float
    lag_s: float
    uploaded_bytes: int


class Readers:
    def __init__(self, program: list[str], endpoint: str, target: Path) -> None:
        flags = ["--json", "--endpoint", endpoint]
        self.status = [*program, "status", *flags]
        backup = [*program, "backup", "--to", str(target), *flags]
        self.backup = subprocess.Popen(backup, stdout=subprocess.DEVNULL)
        feed = [*program, "changes", *flags]
        self.feed = subprocess.Popen(feed, bufsize=0, stdout=subprocess.PIPE, pipesize=CHUNK_BYTES)
        self.chunks: list[Chunk] = []
        self.samples: list[BackupSample] = []
        for watch in (self.watch_feed, self.watch_backup):
            threading.Thread(target=watch, daemon=True).start()

    def watch_feed(self) -> None:
        assert self.feed.stdout
        while text := self.feed.stdout.read(CHUNK_BYTES):
            if first := EPOCH_TIME.search(text):
                lag_s = time.time() - int(first[1]) / 1000
                self.chunks.append(Chunk(time.monotonic() - lag_s, lag_s, text.count(b"\n")))

    def watch_backup(self) -> None:
        while self.feed.poll() is None:
            status = subprocess.run(self.status, capture_output=True, check=False).stdout
            lags_us: dict[int, list[int]] = {}
            uploaded = 0
            for node in json.loads(status or "{}").get("nodes", []):
                if (counters := node.get("counters") or {}).get("backup_on"):
                    lags_us.setdefault(node["partition"], []).append(counters["backup_lag_us"])
                    uploaded += counters["backup_bytes"]
            # As the alert has it.
            lag_s = max((min(it) / 1e6 for it in lags_us.values()), default=NEVER)
            self.samples.append(BackupSample(time.monotonic(), lag_s, uploaded))
            time.sleep(0.25)

    def report(self, started: float, seconds: int, commits: int) -> dict[str, float]:
        """The feed's lag at p99, the backup's at its worst, and the backup's bytes for a trade."""
        chunks = [it for it in self.chunks if 0 <= it.epoch_at - started < seconds]
        chunks.sort(key=lambda it: it.lag_s)
        # The benchmark's window is a moment earlier, so the two counts differ a little.
        total = sum(it.transactions for it in chunks)
        feed_ms, fed = NEVER, 0
        for chunk in chunks if total > 0.95 * commits else []:
            fed += chunk.transactions
            if fed >= 0.99 * total:
                feed_ms = min(feed_ms, 1000 * chunk.lag_s)
        samples = [it for it in self.samples if 0 <= it.at - started < seconds]
        first, last = samples[0], samples[-1]
        byte_rate = (last.uploaded_bytes - first.uploaded_bytes) / (last.at - first.at)
        figures = {
            "feed ms": feed_ms,
            "backup s": max(it.lag_s for it in samples),
            "backup B": byte_rate * seconds / commits,
        }
        print(*(f"{name} {figure:.1f}" for name, figure in figures.items()), sep=", ")
        worst_s = {int(it.epoch_at - started): it.lag_s for it in chunks}
        print("  worst feed lag by second:", *(f"{1000 * worst_s[n]:.0f}" for n in sorted(worst_s)))
        return figures
