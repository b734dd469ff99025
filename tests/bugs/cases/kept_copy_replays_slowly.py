"""A replica that keeps its first copy replays far more than a second copy would have cost.

The store has 6 MB. One replica loses its folder, and its links to its siblings carry 1.2 MB/s. For
seven seconds of its fetch, the same long keys are overwritten, so the donor loses track of them.
Then all is idle. A second copy would take five seconds, but the replica replays every write.
CONTROL=1 writes for one second only, so the donor keeps track.
"""

import random
import shutil
import time

from common import CONTROL, conclude, noise, until, word
from stalls import Faulty

VICTIM = "rep-0-2"
cluster = Faulty(
    {"memory_mb": 512, "checkpoint_interval_s": 1},
    proxied=lambda a, b: a == VICTIM and b[:3] == "rep",
    link_speed=1.2e6,
)
keys = [f"{{t{it // 100}}}/{noise(960)}" for it in range(6400)]


def write(some):
    body = {"mutations": [{"key": it, "add": 1} for it in some]}
    assert until(lambda: word(cluster.send("POST", "/v1/update", body)) == "committed", 20)


def overwrite(count, seconds):
    end = time.time() + seconds
    while (now := time.time()) < end:
        write(random.sample(keys, count))
        time.sleep(max(0, now + 0.08 - time.time()))


for at in range(0, len(keys), 100):
    write(keys[at : at + 100])
overwrite(20, 3)
cluster.kill(VICTIM)
shutil.rmtree(f"{cluster.dir}/{VICTIM}")
cluster.start(VICTIM)
assert until(lambda: "fetching state" in str(cluster.status(VICTIM).get("notes")), 15)
overwrite(400, 1 if CONTROL else 7)
idle = time.time()
serves = cluster.ready(VICTIM, seconds=25)
conclude(
    not serves,
    f"{time.time() - idle:.0f} s after the last write, serving is {serves}: "
    f"{cluster.status(VICTIM).get('notes')}",
)
