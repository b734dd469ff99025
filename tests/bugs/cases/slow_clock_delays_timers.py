"""While one sequencer is down, a follower's slow clock makes `now()` late.

The machine's wall clock and its monotonic clock both lose, as they do with a faulty oscillator. The
epoch leader's clocks are right. A call should be refused a time that is over 5 s late, and a timer
should run once the dead sequencer is back. CONTROL=1 leaves the third sequencer running.
"""

import mmap
import os
import re
import struct
import subprocess
import time

from common import CONTROL, HERE, SRC, Cluster, conclude, scratch, until, word
from steps_module import STEPS_MODULE, arguments

LOSS, DELAY_S = 0.4, 25
folder, files = scratch(), {}
for source in (f"{HERE}/fast_clock.c", f"{SRC}/tests/promises/clock/shift.c"):
    library = f"{folder}/{os.path.basename(source)}.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)


class Clocked(Cluster):
    def spawn(self, name, *words):
        os.environ["LD_PRELOAD"] = f"{folder}/fast_clock.c.so:{folder}/shift.c.so"
        for variable in ("CLOCK_AHEAD", "CLOCK_SHIFT"):
            os.environ[variable] = f"{folder}/{name}.{variable}"
            with open(os.environ[variable], "w+b", buffering=0) as file:
                file.write(bytes(8))
                files[name, variable] = mmap.mmap(file.fileno(), 8)
        super().spawn(name, *words)
        del os.environ["LD_PRELOAD"]


cluster = Clocked()
assert word(cluster.send("PUT", "/v1/modules/m", STEPS_MODULE)) == "committed"
time.sleep(3)
leader = re.search(r"led by (seq-0-\d)", cluster.command("status", text=True).stdout)[1]
slow, third = (name for name in cluster.sequencers if name != leader)
if not CONTROL:
    cluster.kill(third)
began = time.time()
steps = arguments([("timer", "mark", "{a}/rang", str(int((began + DELAY_S) * 1000)))])
answer = cluster.send("POST", "/v1/call", {"procedure": "m.run", "args": steps}, leader)
assert word(answer) == "committed"


def rows(key):
    return cluster.send("POST", "/v1/read", {"keys": [key]}, leader).get("rows")


lag_s = 0.0
while (sent := time.time()) < began + DELAY_S:
    lost = LOSS * (sent - began)
    files[slow, "CLOCK_AHEAD"][:] = struct.pack("q", -int(lost * 1e9))
    files[slow, "CLOCK_SHIFT"][:] = struct.pack("q", -int(lost))
    answer = cluster.send("POST", "/v1/call", {"procedure": "m.mark", "args": ["{a}/now"]}, leader)
    if word(answer) == "committed":
        lag_s = max(lag_s, sent - int(rows("{a}/now")[0]["value"]) / 1000)
    time.sleep(0.02)
assert cluster.send("GET", "/v1/status", node=leader)["epoch_leader"]
if not CONTROL:
    cluster.start(third)
assert until(lambda: rows("{a}/rang"), 30), "the timer does not run beside two right clocks"
# The leader's own reading is up to two broadcasts old.
conclude(lag_s > 5.5, f"now() was up to {lag_s:.1f} s late")
