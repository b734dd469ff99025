"""Prints what this machine has spent so far, as a line of JSON for each period."""

import argparse
import json
import os
import shutil
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

from ask import get

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
NAP_S = 0.002
STATUS_FIELDS = ("lane_leader", "epoch_leader", "epoch_voter", "stage_times", "load", "counters")


def machine_totals() -> Counter[str]:
    """Seconds in each state of the processors, and bytes sent."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    per_second = os.sysconf("SC_CLK_TCK")
    totals: Counter[Any] = Counter()
    totals.update(
        {state: int(it) / per_second for state, it in zip(CPU_STATES, ticks, strict=False)}
    )
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, counts = line.split(":")
        totals[f"sent {name.strip()}"] = int(counts.split()[8])
    return totals


def thread_totals(pids: Path) -> Counter[str]:
    """For each role and name of thread, the nanoseconds on a core and waiting for one."""
    totals: Counter[str] = Counter()
    for file in pids.glob("*-*.pid"):
        with suppress(OSError):  # A node or a thread may end at any time.
            pid = file.read_text().strip()
            for task in Path("/proc", pid, "task").iterdir():
                thread = "loop" if task.name == pid else (task / "comm").read_text().strip()
                name = f"{file.name[:3]} {thread}"
                ran, waited, _ = map(int, (task / "schedstat").read_text().split())
                totals.update({f"ran {name}": ran, f"waited {name}": waited})
    return totals


def levels(pids: Path) -> dict[str, int]:
    """The bytes that the nodes have in memory, and that are used on their disk."""
    pages = 0
    for file in pids.glob("*-*.pid"):
        with suppress(OSError):
            pages += int(Path("/proc", file.read_text().strip(), "statm").read_text().split()[1])
    return {"memory": pages * os.sysconf("SC_PAGE_SIZE"), "disk": shutil.disk_usage(pids).used}


def sequencer_status(api: str) -> dict[str, Any]:
    with suppress(OSError):
        status = json.loads(get(api, "/v1/status"))
        return {field: status[field] for field in STATUS_FIELDS}
    return {}


def lateness_ms(until: float) -> list[float]:
    """How late an idle thread wakes, which shows the machine's stalls."""
    late = []
    while (began := time.monotonic()) < until:
        time.sleep(NAP_S)
        late.append(round(1000 * (time.monotonic() - began - NAP_S), 2))
    return late


def main() -> None:
    flags = argparse.ArgumentParser(description=__doc__)
    flags.add_argument("--seconds", type=int, required=True)
    flags.add_argument(
        "--every", type=int, default=1, help="seconds, of which it naps for the last"
    )
    flags.add_argument("--api", help="the address of this machine's sequencer")
    flags.add_argument("--pids", type=Path, help="a folder with NAME.pid for each node")
    args = flags.parse_args()
    began = time.monotonic()
    for second in range(args.every, args.seconds + 1, args.every):
        time.sleep(max(0, began + second - 1 - time.monotonic()))
        reading = {
            "late_ms": lateness_ms(began + second),
            "time": time.time(),
            "cores": os.cpu_count(),
            "machine": machine_totals(),
            "levels": levels(args.pids) if args.pids else {},
            "threads": thread_totals(args.pids) if args.pids else {},
            "sequencer": sequencer_status(args.api) if args.api else {},
        }
        print(json.dumps(reading, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
