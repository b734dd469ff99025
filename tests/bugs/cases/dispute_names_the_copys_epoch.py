"""Before `upgrade finalise`, the epoch that a disputed backup calls shared has the copy's rows.

A cluster of 0.2.0 runs the new program. It is copied to machines with the same addresses. The copy
starts first, writes, and is rebooted once. Then the original starts, and disputes the target. The
restore advises "`--at N` what both share", and that gives the copy's rows.
CASE=ahead lets the copy run more epochs than the original has. Then nothing is disputed, and a
plain restore gives the copy's rows. CONTROL=1 finalises first.
"""

import os
import re
import shutil
import time

from common import BINARY, CONTROL, Cluster, harness, old
from local import DIR, main, rows, run, up

TARGET, IS_AHEAD = f"{DIR}/backup", os.environ.get("CASE") == "ahead"


def story():
    harness.BINARY = old("40f6e8df")
    cluster = Cluster(partitions=1)
    harness.BINARY = BINARY

    def shut_down():
        for name in cluster.names:
            cluster.processes[name].terminate()
        for name in cluster.names:
            cluster.processes.pop(name).wait()
        cluster.forget_notes(*cluster.names)

    def run_a_while(price, epochs=0):
        cluster.start(*cluster.names)
        assert cluster.ready(*cluster.names)
        if CONTROL:
            run("upgrade", "finalise")
        run("put", "price", price)
        for _ in range(epochs):
            cluster.update([{"key": "count", "add": 1}])
        time.sleep(6)
        said = run("status", check=False).stdout.splitlines()
        print(price, said[0], [it for it in said if "backup" in it][:2])
        shut_down()

    run("put", "price", "real")
    run("backup", "--to", TARGET)
    shut_down()
    run_a_while("real")
    shutil.copytree(cluster.dir, f"{DIR}/original")
    run_a_while("drill", 1000 * IS_AHEAD)
    run_a_while("drill")
    shutil.rmtree(cluster.dir)
    shutil.copytree(f"{DIR}/original", cluster.dir)
    run_a_while("real", 0 if IS_AHEAD else 500)
    restore, at = ("restore", "--from", TARGET, "--dir", f"{DIR}/new"), ()
    if (restored := run(*restore, check=False)).returncode:
        print(restored.stderr)
        at = ("--at", re.search(r"`--at (\d+)` what both share", restored.stderr)[1])
        run(*restore, *at)
    up("new")
    return rows()["price"] != "real" and f"`restore {' '.join(at)}` gives {rows()}"


main(story)
