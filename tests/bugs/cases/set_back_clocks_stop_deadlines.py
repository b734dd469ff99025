"""Wall clocks that keep being set back slow log time down, so a copy runs long after its deadline.

Every monotonic clock is right. The sequencers' wall clocks are set back by 0.9 s once a second. A
write is held for 40 s after its `sent_after_ms`, and still runs. CONTROL=1 sets no clock.
CASE=drift takes fifty small steps a second, as if the wall clocks ran slow.
"""

import os
import subprocess
import time

from common import CONTROL, HERE, PORT, Cluster, conclude, scratch, word
from hosts import ask

HELD_S = 40
STEPS = 50 if os.environ.get("CASE") == "drift" else 1
folder = scratch()
library, behind = f"{folder}/clock.so", f"{folder}/behind"
subprocess.run(["cc", "-shared", "-fPIC", "-o", library, HERE + "/set_back_clock.c"], check=True)
open(behind, "w").close()
os.environ.update(LD_PRELOAD=library, BEHIND=behind)
cluster = Cluster()


def log_time_after(seconds):
    for _ in range(seconds * STEPS):
        os.truncate(behind, 0 if CONTROL else os.path.getsize(behind) + 900 // STEPS)
        time.sleep(1 / STEPS)
    return ask(PORT, "/v1/read", {"keys": ["a"]})["_time"]


sent, now = log_time_after(15), log_time_after(HELD_S)
answer = word(cluster.update([{"key": "a", "add": 1}], sent_after_ms=sent))
conclude(
    answer == "committed",
    f"after {HELD_S} s, log time has gained {now - sent} ms, and the held copy is {answer}",
)
