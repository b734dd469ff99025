"""A replica that has missed more than the logs keep never catches up, or gets trades refused.

The budget is the least. One replica is away while all 200 MB of rows are
overwritten. It returns while they go on being overwritten, at 8 MB a second or the rate given after
the port. A backup takes its base and an export is read meanwhile. With CONTROL=1 it is never away.
"""

import itertools
import subprocess
import sys
import threading
import time
from collections import Counter

from common import BINARY, CONTROL, conclude, noise, say, scratch, until, word
from shaped import Shaped

PLAYERS, WRITERS, MB_PER_SECOND = 2000, 4, int((sys.argv[3:] or [8])[0])
cluster, value = Shaped({"memory_mb": 512}), noise(10_000)
answers, numbers, stop = Counter(), itertools.count(), threading.Event()


def save():
    number = next(numbers)
    rows = [{"key": f"{{p{number % PLAYERS}}}/{n}", "put": f"{number}{value}"} for n in range(10)]
    return word(cluster.send("POST", "/v1/update", {"mutations": rows, "timeout_ms": 10_000}))


def write():
    due = time.time()
    while not stop.wait(due - time.time()):
        due = max(due + 0.1 * WRITERS / MB_PER_SECOND, time.time())
        answers[save()] += 1


for _ in range(PLAYERS):
    assert until(lambda: save() == "committed", 30)
if not CONTROL:
    cluster.kill("rep-0-2")
for _ in range(WRITERS):
    threading.Thread(target=write, daemon=True).start()
assert until(lambda: answers.total() > PLAYERS, 120)
assert cluster.run("backup", "--to", f"{scratch()}/backup")[0] == 0
if not CONTROL:
    cluster.start("rep-0-2")
say("it is back")
export = [BINARY, "export", "--endpoint", cluster.endpoints()]
exported = subprocess.run(export, stdout=subprocess.DEVNULL).returncode == 0
serves = cluster.ready("rep-0-2", seconds=120)
say(cluster.status("rep-0-2").get("notes"))
stop.set()
conclude(
    not (serves and exported) or set(answers) != {"committed"},
    f"it serves: {serves}; the export ended: {exported}; writes got {dict(answers)}",
)
