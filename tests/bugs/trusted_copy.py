"""A copy that `--trust-disk` vouches for must enrol, so that its original is outdated.

This is `trusted_original.py` with the flag given to the copy too. The operator then vouches for the
original as well, which the documents take to be safe, since that folder was never restored.
"""
from disk_mishaps import *
cluster = Cluster()
first, second, third = cluster.sequencers
pay_times(cluster, "ann", 1)
cluster.kill(first)
cluster.forget_notes(first)
unmount(cluster, first)
shutil.copytree(f"{cluster.dir}/{first}.volume", f"{cluster.dir}/{first}")
cluster.spawn(first, "node", "--name", first, "--trust-disk", "--accept-data-loss")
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
