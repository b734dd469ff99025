"""A replica that has run a lost history joins the new one, if it stays away until the log has been trimmed.

A coin moves from partition 1 to partition 0. Then all but partition 0 is restored from an earlier backup, with
`--trust-disk --accept-data-loss`. Partition 0 is promised to stop with a fork. It returns once it has been copied forward.
"""
import urllib.request
from disk_mishaps import *

cluster = Cluster(partitions=2)
ann, bob = tag_on(0, 2), tag_on(1, 2)
witnesses = cluster.replicas[:3]
restored = [name for name in cluster.names if name not in witnesses]
pay_times(cluster, bob, 1)
power_cut(cluster)
for name in restored:
    shutil.copytree(f"{cluster.dir}/{name}", f"{cluster.dir}/{name}.volume")
cluster.start(*cluster.names)
require(cluster.ready(*cluster.names), "the cluster did not start again")
if "branched" in sys.argv:
    pay_times(cluster, tag_on(1, 2, "u"), 20)
    power_cut(cluster)
    cluster.start(*cluster.names)
    require(cluster.ready(*cluster.names), "the cluster did not start after the second power cut")

move = {"mutations": [{"key": "{%s}/coins" % bob, "add": -1}, {"key": "{%s}/coins" % ann, "add": 1}]}
require(word(cluster.send("POST", "/v1/update", move)) == "committed", "the coin did not move")
time.sleep(1)
for name in witnesses:
    cluster.processes[name].terminate()
    cluster.processes.pop(name).wait()
power_cut(cluster)
mount(cluster, *restored)
for name in cluster.sequencers:
    cluster.spawn(name, "node", "--name", name, "--trust-disk", "--accept-data-loss")
cluster.start(*cluster.replicas[3:])
require(coins(cluster, bob, seconds=60) == 1, "the backup was not restored")


def copies():
    pages = (urllib.request.urlopen(f"http://127.0.0.1:{cluster.ports[name]}/metrics").read().decode() for name in cluster.sequencers)
    return sum(float(line.split()[-1]) for page in pages for line in page.split("\n") if "copied_forward" in line and line[0] != "#")


other, end = tag_on(1, 2, "u"), time.time() + 400
while not copies():
    require(time.time() < end, "partition 0 was not copied forward")
    pay_times(cluster, other, 100)
pay_times(cluster, other, 500)

cluster.start(*witnesses)
found = coins(cluster, ann, seconds=10)
stopped = exited(cluster)
print("ann has", found, "and bob", coins(cluster, bob), stopped)
require(found == 1 or all("forked" in stopped.get(name, "") for name in witnesses), "partition 0 neither served nor stopped with a fork")
conclude(found == 1, "both have the one coin" if found else "partition 0 stopped with a fork")
