"""A copy runs with `--trust-disk`, and the name then returns to a machine that has not rebooted.

The original gets no flag. The note in its machine's memory vouches for it, and the log forks.
"""
from disk_mishaps import *

cluster = Cluster()
first, second, third = cluster.sequencers
note = f"/dev/shm/lockstep-{cluster.id}-{first}"
pay_times(cluster, "ann", 1)
cluster.kill(first)
shutil.move(note, f"{cluster.dir}/note")
unmount(cluster, first)
shutil.copytree(f"{cluster.dir}/{first}.volume", f"{cluster.dir}/{first}")
cluster.spawn(first, "node", "--name", first, "--trust-disk", "--accept-data-loss")
require(cluster.ready(first, seconds=20), "seq-0-0 does not serve on the copy")
cluster.kill(second)
pay_times(cluster, "ann", 20)

cluster.kill(first, third)
cluster.forget_notes(first)
shutil.move(f"{cluster.dir}/note", note)
mount(cluster, first)
cluster.start(first, second)
found = coins(cluster, "ann", seconds=10)
if found is None and not exited(cluster):
    cluster.start(third)
    found = coins(cluster, "ann", seconds=30)
stopped = exited(cluster)
require(found is not None or stopped, "the cluster did not come back")
conclude(found != 21 or bool(stopped), f"21 payments were acknowledged, and a read finds {found}; these stopped: {stopped}")
