"""While one sequencer is down, the epoch leader's fast clock makes a timer run early.

The machine's wall clock and its monotonic clock both gain, as they do with a faulty oscillator. The
timer should wait, and run once the dead sequencer is back.
CONTROL=1 leaves the third sequencer running.
"""

import mmap
import os
import re
import struct
import subprocess
import time

from common import CONTROL, HERE, SRC, Cluster, conclude, scratch, word
from steps_module import STEPS_MODULE, arguments

GAIN, DELAY_S = 0.2, 60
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
dead = [] if CONTROL else [next(name for name in cluster.sequencers if name != leader)]
cluster.kill(*dead)
began = time.time()
steps = arguments([("timer", "mark", "{a}/rang", str(int((began + DELAY_S) * 1000)))])
answer = cluster.send("POST", "/v1/call", {"procedure": "m.run", "args": steps}, leader)
assert word(answer) == "committed"
while not cluster.send("POST", "/v1/read", {"keys": ["{a}/rang"]}, leader).get("rows"):
    assert time.time() < began + 2 * DELAY_S
    if dead and time.time() > began + DELAY_S:
        cluster.start(dead.pop())
    gained = GAIN * (time.time() - began)
    files[leader, "CLOCK_AHEAD"][:] = struct.pack("q", int(gained * 1e9))
    files[leader, "CLOCK_SHIFT"][:] = struct.pack("q", int(gained))
    time.sleep(0.02)
took = time.time() - began
conclude(took < DELAY_S - 2, f"a timer of {DELAY_S} s ran after {took:.1f} s")
