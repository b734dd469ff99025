"""A burst of large writes fills small disks so far that no compaction fits, and checkpoints then wait for ever.

Twelve callers each add 4,000 rows with long keys at a time. What is admitted before the replicas say that they have no room
is more than the margin. The script then grows the volumes. It needs `unshare`, since it mounts in a namespace of its own.
"""
import os, sys

if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})

from concurrent.futures import ThreadPoolExecutor

from disk_mishaps import *

DISK_BYTES, KEY_BYTES, ROWS, CALLERS = 85 << 20, 900, 4000, 12


class SmallDisks(Tuned):
    def start(self, *names):
        for name in self.replicas if len(names) > 3 else []:
            os.mkdir(f"{self.dir}/{name}")
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "disk", f"{self.dir}/{name}"], check=True)
        super().start(*names)

    def close(self):
        self.kill(*list(self.processes))
        for name in self.replicas:
            subprocess.run(["umount", f"{self.dir}/{name}"])
        super().close()


def write(caller):
    while time.time() < end and not exited(cluster):
        rows = [{"key": "{t%d}" % caller + secrets.token_hex(KEY_BYTES // 2), "put": "x"} for _ in range(ROWS)]
        answer = cluster.send("POST", "/v1/update", {"mutations": rows, "timeout_ms": 10_000}, cluster.sequencers[caller % 3])
        if word(answer) != "committed":
            time.sleep(0.5)


def lacks_room_to_compact(name):
    """Its checkpoints, which are due every second, then stop."""
    durable = status(cluster, name).get("durable_epoch")
    time.sleep(3)
    return status(cluster, name).get("durable_epoch") == durable


cluster = SmallDisks({"checkpoint_interval_s": 1})
pay_times(cluster, "ann", 1)
end = time.time() + 10
with ThreadPoolExecutor(CALLERS) as callers:
    list(callers.map(write, range(CALLERS)))
time.sleep(3)
stuck = list(filter(lacks_room_to_compact, cluster.replicas))
stopped, before = list(exited(cluster)), cluster.pay("ann")
for name in cluster.replicas:
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"remount,size={8 * DISK_BYTES}", "disk", f"{cluster.dir}/{name}"], check=True)
Tuned.start(cluster, *stopped)
end = time.time() + 60
while (after := cluster.pay("ann")) != "committed" and time.time() < end:
    time.sleep(0.2)
conclude(bool(stuck or stopped), f"no room to compact: {stuck}; stopped: {stopped}; a payment is {before}, and on grown volumes {after}")
