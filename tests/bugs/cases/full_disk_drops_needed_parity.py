"""A disk that is full for seconds costs the parity of a table that is already damaged.

Each replica loses twenty bytes of one row, which nobody has read yet. Another file then fills each
disk for three seconds, during a checkpoint. With CONTROL=1 there is none. It needs `unshare`.
"""

import contextlib
import time
from pathlib import Path

from common import CONTROL, conclude, noise, until, word
from volumes import Volumes

cluster, value = Volumes(128, settings="checkpoint_interval_s = 1"), noise(2000)
assert until(lambda: word(cluster.update([{"key": "{a}/save", "put": value}])) == "committed", 20)
cluster.command("verify", check=True, timeout=60)
for path in Path(cluster.dir).glob("rep-*/data/*.sst"):
    with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
        if (at := file.read().find(value.encode())) >= 0:
            file.seek(at)
            file.write(bytes(20))
ballast = [Path(cluster.dir, name, "ballast") for name in cluster.replicas if not CONTROL]
for path in ballast:
    with contextlib.suppress(OSError):
        path.write_bytes(bytes(128 << 20))
cluster.pay("bob")
time.sleep(3)
for path in ballast:
    path.unlink()
time.sleep(2)
cluster.kill(*cluster.replicas)
cluster.start(*cluster.replicas)
read = {"keys": ["{a}/save"], "timeout_ms": 1000}
reads = until(lambda: word(cluster.send("POST", "/v1/read", read)) == "committed", 15)
conclude(not reads, f"the row can be read: {reads}. {cluster.notes('rep-0-0')}")
