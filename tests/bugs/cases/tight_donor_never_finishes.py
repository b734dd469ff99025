"""A new replica never catches up, since donors on tight disks drop its session again and again.

Each replica has 100 MB of rows on a volume of 256 MiB. They are overwritten at 6.5 MB a second,
and siblings' links carry 10. One replica has been away from the start. 0.2.0 holds writers back,
and it serves within 15 s. CONTROL=1 has larger volumes. With CASE=writes no write may be
refused meanwhile, or take over 3 s. With CASE=outrun the volumes are large, and the links carry
only 2.5 MB a second, so the replica fetches more slowly than the load writes. It needs root.
"""

import itertools
import os
import random
import sys
import threading
import time
from collections import Counter

import slow_link

if "INSIDE" not in os.environ:
    slow_link.enter_namespace()
    rate = 20_000 if os.environ.get("CASE") == "outrun" else 80_000
    slow_link.limit([int(sys.argv[2]) + 7, int(sys.argv[2]) + 9], rate)

from common import CONTROL, conclude, noise, until, word
from volumes import Volumes

PLAYERS, WRITERS, MB_PER_SECOND, NEW = 1000, 2, 6.5, "rep-0-2"
IS_OUTRUN = os.environ.get("CASE") == "outrun"
cluster = Volumes(2048 if CONTROL or IS_OUTRUN else 256, settings="memory_mb = 512")
value, numbers, answers = noise(10_000), itertools.count(), Counter()


def save(player):
    text = f"{next(numbers):08}{value}"
    return word(cluster.update([{"key": f"{{p{player}}}/{n}", "put": text} for n in range(10)]))


def write():
    due = time.time()
    while True:
        time.sleep(max(0, due - time.time()))
        due = max(due + 0.1 * WRITERS / MB_PER_SECOND, time.time() - 0.1)
        sent = time.time()
        answer = save(random.randrange(PLAYERS))
        answers[answer if time.time() - sent < 3 else f"{answer}, late"] += 1


cluster.kill(NEW)
for player in range(PLAYERS):
    assert until(lambda player=player: save(player) == "committed", 20)
for _ in range(WRITERS):
    threading.Thread(target=write, daemon=True).start()
time.sleep(20)
began = time.time()
answers.clear()
cluster.start(NEW)
serves = cluster.ready(NEW, seconds=120)
transfers = cluster.log(NEW).count("fetching a sibling's state")
conclude(
    not serves or (os.environ.get("CASE") == "writes" and set(answers) != {"committed"}),
    f"it serves: {serves}, after {time.time() - began:.0f} s and {transfers} transfers. "
    f"Writes got {dict(answers)}",
)
