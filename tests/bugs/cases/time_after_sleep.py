"""All machines sleep together. The first calls afterwards get the time from before.

So a bid passes on an auction that has ended. The nodes are stopped, and their monotonic clocks
set back by as long. CONTROL=1 waits a second after the waking. It needs `cc`.
CASE=deploy sends a deploy with a timeout of a second meanwhile, which must not run.
"""

import contextlib
import http.client
import json
import mmap
import os
import signal
import struct
import subprocess
import time

from common import CONTROL, HERE, PORT, Cluster, conclude, scratch, word
from steps_module import STEPS_MODULE

SLEEP_S = 10
folder = scratch()
shim = f"{folder}/fast_clock.so"
subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, f"{HERE}/fast_clock.c"], check=True)
with open(f"{folder}/ahead", "w+b", buffering=0) as file:
    file.write(bytes(8))
    ahead_ns = mmap.mmap(file.fileno(), 8)
os.environ.update(LD_PRELOAD=shim, CLOCK_AHEAD=f"{folder}/ahead", CLOCK_SLEEPS="1")
cluster = Cluster()
assert word(cluster.send("PUT", "/v1/modules/m", STEPS_MODULE)) == "committed"


def lateness_s():
    body = {"procedure": "m.mark", "args": ["{a}/now"], "writes": ["{a}/now"], "timeout_ms": 20000}
    sent_at = time.time()
    answer = cluster.send("POST", "/v1/call", body)
    assert word(answer) == "committed", answer
    [row] = cluster.send("POST", "/v1/read", {"keys": ["{a}/now"]})["rows"]
    return sent_at - int(row["value"]) / 1000


@contextlib.contextmanager
def asleep():
    cluster.signal(signal.SIGSTOP, *cluster.names)
    # The clocks must not go back, even for a node that takes a moment to stop.
    for name in cluster.names:
        os.waitid(os.P_PID, cluster.processes[name].pid, os.WSTOPPED)
    stopped_at = time.monotonic_ns()
    yield
    time.sleep(SLEEP_S)
    ahead_ns[:] = struct.pack("q", stopped_at - time.monotonic_ns())
    cluster.signal(signal.SIGCONT, *cluster.names)


if os.environ.get("CASE") == "deploy":
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=60)
    with asleep():
        link.request("PUT", "/v1/modules/late?timeout_ms=1000", STEPS_MODULE)
    answer = word(json.load(link.getresponse()))
    conclude(answer == "committed", f"{SLEEP_S} s after it was sent, the deploy got {answer}")

assert lateness_s() < 5
with asleep():
    pass
time.sleep(CONTROL)
late_s = lateness_s()
conclude(late_s > 5, f"now() was {late_s:.1f} s late")
