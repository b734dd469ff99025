"""An `up` that is killed as it starts its nodes leaves some running, so the next `up` fails.

CONTROL=1 kills it a second later.
"""

import glob
import os
import signal
import subprocess
import time
from contextlib import suppress

from common import BINARY, CONTROL, conclude
from upped import Up

c = Up("--partitions", 3)
c.stop()


def nodes():
    for path in glob.glob("/proc/[0-9]*/cmdline"):
        with suppress(OSError):
            if f"\0node\0--dir\0{c.dir}\0".encode() in open(path, "rb").read():
                yield int(path.split("/")[2])


for step in range(3 if CONTROL else 30):
    up = subprocess.Popen([BINARY, "up", "--dir", c.dir], stdout=subprocess.DEVNULL)
    time.sleep(CONTROL + 0.008 + 0.002 * step)
    up.kill()
    up.wait()
    time.sleep(1)
    if left := list(nodes()):
        break
has_started = c.up()
for pid in left:
    os.kill(pid, signal.SIGKILL)
conclude(not has_started, f"{len(left)} nodes were left. {c.said().strip().splitlines()[-1]}")
