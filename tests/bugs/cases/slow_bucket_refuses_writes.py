"""A backup to a slow bucket gets writes refused, although no transaction should wait for a backup.

Each replica has 60 MB of rows on a volume of 150 MiB. The rows are overwritten at 3 MB a second,
and the bucket takes 1. Within half a minute, writes get `disk_full` on disks that are half empty.
With CONTROL=1 the bucket is quick. It needs `unshare`.
"""

import atexit
import os
import random
import subprocess
import threading
import time
from collections import Counter

from bucket import Bucket
from common import BINARY, CONTROL, PORT, conclude, noise, until, word
from volumes import Volumes

PLAYERS, MB_PER_SECOND, BUCKET_RATE = 600, 3, 1e9 if CONTROL else 1e6
MIB, SECONDS = 150, 60


class Slow(Bucket):
    link = threading.Lock()

    def around(self, method, key, perform):
        answer = perform()
        if method == "PUT":
            with self.link:
                time.sleep(len(self.objects.get(key, b"")) / BUCKET_RATE)
        return answer


def save(player):
    rows = [{"key": f"{{p{player}}}/{n}", "put": noise(13_333)[:10_000]} for n in range(10)]
    return word(cluster.update(rows, timeout_ms=5000))


os.environ.update(Slow(PORT + 99).env)
cluster, answers = Volumes(MIB, settings="memory_mb = 512"), Counter()
for player in range(PLAYERS):
    assert until(lambda player=player: save(player) == "committed", 20)
command = [BINARY, "backup", "--to", "s3://backups/shop", "--endpoint", f"127.0.0.1:{PORT}"]
backup = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(backup.kill)
began = due = time.time()
while time.time() < began + SECONDS and answers.total() - answers["committed"] < 20:
    time.sleep(max(0, due - time.time()))
    due = max(due + 0.1 / MB_PER_SECOND, time.time() - 0.1)
    answers[save(random.randrange(PLAYERS))] += 1
conclude(
    answers["refused:disk_full"],
    f"in {time.time() - began:.0f} s, writes got {dict(answers)}. MiB used: {cluster.used_mib()}",
)
