"""With a backup on, deleting every row of a full partition frees nothing.

Each replica has a volume of 96 MiB, and 16 MB of rows. Another file takes all but 3.9 MiB. Every
row is deleted, and each deletion commits. The checkpoint with the deletions also has their entries
for the change log, which may not go below the floor, so it is never stored. With CONTROL=1 there
is no backup. It needs `unshare`.
"""

import os
import time
from pathlib import Path

from common import CONTROL, conclude, noise, say, scratch, until, word
from volumes import Volumes

cluster = Volumes(96, settings="checkpoint_interval_s = 1")
batches = [[f"{{p{player}}}/{n}" for n in range(100)] for player in range(80)]


def commit(mutations):
    assert until(lambda: word(cluster.update(mutations)) == "committed", 30)


def free(name):
    disk = os.statvfs(f"{cluster.dir}/{name}")
    return disk.f_bavail * disk.f_frsize


for keys in batches:
    commit([{"key": key, "put": noise(2000)} for key in keys])
if not CONTROL:
    cluster.command("backup", "--to", f"{scratch()}/backup", check=True, timeout=30)
time.sleep(3)
for name in cluster.replicas:
    Path(f"{cluster.dir}/{name}/ballast").write_bytes(bytes(free(name) - (4000 << 10)))
assert until(lambda: cluster.pay("ann") == "refused:disk_full", 20)
for keys in batches:
    commit([{"key": key, "delete": True} for key in keys])
is_freed = until(lambda: min(map(free, cluster.replicas)) > 12 << 20, 35)
say([cluster.notes(name) for name in cluster.replicas])
conclude(
    not is_freed,
    f"with every row deleted, {[free(it) >> 10 for it in cluster.replicas]} KiB are free, "
    f"and a write is {cluster.pay('ann')}. Stopped: {cluster.exited()}",
)
