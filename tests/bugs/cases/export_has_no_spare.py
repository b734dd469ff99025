"""An export fails when one replica dies, because it had taken no spare snapshot.

One replica's disk is slow for a few seconds, just as an export begins. The export asks that one
for its spare, gives up after 4 s, and never asks the third replica, which is idle. The disk
recovers, and the cluster is healthy. Then the replica that the export reads from is killed.
The export's reader is slow, and its TMPDIR takes nothing, so that a small export lasts long enough.
With CONTROL=1 no disk is slow.
"""

import atexit
import os
import subprocess
import time

from common import BINARY, CONTROL, HERE, PORT, Cluster, conclude, noise, say, scratch, until, word

ROWS, TOP = 3000, scratch()
subprocess.run(
    ["cc", "-shared", "-fPIC", "-o", f"{TOP}/slow.so", f"{HERE}/slow_syncs.c"], check=True
)


class Slowed(Cluster):
    def spawn(self, name, *arguments):
        if name == "rep-0-1":
            os.environ.update(LD_PRELOAD=f"{TOP}/slow.so", SLOW_SYNCS=f"{TOP}/slow")
            os.environ.update(SLOW_SYNC_MS="2500")
        super().spawn(name, *arguments)
        os.environ.pop("LD_PRELOAD", None)


def snapshots(name):
    return cluster.send("GET", "/v1/status", node=name)["counters"].get("open_snapshots", 0)


cluster = Slowed(settings="memory_mb = 512")
for first in range(0, ROWS, 100):
    rows = [{"key": f"{{p{n}}}/save", "put": noise(10_000)} for n in range(first, first + 100)]
    assert until(lambda rows=rows: word(cluster.update(rows)) == "committed", 20)
if not CONTROL:
    open(f"{TOP}/slow", "w").close()
export = subprocess.Popen(
    [BINARY, "export", "--endpoint", f"127.0.0.1:{PORT}"],
    env={"TMPDIR": f"{TOP}/none"},
    stdout=subprocess.PIPE,
    stderr=subprocess.PIPE,
)
atexit.register(export.kill)
assert os.read(export.stdout.fileno(), 1), export.stderr.read()
if not CONTROL:
    os.remove(f"{TOP}/slow")
time.sleep(5)
assert not cluster.command("status", "--wait").returncode
say("open snapshots:", {name: snapshots(name) for name in cluster.replicas})
assert export.poll() is None and snapshots("rep-0-0")
cluster.kill("rep-0-0")
lines, said = export.communicate(timeout=100)
conclude(
    export.returncode or lines.count(b"\n") != ROWS,
    f"with one replica dead, the export exits {export.returncode} after {lines.count(10)} of "
    f"{ROWS} rows: {said.decode().splitlines()[-1]}",
)
