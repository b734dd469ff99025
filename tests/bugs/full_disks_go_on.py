"""A partition whose disks are full says why it refuses, and can be read, steered and cleared.

The set-up is that of token_fills_disks.py, but eight callers write at once. When they are refused, the replicas restart, and an
administrator deletes the rows. Writes must then commit again with no other help.
"""
import os, sys

if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})

from concurrent.futures import ThreadPoolExecutor

from disk_mishaps import *

DISK_BYTES, ROW_BYTES = 64 << 20, 200_000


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


cluster = SmallDisks({"checkpoint_interval_s": 1}, secure=True)
hoarder, answers = cluster.grant("hoarder", "admin"), Counter()
pay_times(cluster, "ann", 1)
keys = [f"hoard{number}" for number in range(4 * DISK_BYTES // ROW_BYTES)]


def put(key):
    return word(cluster.send("PUT", f"/v1/keys/{key}?timeout_ms=3000", os.urandom(ROW_BYTES), token=hoarder))


def delete(key):
    return word(cluster.send("POST", "/v1/update", {"mutations": [{"key": key, "delete": True}]}))


def soon(holds, seconds=60):
    end = time.time() + seconds
    while not holds():
        if time.time() > end or exited(cluster):
            return False
        time.sleep(0.5)
    return True


with ThreadPoolExecutor(8) as callers:
    answers.update(callers.map(lambda key: "stopped" if exited(cluster) else put(key), keys))
    print(dict(answers))
    time.sleep(6)
    if exited(cluster):
        conclude(True, f"replicas stopped: {exited(cluster)}")
    require(answers["committed"] > 10, "the token could not write")
    cluster.kill(*cluster.replicas)
    cluster.start(*cluster.replicas)
    held = {"the reason is true": answers["refused:disk_full"] > 0, "reads go on": coins(cluster, "ann") == 1,
            "tokens can be made": bool(cluster.grant("late", "admin")),
            "deletions go on": all(callers.map(lambda key: soon(lambda: delete(key) == "committed"), keys))}
held["the room comes back"] = soon(lambda: all(put(f"again{number}") == "committed" for number in range(50)))
conclude(not all(held.values()), str(held))
