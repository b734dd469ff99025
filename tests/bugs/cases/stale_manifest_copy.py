"""A copy of the manifest that is older than the store is believed, and newer tables are deleted.

A cluster of 0.2.0 tries the new build and goes back, as the guide allows, which leaves
MANIFEST.copy behind. Payments go on under 0.2.0. The manifests are then lost, and the operator
starts the new build, which can mend that. CONTROL=1 removes the stale copies first.
"""

import os
import time
from pathlib import Path

import common
from common import BINARY, CONTROL, Cluster, conclude, noise, old, until, word

OLD = common.harness.BINARY = old("40f6e8df")
cluster = Cluster()


def stop():
    for name in cluster.replicas:
        cluster.processes[name].terminate()
    for name in cluster.replicas:
        cluster.processes.pop(name).wait()


def start(program):
    common.harness.BINARY = program
    cluster.start(*cluster.replicas)
    return cluster.ready(*cluster.replicas, seconds=10)


def tables():
    return {str(it.relative_to(cluster.dir)) for it in Path(cluster.dir).glob("rep-*/data/[0-9]*")}


assert cluster.pay("ann") == "committed"
stop()
assert start(BINARY)
assert until(lambda: cluster.pay("ann") == "committed", 10)
stop()
assert start(OLD)
for number in range(100):
    row = {"key": f"{{bob}}/{number}", "put": noise(200_000)}
    assert word(cluster.update([row])) == "committed"
time.sleep(25)
stop()
before = tables()
for name in cluster.replicas:
    Path(f"{cluster.dir}/{name}/data/MANIFEST").write_bytes(b"")
    if CONTROL:
        for copy in Path(cluster.dir, name, "data").glob("MANIFEST.*"):
            os.remove(copy)
start(BINARY)
stop()
serves = start(BINARY)
conclude(
    not serves and before - tables(),
    f"it serves: {serves}; {len(before - tables())} of {len(before)} tables were deleted",
)
