"""Another program takes the last byte of each disk, again and again, while rows are written.

No replica may stop, reads must go on while the disks are full, also after a restart, and writes
must go on once the file is gone. With CONTROL=1 there is no such program. It needs `unshare`.
"""

import contextlib
import os
import random
import threading
import time

from common import CONTROL, conclude, noise, until, word
from volumes import Volumes

cluster, stop = Volumes(96, settings="checkpoint_interval_s = 1"), threading.Event()
ballast = [
    os.open(f"{cluster.dir}/{it}/ballast", os.O_CREAT | os.O_RDWR) for it in cluster.replicas
]


def write():
    value = noise(100_000)
    while not stop.wait(0.02):
        cluster.update([{"key": f"{{bob}}/{n}", "put": value} for n in range(60)], timeout_ms=500)


def fill(file):
    while not CONTROL and (disk := os.fstatvfs(file)).f_bavail:
        with contextlib.suppress(OSError):
            part = (disk.f_bavail + 1) // 2 * disk.f_frsize
            os.posix_fallocate(file, os.fstat(file).st_size, part)


def read():
    return word(cluster.send("POST", "/v1/read", {"keys": ["{bob}/1"], "timeout_ms": 1000}))


threading.Thread(target=write, daemon=True).start()
end = time.time() + 20
while time.time() < end and not cluster.exited():
    time.sleep(random.uniform(0.1, 0.5))
    for file in ballast:
        fill(file)
        time.sleep(0.2)
        os.ftruncate(file, 0)
stop.set()
for file in ballast:
    fill(file)
time.sleep(3)
if not cluster.exited():
    cluster.kill(*cluster.replicas)
    cluster.start(*cluster.replicas)
reads = until(lambda: read() == "committed", 20)
for file in ballast:
    os.ftruncate(file, 0)
    os.close(file)
writes = until(lambda: cluster.pay("ann") == "committed", 20)
conclude(
    cluster.exited() or not (reads and writes),
    f"reads went on: {reads}; writes went on: {writes}. Stopped: {cluster.exited()}",
)
