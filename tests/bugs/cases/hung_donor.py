"""A replica that needs a sibling's state asks the same hung donor for ever, beside a sound one.

The disk of a replica that trails hangs, and it serves from memory. Another replica then comes back
on an empty folder. The third is sound, so the empty one must catch up from it within 40 s.
CONTROL=1 leaves the disk alone. It needs `cc`.
"""

import os
import re
import shutil
import subprocess
import threading
import time
from collections import Counter

from common import CONTROL, HERE, Cluster, conclude, say, scratch, until

folder = scratch()
shim = f"{folder}/hung_disk.so"
subprocess.run(["cc", "-shared", "-fPIC", f"{HERE}/hung_disk.c", "-o", shim, "-ldl"], check=True)


class Hanging(Cluster):
    def spawn(self, name, *arguments):
        os.environ.update(LD_PRELOAD=shim, STALL_FILE=f"{folder}/{name}")
        super().spawn(name, *arguments)
        del os.environ["LD_PRELOAD"]


def status(name):
    return cluster.send("GET", "/v1/status", node=name, patience=2)


def pay():
    while True:
        cluster.pay("ann")
        time.sleep(0.05)


cluster = Hanging(settings="checkpoint_interval_s = 2")
threading.Thread(target=pay, daemon=True).start()
# The logs must have been trimmed, or an empty replica would simply replay them.
assert until(lambda: all(status(it).get("durable_epoch", 0) > 50 for it in cluster.sequencers), 60)
time.sleep(4)
cluster.command("status", "--wait", "30", check=True)
leader = next(it for it in cluster.sequencers if status(it).get("lane_leader"))
active, hung, emptied = (f"rep-0-{(int(leader[-1]) + step) % 3}" for step in range(3))
if not CONTROL:
    open(f"{folder}/{hung}", "w").close()
cluster.kill(emptied)
shutil.rmtree(f"{cluster.dir}/{emptied}")
cluster.start(emptied)
say(f"{active} is active, {hung} trails, and {emptied} starts on an empty folder")
serves = cluster.ready(emptied, seconds=40)
donors = Counter(re.findall(r"donor=(rep-\d+-\d)", cluster.log(emptied)))
assert status(active).get("serving") and not cluster.exited(), "the sound sibling has stopped"
assert donors, "it needed no transfer"
conclude(
    not serves,
    f"beside the sound {active}, {emptied} {'serves' if serves else 'has no state after 40 s'}. "
    f"Its log names the donors {dict(donors)}",
)
