"""A bit flips in a procedure's code in one replica's memory, and callers get its wrong result.

The first replica to answer is believed. CASE=repaired counts only the calls after the replica has
repaired itself. CONTROL=1 flips nothing.
"""

import os
import re
import signal
import time

from common import CONTROL, Cluster, conclude, until
from harness import word

NUMBER, VICTIM = 731649205817, "rep-0-0"


def module():
    """Its procedure `run` returns print_number(NUMBER)."""

    def part(kind, data):
        return bytes([kind, len(data)]) + data

    number = bytes(NUMBER >> shift & 127 | 128 for shift in range(0, 42, 7)) + b"\0"
    return (
        b"\0asm\1\0\0\0"
        + part(1, b"\2\x60\1\x7e\1\x7f\x60\1\x7f\1\x7f")
        + part(2, b"\1\x08lockstep\x0cprint_number\0\0")
        + part(3, b"\1\1")
        + part(7, b"\1\3run\0\1")
        + part(10, part(1, b"\0\x42" + number + b"\x10\0\x0b"))
    )


def call():
    return cluster.send("POST", "/v1/call", {"procedure": "price.run", "reads": ["{a}/x"]})


def has_repaired_itself():
    with open(f"{cluster.dir}/{VICTIM}.log") as log:
        return re.search("results differed.*restored the checkpoint", log.read(), re.S)


cluster = Cluster()
assert word(cluster.send("PUT", "/v1/modules/price", module())) == "committed"
assert call()["result"] == str(NUMBER)
time.sleep(2)
pid, flips = cluster.processes[VICTIM].pid, 0
honest, changed = (it.to_bytes(8, "little") for it in (NUMBER, NUMBER ^ (0 if CONTROL else 2)))
cluster.signal(signal.SIGSTOP, VICTIM)
with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory, open(f"/proc/{pid}/maps") as maps:
    for first, last in re.findall(r"^(\w+)-(\w+) r(?:w-|-x)p", maps.read(), re.M):
        for at in range(int(first, 16), int(last, 16), 1 << 24):
            data = os.pread(memory.fileno(), min(1 << 24, int(last, 16) - at), at)
            for found in re.finditer(re.escape(honest), data):
                flips += os.pwrite(memory.fileno(), changed, at + found.start()) > 0
cluster.signal(signal.SIGCONT, VICTIM)
assert flips and cluster.ready(VICTIM)
time.sleep(2)
if os.environ.get("CASE") == "repaired" and not CONTROL:
    assert until(lambda: call() and has_repaired_itself(), 30)
wrong = [it for it in (call().get("result") for _ in range(500)) if it == str(NUMBER ^ 2)]
conclude(bool(wrong), f"{len(wrong)} of 500 calls committed with a wrong result")
