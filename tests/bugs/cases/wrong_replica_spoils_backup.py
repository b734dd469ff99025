"""A replica that computes a wrong row uploads it before it is caught, and the backup cannot be
restored from then on.

A bit flips in a procedure's code, in the memory of the replica that has the backup's turn. It
trails, so no caller gets a wrong answer. A payment comes just before its next upload. Its hash
differs, it is repaired, `verify` passes, and reads give the right amount. Within 45 s a restore
must work again, with the right rows. It tries up to eight flips, since the upload must come
before the next comparison of hashes. It needs the right to write a child's memory. CONTROL=1
flips nothing.
"""

import os
import time

from common import CONTROL, Cluster, conclude, lockstep, say, scratch, until, word
from flips import NUMBER, epochs, flip, module, pay, restored_amounts


def await_upload():
    def stamp():
        return os.path.getmtime(f"{backup}/progress/0")

    last, end = stamp(), time.time() + 10
    while stamp() == last:
        assert time.time() < end, "nothing is uploaded"
        time.sleep(0.005)


def restore():
    done = lockstep(
        "restore",
        "--from",
        backup,
        "--dir",
        scratch() + "/restored",
        "--memory-mb",
        "512",
        check=False,
    )
    return done.returncode and next(it for it in done.stderr.splitlines() if it.startswith("error"))


def status(name):
    return cluster.send("GET", "/v1/status", node=name, patience=2)


cluster, backup = Cluster(settings="memory_mb = 512"), scratch() + "/backup"
assert word(cluster.send("PUT", "/v1/modules/price", module())) == "committed"
assert not cluster.command("backup", "--to", backup).returncode
[holder] = [it for it in cluster.replicas if "has a new base" in cluster.log(it)]
neighbour = holder.replace("rep", "seq")
if status(neighbour).get("lane_leader"):
    cluster.kill(neighbour)
    time.sleep(2)
    cluster.start(neighbour)
    assert cluster.ready(neighbour) and not status(neighbour).get("lane_leader")

for attempt in range(3 if CONTROL else 8):
    assert until(lambda: pay(cluster, "{warm}/coins") == "committed", 10)
    time.sleep(1)
    flip(cluster, holder, 0 if CONTROL else 2)
    await_upload()
    await_upload()
    time.sleep(
        0.68 + 0.04 * attempt
    )  # the window before an upload is short, so each flip tries another moment
    for it in range(10):
        assert pay(cluster, f"{{ann}}/{attempt}/{it}") == "committed"
        time.sleep(0.01)
    time.sleep(3)
    assert cluster.ready(holder) and pay(cluster, "{warm}/coins") == "committed"
    await_upload()
    await_upload()
    failure = restore()
    say(f"flip {attempt + 1}:", failure or "a restore works")
    if failure:
        break

began = time.time()
while (failure := restore()) and time.time() - began < 45:
    assert pay(cluster, "{warm}/coins") == "committed"
    time.sleep(3)
rows = cluster.send("POST", "/v1/read", {"prefixes": ["{ann}/"]})["rows"]
assert {it["value"] for it in rows} == {str(NUMBER)}, rows
say("verify:", cluster.command("verify", text=True).stdout.splitlines()[-1])
say(
    [
        it
        for it in cluster.command("status", text=True).stdout.splitlines()
        if it.lower().startswith(("healthy", "degraded", "hashes", "backup", "rep-"))
    ]
)
say("backup --check:", lockstep("backup", "--check", backup, check=False).returncode)
first = min(it for key, it in epochs.items() if key.startswith(f"{{ann}}/{attempt}/"))
say(
    f"a restore to the payment's epoch {first} has the amounts",
    restored_amounts(backup, "--at", str(first)),
    "; the right one is",
    NUMBER,
)
if not failure and (amounts := restored_amounts(backup)) != {str(NUMBER)}:
    failure = f"the amounts {amounts}"
conclude(
    failure,
    f"{time.time() - began:.0f} s after the repair, a restore gives: {failure or 'success'}",
)
