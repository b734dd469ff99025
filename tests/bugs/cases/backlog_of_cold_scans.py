"""A replica with a backlog of wide scans loads the cold rows of all of them, and passes its memory.

The budget is 512 MB, of which the cache has 64, and the partition has 270 MB of rows. One replica
is paused while its siblings run calls that each scan 20 inventories. It then works off the backlog.
With CONTROL=1 it is not paused.
"""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, Cluster, conclude, noise, word

PLAYERS, CALLS, SLOW, CACHE_MIB = 6000, 3000, "rep-0-0", 64
cluster = Cluster(settings="memory_mb = 512")


def scanner():
    """A module whose `run` scans the prefixes in its 20 arguments."""
    body = b"\0" + b"".join(b"\x41%c\x10\0\x1a" % it for it in range(1, 21)) + b"\x41\0\x0b"
    sections = {
        1: b"\1\x60\1\x7f\1\x7f",
        2: b"\1\x08lockstep\4scan\0\0",
        3: b"\1\0",
        7: b"\1\3run\0\1",
        10: bytes([1, len(body)]) + body,
    }
    return b"\0asm\1\0\0\0" + b"".join(bytes([kind, len(it)]) + it for kind, it in sections.items())


def commit(path, body):
    for _ in range(200):
        if (answer := word(cluster.send("POST", path, body))) == "committed":
            return
        time.sleep(0.1)
    raise AssertionError(answer)


def load(player):
    rows = [{"key": f"{{p{player}}}/{row}", "put": noise(900)} for row in range(50)]
    commit("/v1/update", {"mutations": rows})


def scan(_):
    bags = [f"{{p{player}}}/" for player in random.sample(range(PLAYERS), 20)]
    commit("/v1/call", {"procedure": "m.run", "args": bags, "read_prefixes": bags})


def status(name):
    return cluster.send("GET", "/v1/status", node=name)


with ThreadPoolExecutor(8) as callers:
    list(callers.map(load, range(PLAYERS)))
    assert word(cluster.send("PUT", "/v1/modules/m", scanner())) == "committed"
    cluster.restart_cold()
    cluster.signal(signal.SIGCONT if CONTROL else signal.SIGSTOP, SLOW)
    list(callers.map(scan, range(CALLS)))
goal, cached_mib, end = status("rep-0-1")["epoch"], 0, time.time() + 120
cluster.signal(signal.SIGCONT, SLOW)
while (now := status(SLOW)).get("epoch", 0) < goal:
    cached_mib = max(cached_mib, now.get("counters", {}).get("cache_bytes", 0) >> 20)
    assert time.time() < end, "the replica has not caught up"
    time.sleep(0.02)
assert not now["counters"].get("transfer_started"), "the replica has fetched state instead"
peak_mib = cluster.memory_mib(SLOW, "VmHWM")
conclude(
    cached_mib > 3 * CACHE_MIB or peak_mib > 512,
    f"the cache reached {cached_mib} MiB of {CACHE_MIB}, and the process {peak_mib} MiB of 512",
)
