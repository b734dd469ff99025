"""Before `upgrade finalise`, one fast clock lets an order be paid twice within its retention.

A cluster of 0.2.0 is given the new build. The epoch leader's monotonic clock then runs ten times as
fast as the others'. CONTROL=1 finalises first.
"""

import mmap
import os
import subprocess
import time

from common import BINARY, CONTROL, HERE, Cluster, conclude, harness, old, scratch
from harness import word

RETENTION_S, FAST = 120, "seq-0-0"
folder, source = scratch(), f"{HERE}/fast_clock.c"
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


harness.BINARY = old("40f6e8df")
cluster = OneFastClock(settings=f"request_ttl_s = 60\nreceipt_retention_s = {RETENTION_S}")
harness.BINARY = BINARY
cluster.kill(*cluster.names)
cluster.start(*cluster.names)
assert cluster.ready(*cluster.names)
if CONTROL:
    cluster.command("upgrade", "finalise", check=True)
began, first = time.monotonic(), pay()
assert word(first) == "committed", first
while (elapsed := time.monotonic() - began) < RETENTION_S / 3:
    ahead[0] = int(9e9 * elapsed)
    again = pay()
    if word(again) == "committed" and again["position"] != first["position"]:
        conclude(True, f"it was paid again after {elapsed:.0f} of {RETENTION_S} s")
conclude(False, "every repeat got the first answer")
