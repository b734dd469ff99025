"""A shrink under large transactions takes a source replica past its memory budget.

Four writers each overwrite 8 MB of a tag of their own, on replicas with 512 MB. With CONTROL=1 the
load runs for 30 s without a shrink. With CASE=trailing one source is paused for 3 s in every 5.
"""

import os
import signal
import threading
import time

from common import CONTROL, conclude, noise
from harness import tag_on, word
from shaped import Shaped

cluster = Shaped({"memory_mb": 512}, partitions=2)
tags, stop, value = [tag_on(1, 2, it) for it in "abcd"], threading.Event(), noise(262_000)


def write(tag, batch):
    rows = [{"key": f"{{{tag}}}/{batch}/{n}", "put": noise(8) + value} for n in range(31)]
    return word(cluster.send("POST", "/v1/update", {"mutations": rows}))


def overwrite(tag):
    while not stop.wait(0.2):
        write(tag, 0)


def stutter(process):
    while not stop.wait(2):
        process.send_signal(signal.SIGSTOP)
        stop.wait(3)
        process.send_signal(signal.SIGCONT)


for tag in tags:
    for batch in range(3):
        assert any(write(tag, batch) == "committed" or stop.wait(1) for _ in range(20))
for tag in tags:
    threading.Thread(target=overwrite, args=[tag], daemon=True).start()
time.sleep(5)
if os.environ.get("CASE") == "trailing":
    threading.Thread(target=stutter, args=[cluster.processes["rep-1-2"]], daemon=True).start()
code = time.sleep(30) if CONTROL else cluster.run("resize", "--yes", "--partitions", "1")[0]
stop.set()
peaks = [cluster.memory_mib(name, "VmHWM") for name in cluster.replicas]
conclude(max(peaks) > 512, f"the replicas' peaks were {peaks} MiB; the shrink exited {code}")
