"""An emptied replica never catches up on a disk like its siblings', since parity takes the room.

Release 0.2.0 stores 200 MB on volumes of 512 MiB, and another file then takes all but 9 MB of each.
The replicas are upgraded, and get no parity for want of room. One loses its data. It writes parity
for the first 90% of the state, which nothing ever removes, and then has no room for the rest.
With CONTROL=1 the other file leaves 20 MB. It needs `unshare`.
"""

import os
import shutil
from pathlib import Path

from common import BINARY, CONTROL, conclude, harness, noise, old, until, word
from volumes import Volumes

LOST, FREE_KIB = "rep-0-2", 20_000 if CONTROL else 9000
harness.BINARY = old("40f6e8df")
cluster = Volumes(512, settings="checkpoint_interval_s = 2")
for player in range(200):
    rows = [{"key": f"{{p{player}.{n % 10}}}/{n}", "put": noise(10_000)} for n in range(100)]
    assert until(lambda rows=rows: word(cluster.update(rows)) == "committed", 30)
cluster.command("verify", check=True, timeout=60)
cluster.restart_cold()
for name in cluster.replicas:
    disk = os.statvfs(f"{cluster.dir}/{name}")
    ballast = bytes(disk.f_bavail * disk.f_frsize - (FREE_KIB << 10))
    Path(f"{cluster.dir}/{name}/ballast").write_bytes(ballast)
harness.BINARY = BINARY
for name in cluster.names:
    cluster.kill(name)
    cluster.start(name)
    assert cluster.ready(name)
cluster.command("upgrade", "finalise", check=True, timeout=60)
assert cluster.ready(*cluster.names, seconds=30)
cluster.kill(LOST)
shutil.rmtree(f"{cluster.dir}/{LOST}/data")
cluster.start(LOST)
serves = cluster.ready(LOST, seconds=30)
parity = sum(it.stat().st_size for it in Path(cluster.dir, LOST, "data").glob("*.parity"))
conclude(
    not serves, f"it serves: {serves}, with {parity >> 10} KiB of parity. {cluster.notes(LOST)}"
)
