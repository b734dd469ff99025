"""A partition is down for 70 minutes. A reader of the feed asks again all the while, as
docs/feed.md tells it to ("Nothing is lost"). Only a page that succeeds renews the lease on
recording, so recording goes off, and the reader gets `changes_gone` for good. To save time, the
nodes' monotonic clocks run 40 times as fast in those minutes (fast_clock.c, which needs cc), with a
longer election timeout.
CONTROL=1 leaves the partition up, under the same clocks.
"""

import atexit
import http.client
import mmap
import os
import shutil
import subprocess
import tempfile
import threading
import time

from common import CONTROL, PORT, Cluster, conclude
from harness import tag_on

MINUTES, SPEED = int(os.environ.get("MINUTES", 70)), 40
folder = tempfile.mkdtemp()
atexit.register(shutil.rmtree, folder)
subprocess.run(
    [
        "cc",
        "-O2",
        "-shared",
        "-fPIC",
        "-o",
        folder + "/fast.so",
        os.path.dirname(os.path.abspath(__file__)) + "/fast_clock.c",
        "-ldl",
    ],
    check=True,
)
file = open(folder + "/ahead", "w+b")
file.truncate(8)
ahead = memoryview(mmap.mmap(file.fileno(), 8)).cast("q")
os.environ.update(LD_PRELOAD=folder + "/fast.so", CLOCK_AHEAD=file.name)
cluster = Cluster(2, settings="election_timeout_ms = 4000")


def pay():
    return cluster.send(
        "POST",
        "/v1/update",
        {"mutations": [{"key": f"{{{tag_on(0, 2)}}}/coins", "add": 1}], "timeout_ms": 60000},
        patience=5,
    )


def log_time_ms():
    link = http.client.HTTPConnection("127.0.0.1", PORT)
    link.request("GET", "/v1/status")
    return int(link.getresponse().getheader("lockstep-log-time-ms") or 0)


cursor, fed, paid, last, asked = cluster.send("GET", "/v1/changes")["cursor"], set(), set(), {}, 0


def read():
    global cursor, last, asked
    while True:
        last = cluster.send("GET", "/v1/changes?from=" + cursor, patience=10)
        cursor, asked = last.get("cursor", cursor), asked + 1
        fed.update(str(it["position"]) for it in last.get("transactions", []))
        time.sleep(0.1)


threading.Thread(target=read, daemon=True).start()

down = [] if CONTROL else cluster.replicas[3:]
cluster.kill(*down)
is_fast = True


def hurry():
    while is_fast:
        ahead[0] += (SPEED - 1) * 2_000_000
        time.sleep(0.002)


began, give_up = log_time_ms(), time.time() + 280
threading.Thread(target=hurry, daemon=True).start()
while (passed := log_time_ms() - began) < MINUTES * 60_000:
    assert time.time() < give_up, f"log time has advanced by only {passed} ms"
    if (answer := pay())["status"] == "committed":
        paid.add(str(answer["position"]))
is_fast = False
cluster.start(*down)
assert cluster.ready(*cluster.names) and paid
end = time.time() + 20
while not paid <= fed and time.time() < end:
    time.sleep(0.5)
conclude(
    not paid <= fed,
    f"a reader that asked {asked} times lacks {len(paid - fed)} of {len(paid)} commits. "
    f"{last.get('reason', '')}",
)
