"""A partition whose newest rows do not fit on its disks cannot be emptied by deleting older ones.

Each replica has a volume of 96 MiB, and 16 MB of stored rows. Just after a checkpoint, another file
takes all but 3.9 MiB, and one more update writes 6 MB. The 16 MB are then deleted. A checkpoint is
atomic, so the deletions cannot be stored without the new rows, which do not fit before the old ones
are gone. With CONTROL=1 the new rows are deleted too. With CASE=two one replica is down. It needs
`unshare`.
"""

import os
from pathlib import Path

from common import CONTROL, conclude, noise, until, word
from volumes import Volumes

cluster = Volumes(96, settings="checkpoint_interval_s = 5")
old = [[f"{{p{player}}}/{n}" for n in range(10)] for player in range(8)]
new = [f"{{ann}}/{n}" for n in range(30)]


def commit(keys, **change):
    mutations = [{"key": key, **change} for key in keys]
    assert until(lambda: word(cluster.update(mutations)) == "committed", 30)


def free(name):
    disk = os.statvfs(f"{cluster.dir}/{name}")
    return disk.f_bavail * disk.f_frsize


for keys in old:
    commit(keys, put=noise(200_000))
cluster.command("verify", check=True, timeout=60)
running = cluster.replicas[: 2 if os.environ.get("CASE") == "two" else 3]
cluster.kill(*cluster.replicas[len(running) :])
for name in running:
    Path(f"{cluster.dir}/{name}/ballast").write_bytes(bytes(free(name) - (4000 << 10)))
commit(new, put=noise(200_000))
for keys in old + [new] * CONTROL:
    commit(keys, delete=True)
is_freed = until(lambda: min(map(free, running)) > 8 << 20, 35)
if is_freed and len(running) == 3:
    cluster.command("verify", check=True, timeout=60)
conclude(not is_freed, f"{[free(it) >> 10 for it in running]} KiB are free")
