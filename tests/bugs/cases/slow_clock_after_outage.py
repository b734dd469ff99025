"""With one sequencer down, one clock that is behind keeps `now()` late after every outage.

seq-0-2 is dead. seq-0-1 is down for 20 s, and comes back with its clock a year behind. `now()`
goes on from where it stood. It should be refused until seq-0-2 is back, and then be right.
CONTROL=1 leaves the clock right. CASE=ahead sets it a year ahead.
"""

import os
import struct
import subprocess
import time

from common import CONTROL, SRC, Cluster, conclude, say, scratch, until, word
from steps_module import STEPS_MODULE, arguments

OUTAGE_S, YEAR_S = 20, 365 * 86400
folder = scratch()
source = f"{SRC}/tests/promises/clock/shift.c"
subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{folder}/shift.so", source], check=True)
with open(f"{folder}/shift", "wb") as file:
    sign = 0 if CONTROL else 1 if os.environ.get("CASE") == "ahead" else -1
    file.write(struct.pack("q", sign * YEAR_S))
cluster = Cluster()
assert word(cluster.send("PUT", "/v1/modules/m", STEPS_MODULE)) == "committed"


def call(procedure, args):
    return word(cluster.send("POST", "/v1/call", {"procedure": procedure, "args": args}))


def rows(key):
    return cluster.send("POST", "/v1/read", {"keys": [key]}).get("rows")


def lag_s():
    """0 if the call is refused the time, which right clocks never allow."""
    answers = {"committed"} if CONTROL else {"committed", "refused:clocks_disagree"}
    answer = until(lambda: answers & {call("m.mark", ["{a}/now"])}, 30)
    assert answer
    return time.time() - int(rows("{a}/now")[0]["value"]) / 1000 if "committed" in answer else 0


cluster.kill("seq-0-2")
time.sleep(2)
assert abs(lag_s()) < 2
due = time.time() + OUTAGE_S
assert (
    call("m.run", arguments([("timer", "mark", "{a}/rang", str(int(due * 1000)))])) == "committed"
)
cluster.kill("seq-0-1")
time.sleep(OUTAGE_S)
os.environ.update(LD_PRELOAD=f"{folder}/shift.so", CLOCK_SHIFT=f"{folder}/shift")
cluster.start("seq-0-1")
del os.environ["LD_PRELOAD"]
first = lag_s()
time.sleep(12)
last = lag_s()
say(cluster.command("status", text=True).stdout)
cluster.start("seq-0-2")
assert until(lambda: rows("{a}/rang"), 30), "the timer does not run beside two right clocks"
assert call("m.mark", ["{a}/now"]) == "committed" and abs(lag_s()) < 2
conclude(
    max(abs(first), abs(last)) > 5,
    f"now() is {first:.1f} s behind after the outage, and {last:.1f} s behind 12 s later",
)
