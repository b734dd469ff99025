"""`recover` misjudges a lane whose last entry is damaged on its three members.

CASE=emptied   the deputies have lost it too, and one member has lost its disk.
CASE=dead      the same, but that member stays down.
CASE=deputies  the deputies still have the entry.
"""

import os
import shutil
import time
from pathlib import Path

from common import Cluster, conclude, noise, say, until, word
from harness import tag_on

CASE = os.environ.get("CASE", "emptied")
cluster = Cluster(partitions=9, lanes=9, settings="checkpoint_interval_s = 600")
time.sleep(3)
key, value = f"{{{tag_on(6, 9)}}}/save", noise(20_000)
body = {"mutations": [{"key": key, "put": value}], "timeout_ms": 10_000}
assert until(lambda: word(cluster.send("POST", "/v1/update", body, "seq-6-0")) == "committed", 30)
cluster.kill(*cluster.names)
cluster.forget_notes(*cluster.sequencers)
for path in Path(cluster.dir).glob("seq-*/data/*.log"):
    log, part = path.read_bytes(), value[:30].encode()
    if part in log and (CASE != "deputies" or "seq-6" in str(path)):
        path.write_bytes(log.replace(part, bytes(30)))
if CASE == "emptied":
    shutil.rmtree(f"{cluster.dir}/seq-6-2")
cluster.start(*(it for it in cluster.names if (it, CASE) != ("seq-6-2", "dead")))


def reads():
    answer = cluster.send("POST", "/v1/read", {"keys": [key], "timeout_ms": 1000})
    return word(answer) == "committed" and str(answer)


if found := until(reads, 15):
    conclude(value not in found, f"it serves, and has the write: {value in found}")
say([cluster.notes(f"seq-6-{zone}") for zone in range(3)])
done = cluster.command("recover", text=True)
verdict = " ".join((done.stdout + done.stderr).split())
conclude(
    not done.returncode, f"the lane is down, `recover` exits with {done.returncode}: {verdict}"
)
