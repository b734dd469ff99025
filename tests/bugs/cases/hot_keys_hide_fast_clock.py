"""Beside hot keys, a leader's fast clock goes uncorrected, and an order is paid twice.

The epoch leader's clock runs twice as fast as the others'. Slow calls queue on three keys, so the
sequencers broadcast changes of health, and the leader counts each as a whole interval.
CONTROL=1 leaves those calls out.
"""

import mmap
import os
import random
import subprocess
import threading
import time

from common import CONTROL, Cluster, conclude, scratch
from harness import LOOPS_FOR_EVER, word

RETENTION_S, FAST = 120, "seq-0-0"
folder, source = scratch(), os.path.dirname(os.path.abspath(__file__)) + "/fast_clock.c"
subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{folder}/fast.so", source], check=True)
with open(f"{folder}/ahead", "w+b") as file:
    file.truncate(8)
    ahead = memoryview(mmap.mmap(file.fileno(), 8)).cast("q")


class OneFastClock(Cluster):
    def spawn(self, name, *arguments):
        if name == FAST:
            os.environ.update(LD_PRELOAD=f"{folder}/fast.so", CLOCK_AHEAD=f"{folder}/ahead")
        super().spawn(name, *arguments)
        os.environ.pop("LD_PRELOAD", None)


def pay():
    return cluster.update([{"key": "{ann}/coins", "add": 100}], id="{ann}order-17")


def hurry():
    began = time.monotonic()
    while True:
        ahead[0] = int(1e9 * (time.monotonic() - began))
        time.sleep(0.001)


def contend():
    while True:
        writes = [f"{{p{random.randrange(keys)}}}/c" for keys in (3, 3000)]
        call = {"procedure": "slow.run", "writes": writes, "timeout_ms": 2000}
        cluster.send("POST", "/v1/call", call, node="seq-0-1")
        time.sleep(0.03)


cluster = OneFastClock(2, settings=f"request_ttl_s = 60\nreceipt_retention_s = {RETENTION_S}")
assert word(cluster.send("PUT", "/v1/modules/slow", LOOPS_FOR_EVER)) == "committed"
began, first = time.monotonic(), pay()
assert word(first) == "committed", first
for work in [hurry] + [contend] * (0 if CONTROL else 40):
    threading.Thread(target=work, daemon=True).start()
while time.monotonic() - began < RETENTION_S - 10:
    again, elapsed = pay(), time.monotonic() - began
    if word(again) == "committed" and again["position"] != first["position"]:
        conclude(True, f"it was paid again after {elapsed:.0f} of {RETENTION_S} s")
    time.sleep(0.2)
conclude(False, "every repeat got the first answer")
