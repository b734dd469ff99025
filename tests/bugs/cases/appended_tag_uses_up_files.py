"""A tag that is only appended to keeps one more file open for each checkpoint.

To take two minutes and not hours, replicas may open 128 files, and a checkpoint comes every second.
CONTROL=1 writes the same rows under random keys of the tag.
"""

import os
import resource
import secrets
import time

from common import CONTROL, Cluster, conclude, noise, say, word

LIMIT, SECONDS = 128, 120


class Limited(Cluster):
    def spawn(self, name, *words):
        super().spawn(name, *words)
        if name in self.replicas:
            resource.prlimit(self.processes[name].pid, resource.RLIMIT_NOFILE, (LIMIT, LIMIT))


cluster = Limited(settings="checkpoint_interval_s = 1")
began, rows, most = time.time(), 0, 0
while time.time() < began + SECONDS and len(cluster.exited()) < 3:
    names = [secrets.token_hex(5) if CONTROL else f"{rows + at:010}" for at in range(15)]
    puts = [{"key": f"{{log}}/{it}", "put": noise(4000)} for it in names]
    rows += len(puts) * (word(cluster.update(puts, timeout_ms=1000)) == "committed")
    if not cluster.exited():
        most = max(most, len(os.listdir(f"/proc/{cluster.processes['rep-0-0'].pid}/fd")))
    time.sleep(0.1)
say(stopped := cluster.exited())
cluster.start(*stopped)
time.sleep(5 * bool(stopped))
conclude(
    stopped,
    f"with {rows * 4 // 1000} MB of rows, a replica had up to {most} files open, {len(stopped)} "
    f"stopped, and {len(cluster.exited())} stopped again after a restart",
)
