"""One token that may write fills all three disks of a partition, and stops it for every token.

No quota counts what a token stores. Each replica gets a file system of 64 MiB, and one token writes new rows until a replica stops or
it has offered four times that. The script needs `unshare`, since it mounts in a namespace of its own.
"""
import os, sys

if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"})

from disk_mishaps import *

DISK_BYTES, ROW_BYTES = 64 << 20, 200_000


class SmallDisks(Tuned):
    def start(self, *names):
        for name in self.replicas:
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
for number in range(4 * DISK_BYTES // ROW_BYTES):
    if len(exited(cluster)) == len(cluster.replicas):
        break
    answers[word(cluster.send("PUT", f"/v1/keys/hoard{number}?timeout_ms=1000", os.urandom(ROW_BYTES), token=hoarder))] += 1
require(answers["committed"] > 10, f"the token could not write: {dict(answers)}")
time.sleep(3)
stopped = exited(cluster)
print(dict(answers), stopped)
conclude(bool(stopped), f"{len(stopped)} of 3 replicas stopped, and another token's payment is {cluster.pay('ann')}")
