"""One move that is larger than its estimate fills its target, until trades there are refused.

The first partition has room for 27 MB. One tag of the second gets 40 MB just before a shrink, whose
plan misses them since they are not stored yet. CONTROL=1 has larger disks. It needs `unshare`.
"""

import subprocess
import time
from collections import Counter

from common import BINARY, CONTROL, PORT, conclude, noise, until, word
from harness import tag_on
from volumes import Volumes

SETTINGS = "checkpoint_interval_s = 600"
cluster = Volumes(1024 if CONTROL else 96, partitions=2, on=("rep-0",), settings=SETTINGS)
for batch in range(10):
    rows = [{"key": f"{{{tag_on(1, 2)}}}/{batch}/{n}", "put": noise(200_000)} for n in range(20)]
    assert until(lambda rows=rows: word(cluster.update(rows)) == "committed", 30)

command = [BINARY, "resize", "--endpoint", f"127.0.0.1:{PORT}", "--yes", "--partitions", "1"]
shrink = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
answers, end = Counter(), time.time() + 90
while shrink.poll() is None and time.time() < end:
    answers[cluster.pay(tag_on(0, 2))] += 1
shrink.kill()
said = shrink.communicate()[0].splitlines()[-1]
conclude(answers["refused:disk_full"], f"trades got {dict(answers)}. {said}")
