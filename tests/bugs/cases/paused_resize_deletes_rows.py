"""A `lockstep resize --dir --cancel` is paused, as by Ctrl-Z, just as the cluster takes its last
change. Another resize then grows the cluster from one partition to two, and says that it is done.
When the first command goes on, no row may be lost.

CONTROL=1 lets the first command end before the second begins.
"""

import glob
import os
import signal
import subprocess
import time

from common import BINARY, CONTROL, conclude, say, until, word
from hosts import ask
from upped import Up

c = Up("--partitions", 1, "--lanes", 1)
port, keys = c.ports()["seq-0-0"], [f"{{k{i}}}/n" for i in range(40)]
assert (
    word(ask(port, "/v1/update", {"mutations": [{"key": k, "add": 1} for k in keys]}))
    == "committed"
)


def version():
    return subprocess.check_output(
        [BINARY, "config", "--endpoint", f"127.0.0.1:{port}"], text=True
    ).split()[1]


for _ in range(20):
    before = version()
    first = subprocess.Popen([BINARY, "resize", "--dir", c.dir, "--cancel"])
    c.others.append(first)
    while first.poll() is None:
        first.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        if version() != before:
            break
        first.send_signal(signal.SIGCONT)
        time.sleep(0.0003)
    if first.poll() is None:
        break
assert first.poll() is None, "the command could not be paused in time"
if CONTROL:
    first.send_signal(signal.SIGCONT)
    first.wait()
grown = c.run("resize", "--partitions", 2)
first.send_signal(signal.SIGCONT)
say("the first command exits with", first.wait(60))
folders = sorted(os.path.basename(f) for f in glob.glob(c.dir + "/rep-*"))


def read():
    return ask(port, "/v1/read", {"keys": keys, "timeout_ms": 1000})


is_whole = until(
    lambda: [row.get("value") for row in read().get("rows", [])] == ["1"] * len(keys), 15
)
conclude(not is_whole, f"a read gets {word(read())}, and the replicas' folders are {folders}")
