"""`--trust-disk` lets a folder vote although its name has since run on a copy of it.

seq-0-0 moves to a copy of its folder, and acknowledges 20 payments with seq-0-2 while seq-0-1 is down. After
a power cut it is back on the original, which nobody ever restored, so the operator's word is true. seq-0-2
is slow to come back. The cluster should wait for it.
"""
from disk_mishaps import *

cluster = Cluster()
first, second, third = cluster.sequencers
pay_times(cluster, "ann", 1)

cluster.kill(first)
cluster.forget_notes(first)
unmount(cluster, first)
shutil.copytree(f"{cluster.dir}/{first}.volume", f"{cluster.dir}/{first}")
cluster.start(first)
require(cluster.ready(first, seconds=20), "seq-0-0 does not serve on the copy")
cluster.kill(second)
pay_times(cluster, "ann", 20)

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
