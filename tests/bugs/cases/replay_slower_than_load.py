"""A replica fetches state for ever, since each round lasts longer than its siblings' archives.

The budget is the least. Writers overwrite a few rows at 60 MB a second. One replica is away for
more than the logs keep, and returns on a disk whose syncs take 0.6 s. It can execute the load, but
more than 256 MiB of inputs come during even the shortest round. With CONTROL=1 its disk is quick.
It needs `cc`.
"""

import os
import subprocess
import threading
import time
from collections import Counter

from common import CONTROL, conclude, noise, until, word
from shaped import Shaped

SHIM = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) { return usleep(600000), syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return usleep(600000), syscall(SYS_fdatasync, fd); }
"""
WRITERS, MB_PER_SECOND, SLOW = 4, 60, "rep-0-2"
cluster, value = Shaped({"memory_mb": 512}), noise(200_000)
answers, stop, shim = Counter(), threading.Event(), f"{cluster.dir}/shim.so"


def write(player):
    due, body = time.time(), {"mutations": [{"key": f"{{p{player}}}/save", "put": value}]}
    while not stop.wait(due - time.time()):
        due = max(due + 0.2 * WRITERS / MB_PER_SECOND, time.time() - 0.1)
        answers[word(cluster.send("POST", "/v1/update", body))] += 1


subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM.encode(), check=True)
cluster.kill(SLOW)
for player in range(WRITERS):
    threading.Thread(target=write, args=[player], daemon=True).start()
assert until(lambda: answers["committed"] > 1500, 10), "the machine is too slow for the load"
if not CONTROL:
    os.environ["LD_PRELOAD"] = shim
cluster.start(SLOW)
serves = cluster.ready(SLOW, seconds=90)
notes = cluster.status(SLOW).get("notes")
stop.set()
conclude(not serves, f"its notes are {notes}, and writes got {dict(answers)}")
