"""A replica that is killed while it frees deleted rows never serves again.

It is burst_outlasts_deletions.py, but the first replica to store the deletions ahead of its
checkpoint is killed just then, and started again. With CASE=term it gets SIGTERM. With CONTROL=1 it
is killed before the deletions. It needs `unshare`.
"""

import os
import time
from pathlib import Path

from common import CONTROL, conclude, noise, say, until, word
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


def restart(name):
    if os.environ.get("CASE") == "term":
        cluster.processes[name].terminate()
        cluster.processes[name].wait(60)
    cluster.kill(name)
    cluster.start(name)


for keys in old:
    commit(keys, put=noise(200_000))
cluster.command("verify", check=True, timeout=60)
for name in cluster.replicas:
    Path(f"{cluster.dir}/{name}/ballast").write_bytes(bytes(free(name) - (4000 << 10)))
commit(new, put=noise(200_000))
if CONTROL:
    restart("rep-0-0")
for keys in old:
    commit(keys, delete=True)
end, clearing = time.time() + 40, []
while not (CONTROL or clearing):
    assert time.time() < end, "no replica freed rows"
    clearing = [it for it in cluster.replicas if free(it) > 4100 << 10]
    time.sleep(0.001)
for name in clearing[:1]:
    say("restarting", name)
    restart(name)
is_freed = until(lambda: min(map(free, cluster.replicas)) > 8 << 20, 60)
serving = [cluster.ready(it, seconds=5) for it in cluster.replicas]
say({it: cluster.notes(it) for it in cluster.replicas})
for name in clearing[:1]:
    say(cluster.log(name)[-900:])
conclude(
    not (is_freed and all(serving)),
    f"serving: {serving}; {[free(it) >> 10 for it in cluster.replicas]} KiB are free; "
    f"a write is {cluster.pay('bob')}",
)
