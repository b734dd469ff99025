"""A backup to a slow bucket never gets its first base, since replicas close its snapshots.

Each replica has 80 MB of rows on a volume of 256 MiB. They are
overwritten at 4 MB a second, and the bucket takes 7. With CONTROL=1 the volumes are larger.
With CASE=writes it also demands that no write fails. So does CASE=slower, where the bucket takes
2 MB a second, and CASE=fuller, where it takes 0.9 and the volumes have 184 MiB. CASE=parts has
those volumes and as long a base, but rows that compress, so the bucket keeps up with the changes.
That base must then pass a check. It needs `unshare`.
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

PLAYERS, MB_PER_SECOND = 800, 4
CASE = os.environ.get("CASE")
BUCKET_RATE, MIB = {"slower": (2e6, 256), "fuller": (0.9e6, 184), "parts": (0.9e6, 184)}.get(
    CASE, (7e6, 256)
)


class Slow(Bucket):
    link = threading.Lock()

    def around(self, method, key, perform):
        answer = perform()
        if method == "PUT" and CASE == "parts":
            if "/pages/" in key:
                with self.link:
                    time.sleep(1.8)
        elif method == "PUT":
            with self.link:
                time.sleep(len(self.objects.get(key, b"")) / BUCKET_RATE)
        return answer


def save(player):
    def value():
        return noise(20).ljust(10_000, ".") if CASE == "parts" else noise(10_000)

    rows = [{"key": f"{{p{player}}}/{n}", "put": value()} for n in range(10)]
    return word(cluster.update(rows))


def has_base():
    return any("the backup has a new base" in cluster.log(it) for it in cluster.replicas)


os.environ.update(Slow(PORT + 99).env)
cluster, answers = Volumes(4096 if CONTROL else MIB, settings="memory_mb = 512"), Counter()
for player in range(PLAYERS):
    assert until(lambda player=player: save(player) == "committed", 20)
command = [BINARY, "backup", "--to", "s3://backups/shop", "--endpoint", f"127.0.0.1:{PORT}"]
backup = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(backup.kill)
began = due = time.time()
while not has_base() and time.time() < began + 100:
    time.sleep(max(0, due - time.time()))
    due = max(due + 0.1 / MB_PER_SECOND, time.time() - 0.1)
    answers[save(random.randrange(PLAYERS))] += 1
closed = sum(cluster.log(it).count("closing all snapshots") for it in cluster.replicas)
check = [BINARY, "backup", "--check", "s3://backups/shop"]
is_sound = CASE != "parts" or until(lambda: subprocess.run(check).returncode == 0, 20)
conclude(
    not has_base() or not is_sound or (CASE and set(answers) != {"committed"}),
    f"there is a base: {has_base()}, after {time.time() - began:.0f} s. "
    f"Snapshots were closed {closed} times, and writes got {dict(answers)}",
)
