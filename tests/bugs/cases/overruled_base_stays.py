"""A base that a lone replica took of a wrong row stays in the backup after the repair.

Two replicas are down, and a bit flips in the third's code, so it computes a wrong amount. The
partition then has no more writes, and the backup renews its base. The siblings return, the replica
is repaired, its segments are written again, and status is healthy. But no restore works.
With CONTROL=1 no base is due meanwhile. It needs the right to write a child's memory.
"""

import os
import re
import time

from common import CONTROL, Cluster, conclude, lockstep, say, scratch, until, word
from flips import NUMBER, flip, module, pay, restored_amounts


def amounts():
    found = cluster.send("POST", "/v1/read", {"prefixes": ["{ann}/"]}).get("rows", [])
    return {it["value"] for it in found}


def bases():
    return cluster.log("rep-0-0").count("has a new base")


cluster, backup = Cluster(settings="memory_mb = 512"), scratch() + "/backup"
assert word(cluster.send("PUT", "/v1/modules/price", module())) == "committed"
assert until(lambda: pay(cluster, "{warm}/coins") == "committed", 10)
retention = "1h" if CONTROL else "40s"
assert not cluster.command("backup", "--to", backup, "--retention", retention).returncode
cluster.kill("rep-0-1", "rep-0-2")
time.sleep(3)
assert until(lambda: pay(cluster, "{warm}/coins") == "committed", 10)
flip(cluster, "rep-0-0")
assert pay(cluster, "{ann}/coins") == "committed" and amounts() != {str(NUMBER)}
if not CONTROL:
    earlier = bases()
    assert until(lambda: bases() > earlier, 60)
time.sleep(3)
cluster.start("rep-0-1", "rep-0-2")
assert until(lambda: "outvoted" in cluster.log("rep-0-0") or amounts() == {str(NUMBER)}, 30)
assert until(lambda: not cluster.command("verify").returncode, 60)
assert not cluster.command("status", "--wait").returncode and amounts() == {str(NUMBER)}
time.sleep(10)
quiet = restored_amounts(backup)
say("--check exits", lockstep("backup", "--check", backup, check=False).returncode)
assert pay(cluster, "{warm}/coins") == "committed"
time.sleep(8)
later = restored_amounts(backup)
say(cluster.command("status", text=True).stdout.splitlines()[0])
say("bases:", sorted(os.listdir(backup + "/bases/0")))
logs = "".join(map(cluster.log, cluster.replicas))
say(re.findall("a repair has overruled.*", logs))
conclude(
    quiet != {str(NUMBER)} or later != quiet,
    f"the cluster has {NUMBER}. A restore gives {quiet or 'an error'}, and after one more write "
    f"{later or 'an error'}",
)
