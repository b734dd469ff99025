"""A full partition that sends rows to another stays full after its rows are deleted.

There are two partitions, on volumes of 96 MiB. Another file takes all but 3.9 MiB of each. All
but two rows are deleted, while a client reads those two, of 222 KB and on different partitions,
five times a second. The checkpoint with the deletions also has the rows that were sent, which may
not go below the floor, so it is never stored. With CONTROL=1 nobody reads. It needs `unshare`.
"""

import os
import threading
import time
from pathlib import Path

from common import CONTROL, conclude, noise, say, until, word
from harness import tag_on
from volumes import Volumes

cluster = Volumes(96, 2, settings="checkpoint_interval_s = 1")
batches = [[f"{{p{player}}}/{n}" for n in range(100)] for player in range(180)]
maps = [f"{{{tag_on(partition, 2)}}}/map" for partition in range(2)]


def read():
    while not CONTROL:
        cluster.send("POST", "/v1/read", {"keys": maps, "timeout_ms": 1000})
        time.sleep(0.2)


def commit(mutations):
    assert until(lambda: word(cluster.update(mutations)) == "committed", 30)


def free(name):
    disk = os.statvfs(f"{cluster.dir}/{name}")
    return disk.f_bavail * disk.f_frsize


for keys in batches:
    commit([{"key": key, "put": noise(2000)} for key in keys])
commit([{"key": key, "put": noise(222_000)} for key in maps])
time.sleep(3)
for name in cluster.replicas:
    Path(f"{cluster.dir}/{name}/ballast").write_bytes(bytes(free(name) - (4000 << 10)))
assert until(lambda: cluster.pay("ann") == "refused:disk_full", 20)
threading.Thread(target=read, daemon=True).start()
for keys in batches:
    commit([{"key": key, "delete": True} for key in keys])
is_freed = until(lambda: min(map(free, cluster.replicas)) > 12 << 20, 35)
say([cluster.notes(name) for name in cluster.replicas])
conclude(
    not is_freed,
    f"after the deletions, {[free(it) >> 10 for it in cluster.replicas]} KiB are free, "
    f"and a write is {cluster.pay('ann')}. Stopped: {cluster.exited()}",
)
