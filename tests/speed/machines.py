"""Treats each replica on this machine as a small machine of its own, and counts what it uses.

A replica's files are dropped from the page cache, in random order, while they and its resident
memory pass the machine's size. That is harsher than the kernel, which keeps what is used most.
"""

import contextlib
import ctypes
import os
import random
import threading
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

# The system call that counts a file's cached pages, since Linux 6.5.
CACHESTAT = 451
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
LIBC = ctypes.CDLL(None, use_errno=True)
BUSY_WINDOW_S = 60

Usage = Counter[tuple[str, str]]
"""By the name of a thread, and then `cpu_ns` or a field of /proc/PID/io."""


@dataclass
class Machine:
    folder: Path
    pid: int
    usage: Usage = field(default_factory=Counter)
    """Of all its processes so far."""
    threads: dict[str, Counter[str]] = field(default_factory=dict)
    samples: list[tuple[float, Usage]] = field(default_factory=list)
    peak_disk_bytes: int = 0
    peak_resident_bytes: int = 0

    def sample(self, memory_bytes: int | None) -> None:
        process = Path(f"/proc/{self.pid}")
        for thread in process.glob("task/*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                self.count(thread)
        self.samples.append((time.monotonic(), self.usage.copy()))
        resident_bytes = int((process / "statm").read_text().split()[1]) * PAGE_BYTES
        self.peak_resident_bytes = max(self.peak_resident_bytes, resident_bytes)

        # A replica keeps all its files open, and an archive's have no other name.
        disk_bytes, spare_bytes = 0, (memory_bytes or 0) - resident_bytes
        links, seen = list(process.glob("fd/*")), set[int]()
        for link in random.sample(links, len(links)):
            with contextlib.suppress(FileNotFoundError):
                is_own = link.readlink().is_relative_to(self.folder) and link.is_file()
                if is_own and (inode := link.stat().st_ino) not in seen:  # It may be open twice.
                    seen.add(inode)
                    disk_bytes += link.stat().st_blocks * 512
                    spare_bytes -= keep_cached(link, spare_bytes) if memory_bytes else 0
        self.peak_disk_bytes = max(self.peak_disk_bytes, disk_bytes)

    def count(self, thread: Path) -> None:
        fields = (line.split(": ") for line in (thread / "io").read_text().splitlines())
        now = Counter({name: int(count) for name, count in fields})
        now["cpu_ns"] = int((thread / "schedstat").read_text().split()[0])
        name = "core" if thread.name == str(self.pid) else (thread / "comm").read_text().strip()
        for what, count in (now - self.threads.get(thread.name, Counter())).items():
            self.usage.update({(name, what): count, ("all", what): count})
        self.threads[thread.name] = now

    def between(self, start: float, end: float) -> tuple[float, Usage]:
        """The seconds between the samples that are nearest to two times, and what was used."""
        first, last = (min(self.samples, key=lambda it: abs(it[0] - at)) for at in (start, end))
        return last[0] - first[0], last[1] - first[1]

    def busy_percent(self, start: float, end: float) -> float:
        seconds, used = self.between(start, end)
        return used["all", "cpu_ns"] / 1e7 / max(seconds, 1)


def keep_cached(path: Path, spare_bytes: int) -> int:
    """Drops the file from the page cache unless it fits, and gives the bytes that stay."""
    with path.open("rb") as file:
        whole_file, pages = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
        if LIBC.syscall(CACHESTAT, file.fileno(), whole_file, pages, 0):
            raise RuntimeError(f"cachestat: {os.strerror(ctypes.get_errno())}")
        cached_bytes: int = pages[0] * PAGE_BYTES
        if cached_bytes <= spare_bytes:
            return cached_bytes
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return 0


def watch(machine: Machine, memory_bytes: int | None) -> None:
    """Samples the machine each second from now on."""

    def sample_for_ever() -> None:
        while True:
            # The replica may be dead, or have put a socket in the place of a file.
            with contextlib.suppress(OSError):
                machine.sample(memory_bytes)
            time.sleep(1)

    if memory_bytes:
        keep_cached(Path(__file__), memory_bytes)  # An older kernel must fail the run.
    threading.Thread(target=sample_for_ever, daemon=True).start()


def report(machines: list[Machine], start: float, seconds: int, commits: int) -> dict[str, float]:
    """Prints what each has used, and gives the figures of the worst."""
    for machine in machines:
        took, loading = machine.between(0, start)
        _, used = machine.between(start, start + seconds)
        print(
            f"{machine.folder.name}: {machine.busy_percent(start, start + seconds):.0f}% busy;",
            f"peak GB: disk {machine.peak_disk_bytes / 1e9:.2f},",
            f"resident {machine.peak_resident_bytes / 1e9:.2f}; loading took {took:.0f} s,",
            f"{loading['all', 'cpu_ns'] / 1e9:.0f} CPU-s, {loading['all', 'wchar'] / 1e9:.1f} GB",
        )
        units = {"cpu_ns": 1e3, "syscr": 1, "read_bytes": 1e3, "wchar": 1e3}
        least_ns = used["all", "cpu_ns"] / 200
        cells = (
            name + " " + "/".join(f"{used[name, it] / units[it] / commits:.3g}" for it in units)
            for name in sorted({name for name, _ in used if used[name, "cpu_ns"] > least_ns})
        )
        print("  a commit's us/reads/KB from disk/KB written:", ", ".join(cells))
    window = min(seconds, BUSY_WINDOW_S)
    starts = [start + it for it in range(0, seconds - window + 1, window)]
    return {
        "busy %": max(it.busy_percent(at, at + window) for it in machines for at in starts),
        "disk GB": max(it.peak_disk_bytes for it in machines) / 1e9,
        "replica GiB": max(it.peak_resident_bytes for it in machines) / 2**30,
    }
