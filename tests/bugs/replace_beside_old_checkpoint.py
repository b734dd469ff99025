"""`lockstep replace` removes the only replicas that can replay, without `--accept-data-loss`.

The disk of rep-0-0 hangs, so it serves from memory and its stored checkpoint grows old. Its siblings' checkpoints let the log be trimmed
beyond it. Both siblings then stop, and are replaced, which the command allows since rep-0-0 serves. Then rep-0-0 restarts. A command
that waits instead is given the old machines back. Epochs are short, so that the replay window passes in seconds. Needs a C compiler.
"""
from stalls import *
from disk_mishaps import coins, pay_times, require

cluster = Faulty({"checkpoint_interval_s": 1, "epoch_interval_ms": 1}, hung_disks=True)
survivor, *siblings = cluster.replicas
pay_times(cluster, "ann", 1)
time.sleep(2)
cluster.hang_disk(survivor)
load = Stream(cluster, 900, trades(["bob"], ["eve"]))
time.sleep(2)
pay_times(cluster, "ann", 20)
paid_by, end = cluster.status("seq-0-0")["epoch"], time.time() + 90
while min(cluster.status(name)["durable_epoch"] for name in cluster.sequencers) <= paid_by:
    require(time.time() < end, "the log was not trimmed")
    time.sleep(0.5)
time.sleep(2)
load.stop()
print("the survivor:", {field: cluster.status(survivor).get(field) for field in ("serving", "epoch", "durable_epoch", "notes")})

cluster.kill(*siblings)
old_ports = dict(cluster.ports)
for at, name in enumerate(siblings):
    cluster.ports[name], log = PORT + 100 + 2 * at, open(f"{cluster.dir}/{name}.log", "a")
    cluster.processes[name] = subprocess.Popen([BINARY, "replace", name, "--host", "127.0.0.1", "--port", str(cluster.ports[name]), "--cluster",
                                                f"{cluster.dir}/cluster.toml", "--dir", f"{cluster.dir}/machine-{at}"], stdout=log, stderr=log)
time.sleep(8)
for name in siblings:
    if "serving" not in cluster.status(name):
        print(f"{name} was not replaced:", open(f"{cluster.dir}/{name}.log").read().strip().split("\n")[-2:])
        cluster.kill(name)
        cluster.ports[name] = old_ports[name]
replaced = [name for name in siblings if name in cluster.processes]
cluster.kill(survivor)
cluster.free_disk(survivor)
cluster.start(survivor, *set(siblings) - set(replaced))
found = coins(cluster, "ann", seconds=20)
conclude(found != 21, f"{len(replaced)} replicas were replaced with no flag; 21 payments were acknowledged, and a read finds {found}")
