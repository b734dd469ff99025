"""A bit flips in a procedure's code in one replica's memory, and callers get its wrong result.

CASE=repaired counts only the calls after the replica has repaired itself. With CASE=lent the
procedure writes its number, and the row is read through another partition. A sequencer is dead, so
two replicas there take the same copy of the loan. CONTROL=1 flips nothing.
"""

import os
import re
import signal
import time

from common import CONTROL, Cluster, conclude, until
from harness import tag_on, word

NUMBER, VICTIM = 731649205817, "rep-0-0"
IS_LENT = os.environ.get("CASE") == "lent"


def module():
    """Its procedure `run` returns print_number(NUMBER), or adds NUMBER to its first argument."""

    def part(kind, data):
        return bytes([kind, len(data)]) + data

    number = bytes(NUMBER >> shift & 127 | 128 for shift in range(0, 42, 7)) + b"\0"
    kind, name, body = b"\1\x7e\1\x7f", b"\x0cprint_number", b"\x42" + number + b"\x10\0"
    if IS_LENT:
        kind, name, body = b"\2\x7f\x7e\1\x7e", b"\3add", b"\x41\1" + body + b"\x1a\x41\0"
    return (
        b"\0asm\1\0\0\0"
        + part(1, b"\2\x60" + kind + b"\x60\1\x7f\1\x7f")
        + part(2, b"\1\x08lockstep" + name + b"\0\0")
        + part(3, b"\1\1")
        + part(7, b"\1\3run\0\1")
        + part(10, part(1, b"\0" + body + b"\x0b"))
    )


def call():
    if IS_LENT:
        key, other = (f"{{{tag_on(it, 2)}}}/{time.time_ns()}" for it in (0, 1))
        cluster.send("POST", "/v1/call", {"procedure": "price.run", "args": [key], "writes": [key]})
        read = cluster.send("POST", "/v1/read", {"keys": [key, other, other + "a", other + "b"]})
        return {"result": read["rows"][0]["value"]} if read.get("rows") else {}
    return cluster.send("POST", "/v1/call", {"procedure": "price.run", "reads": ["{a}/x"]})


def has_repaired_itself():
    with open(f"{cluster.dir}/{VICTIM}.log") as log:
        return re.search("results differed.*restored the checkpoint", log.read(), re.S)


cluster = Cluster(partitions=1 + IS_LENT)
if IS_LENT:
    cluster.kill("seq-0-2", "rep-0-2")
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
