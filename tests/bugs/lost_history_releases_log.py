"""Replicas that stop with a fork first report their checkpoints, and the log drops what their backups need.

All but partition 0 is restored from a backup. Partition 0 has run further, and stops with a fork. The runbook says that its own
backup can then serve.
"""
from disk_mishaps import *

cluster = Cluster(partitions=2)
ann, bob = tag_on(0, 2), tag_on(1, 2)
witnesses = cluster.replicas[:3]
pay_times(cluster, ann, 5)
power_cut(cluster)
for name in cluster.names:
    shutil.copytree(f"{cluster.dir}/{name}", f"{cluster.dir}/{name}.volume")
cluster.start(*cluster.names)
require(cluster.ready(*cluster.names), "the cluster did not start again")
pay_times(cluster, ann, 20)
if "running" in sys.argv:
    # Until partition 0 has a checkpoint far beyond the backup.
    pay_times(cluster, ann, 500)
    reached, end = status(cluster, witnesses[0])["epoch"], time.time() + 60
    while any(int(status(cluster, name).get("durable_epoch") or 0) < int(reached) for name in witnesses):
        require(time.time() < end, "partition 0 made no checkpoint")
        time.sleep(0.2)
    cluster.kill(*cluster.sequencers, *cluster.replicas[3:])
    cluster.forget_notes("*")
else:
    for name in witnesses:
        cluster.processes[name].terminate()
        cluster.processes.pop(name).wait()
    power_cut(cluster)

mount(cluster, *cluster.sequencers, *cluster.replicas[3:])
for name in cluster.sequencers:
    cluster.spawn(name, "node", "--name", name, "--trust-disk", "--accept-data-loss")
    if "running" in sys.argv and name == cluster.sequencers[0]:
        # It hears the replicas before there is a new history.
        time.sleep(4)
cluster.start(*cluster.replicas[3:])
require(cluster.ready(*cluster.replicas[3:]), "the backup was not restored")
pay_times(cluster, bob, 200)

# As a supervisor would.
for attempt in range(5):
    if attempt or "running" not in sys.argv:
        cluster.start(*witnesses)
    end = time.time() + 60
    while any(cluster.processes[name].poll() is None for name in witnesses):
        require(time.time() < end, "partition 0 did not stop")
        time.sleep(0.1)
    pay_times(cluster, bob, 20)
time.sleep(3)

mount(cluster, *witnesses)
cluster.start(*witnesses)
found = coins(cluster, ann, seconds=30)
print("notes:", {name: status(cluster, name).get("notes") for name in witnesses})
conclude(found != 5, f"the backup holds 5 coins, and a read finds {found}")
