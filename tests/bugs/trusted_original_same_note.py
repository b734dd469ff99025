"""A copy takes over with no reboot, and `--trust-disk` later lets its original vote.

This is `trusted_original.py`, except that the note stays and vouches for the copy, which so need not enrol.
"""
from disk_mishaps import *

cluster = Cluster()
first, second, third = cluster.sequencers
pay_times(cluster, "ann", 1)

cluster.kill(first)
unmount(cluster, first)
shutil.copytree(f"{cluster.dir}/{first}.volume", f"{cluster.dir}/{first}")
cluster.start(first)
require(cluster.ready(first, seconds=20), "seq-0-0 does not serve on the copy")
# Both peers hear from the copy: while the third is down, the second commits with it.
cluster.kill(third)
pay_times(cluster, "ann", 1)
cluster.start(third)
require(cluster.ready(third, seconds=20), "seq-0-2 does not serve again")
cluster.kill(second)
pay_times(cluster, "ann", 19)

power_cut(cluster)
mount(cluster, first)
for name in (first, second):
    cluster.spawn(name, "node", "--name", name, "--trust-disk", "--accept-data-loss")
cluster.start(*cluster.replicas)
found = coins(cluster, "ann", seconds=10)
if found is None:
    cluster.start(third)
    found = coins(cluster, "ann", seconds=30)
require(found is not None, "the cluster did not come back")
conclude(found != 21, f"21 payments were acknowledged, and a read finds {found}")
