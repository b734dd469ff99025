"""`status --wait` succeeds while a refilled replica lacks its checkpoint or its change log.

An operator changes a partition's disks one after another, and waits with that command in between.
The recorded changes are then lost on all three. CONTROL=1 restarts the replicas on their old disks.
"""

import json
import shutil
import time

from common import CONTROL, Cluster, conclude, noise
from harness import word

cluster, value = Cluster(), noise(200_000).encode()
assert cluster.command("config", "--recording", "on").returncode == 0
for number in range(500):
    assert word(cluster.send("PUT", f"/v1/keys/{number % 10}", value[number:])) == "committed"
# Until the lane's log is trimmed, an empty replica would replay it, and have no gap.
time.sleep(25)
early = []
for name in cluster.replicas:
    cluster.kill(name)
    if not CONTROL:
        shutil.rmtree(f"{cluster.dir}/{name}")
    cluster.start(name)
    done = cluster.command("status", "--json", "--wait", "80", timeout=100)
    assert done.returncode == 0, done
    [counters] = [it["counters"] for it in json.loads(done.stdout)["nodes"] if it["name"] == name]
    if counters["change_log_has_gap"]:
        early.append(name)
conclude(bool(early), f"the wait ended before the change log was whole at {early or 'no replica'}")
