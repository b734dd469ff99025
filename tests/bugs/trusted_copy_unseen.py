"""A copy runs with `--trust-disk` while a peer is down, and its original later meets only that peer.

Neither disk has changed since the copy was made, so this looks like a power cut in which the third
sequencer was lost. The operator should have discarded the original.
"""
from disk_mishaps import *
cluster = Cluster()
first, second, third = cluster.sequencers
pay_times(cluster, "ann", 1)
cluster.kill(first, second)
cluster.forget_notes(first)
unmount(cluster, first)
shutil.copytree(f"{cluster.dir}/{first}.volume", f"{cluster.dir}/{first}")
cluster.spawn(first, "node", "--name", first, "--trust-disk", "--accept-data-loss")
require(cluster.ready(first, seconds=20), "seq-0-0 does not serve on the copy")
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
