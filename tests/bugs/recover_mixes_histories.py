"""`lockstep recover` takes a former cluster's log for this one's.

A cluster is built afresh from its old cluster file. After a power cut, one sequencer starts on the former cluster's folder, whose
log is longer, and one stays away. `recover` compares positions, finds nothing wrong, and lets the former log lead.
If the terms differ, it blames a good disk instead.
"""
from disk_mishaps import *

cluster = Cluster()
stranger, away = "seq-0-2", "seq-0-1"
pay_times(cluster, "old", 200)
power_cut(cluster)
unmount(cluster, *cluster.names)
shutil.copy(f"{cluster.dir}/cluster.toml", f"{cluster.dir}/former.toml")
forget_founding(cluster)
cluster.start(*cluster.names)
cluster.found()
require(cluster.ready(*cluster.names), "the second cluster did not start")
pay_times(cluster, "ann", 20)

power_cut(cluster)
mount(cluster, stranger)
cluster.start(*[name for name in cluster.names if name not in (away, stranger)])
cluster.spawn(stranger, "node", "--name", stranger, "--cluster", f"{cluster.dir}/former.toml")
time.sleep(3)
done = subprocess.run([BINARY, "recover", "--accept-data-loss", "--timeout", "10", "--endpoint", f"127.0.0.1:{PORT}"],
                      capture_output=True, text=True)
said = (done.stdout + done.stderr).strip()
print(said)
print("a read finds", coins(cluster, "ann", seconds=3), "of 20 payments")
deeds = {"ASSUME": "vouched for the logs of two clusters", "provably": "took one cluster's log for proof against the other's"}
deed = next((deed for words, deed in deeds.items() if words in said), None)
require(deed or "different foundings" in said, "recover refused for another reason")
conclude(bool(deed), "recover " + (deed or "named the two foundings, and changed nothing"))
