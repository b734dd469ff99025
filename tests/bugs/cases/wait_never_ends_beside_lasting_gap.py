"""`status --wait` fails for good, because of a gap in a change log that no sibling can fill.

Recording is on, and one replica's volume has been grown, so its log reaches further back than its
siblings'. It loses one of those old segments. Status then says that its log "is being refilled",
and the wait exits 8 until the gap is trimmed, which can take 24 h. With CONTROL=1 no volume grows.
It needs `unshare`.
"""

import time
from pathlib import Path

from common import CONTROL, conclude, noise, until, word
from volumes import Volumes

cluster, LARGE = Volumes(128, settings="checkpoint_interval_s = 1"), "rep-0-0"
assert cluster.command("config", "--recording", "on").returncode == 0
if not CONTROL:
    cluster.grow(LARGE, 2048)
for _ in range(400):
    rows = [{"key": "{ann}/save", "put": noise(200_000)}]
    assert until(lambda rows=rows: word(cluster.update(rows)) == "committed", 30)
    time.sleep(0.005)
time.sleep(3)
cluster.kill(LARGE)
sorted(Path(cluster.dir, LARGE, "data/changes").iterdir())[1].unlink()
cluster.start(LARGE)
done = cluster.command("status", "--wait", "30", text=True)
conclude(done.returncode, f"the wait exits {done.returncode}: {done.stdout.splitlines()[0]}")
