"""`lockstep init` begins a second history after a power cut in which every volume fails to mount.

Each node says that its folder is empty, and the operator takes the cluster for new. What is then acknowledged
is gone once the volumes are back.
"""
from disk_mishaps import *

cluster = Cluster()
pay_times(cluster, "ann", 100)
power_cut(cluster)
unmount(cluster, *cluster.names)
shutil.rmtree(f"{cluster.dir}/founded", ignore_errors=True)  # The machines are new.
cluster.start(*cluster.names)
done = subprocess.run([BINARY, "init", "--endpoint", f"127.0.0.1:{PORT}"], capture_output=True, text=True)
print((done.stdout + done.stderr).strip())
is_founded = cluster.ready(*cluster.names, seconds=5)
require(is_founded or "refusing to found" in done.stderr, "init failed for another reason")
paid = 20 if is_founded else 0
pay_times(cluster, "ann", paid)

power_cut(cluster)
mount(cluster, *cluster.names)
cluster.start(*cluster.names)
found = coins(cluster, "ann", seconds=30)
require(found is not None, "the cluster did not come back")
conclude(found != 100 + paid, f"{100 + paid} payments were acknowledged, and a read finds {found}")
