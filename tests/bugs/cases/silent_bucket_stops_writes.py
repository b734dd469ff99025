"""A bucket that goes silent during a base stops the partition's writes.

Each replica has 80 MB of rows on a volume of 256 MiB, overwritten at 4 MB a second. The bucket
stops answering after a few pages. The uploader renews its snapshot while it waits, and that takes
the room. An unreachable target must delay no transaction. With CONTROL=1 the bucket goes silent
after the base. It needs `unshare`.
"""

import atexit
import os
import random
import subprocess
import time
from collections import Counter

from bucket import Bucket
from common import BINARY, CONTROL, PORT, conclude, noise, until, word
from volumes import Volumes

PLAYERS, MB_PER_SECOND, SECONDS = 800, 4, 100


class Silent(Bucket):
    def around(self, method, key, perform):
        if has_base() if CONTROL else sum(map(len, list(self.objects.values()))) > 15e6:
            return time.sleep(2 * SECONDS)
        return perform()


def save(player):
    rows = [{"key": f"{{p{player}}}/{n}", "put": noise(10_000)} for n in range(10)]
    return word(cluster.update(rows))


def has_base():
    return any("the backup has a new base" in cluster.log(it) for it in cluster.replicas)


os.environ.update(Silent(PORT + 99).env)
cluster, answers = Volumes(256, settings="memory_mb = 512"), Counter()
for player in range(PLAYERS):
    assert until(lambda player=player: save(player) == "committed", 20)
command = [BINARY, "backup", "--to", "s3://backups/shop", "--endpoint", f"127.0.0.1:{PORT}"]
backup = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(backup.kill)
commits = [due := time.time()]
while time.time() < commits[0] + SECONDS:
    time.sleep(max(0, due - time.time()))
    due = max(due + 0.1 / MB_PER_SECOND, time.time() - 0.1)
    answers[answer := save(random.randrange(PLAYERS))] += 1
    if answer == "committed":
        commits.append(time.time())
gap, start = max((b - a, a) for a, b in zip(commits, [*commits[1:], time.time()], strict=True))
conclude(
    gap > 10,
    f"no write committed for {gap:.1f} s, from {start - commits[0]:.0f} s on: {dict(answers)}",
)
