"""Two zones lose their disks, so most registrars have lost their records too.

The sequencers must not take an operator's word on the strength of one registrar. They must say so,
and the runbook's last resort must then bring the cluster back.
"""

import shutil
import time

from disk_mishaps import coins, pay_times, power_cut, require, status
from harness import Cluster, conclude

WORD = ("--trust-disk", "--accept-data-loss")

cluster = Cluster()
survivor, emptied, gone = cluster.sequencers
pay_times(cluster, "ann", 5)
time.sleep(1)
power_cut(cluster)
for name in (emptied, gone, *cluster.replicas[1:]):
    shutil.rmtree(f"{cluster.dir}/{name}")
for name in (survivor, emptied):
    cluster.spawn(name, "node", "--name", name, *WORD)
for name in cluster.replicas:
    cluster.spawn(name, "node", "--name", name)
early = coins(cluster, "ann", node=survivor, seconds=6)
notes = " ".join(status(cluster, survivor).get("notes", []))

second = cluster.replicas[1]
cluster.kill(second)
cluster.spawn(second, "node", "--name", second, *WORD)
found = coins(cluster, "ann", node=survivor, seconds=30)
require(found is not None, "the last resort did not bring the cluster back")
conclude(
    early is not None or "registrars" not in notes or found != 5,
    f"with one registrar a read found {early}, and with two it finds {found} of 5 payments",
)
