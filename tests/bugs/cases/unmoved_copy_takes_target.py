"""A stopped cluster is copied to machines with the same addresses and the same backup target, and
the copy starts first. It uploads there, so a restore gives the copy's rows, though the original
runs again. Nothing tells which of the two is the original, so the restore may refuse instead. What
they share must then restore, and the original must be able to go on at another target.
CONTROL=1 never starts the copy.
"""

import re
import shutil
import time

from common import CONTROL, Cluster
from local import DIR, main, rows, run, up


def story():
    cluster, target = Cluster(partitions=1), f"{DIR}/backup"

    def shut_down():
        for name in cluster.names:
            cluster.processes[name].terminate()
        for name in cluster.names:
            cluster.processes.pop(name).wait()
        cluster.forget_notes(*cluster.names)

    def run_a_while(price, at_the_end=lambda: None):
        cluster.start(*cluster.names)
        assert cluster.ready(*cluster.names)
        run("put", "price", price)
        time.sleep(5)
        at_the_end()
        shut_down()

    def go_on():
        assert CONTROL or "its backup fails" in run("status", check=False).stdout
        run("backup", "--to", f"{DIR}/another")

    run("put", "price", "real")
    run("backup", "--to", target)
    shut_down()
    shutil.copytree(cluster.dir, f"{DIR}/original")
    if not CONTROL:
        run_a_while("drill")
    shutil.rmtree(cluster.dir)
    shutil.copytree(f"{DIR}/original", cluster.dir)
    run_a_while("real", go_on)
    restore = ("restore", "--from", target, "--dir", f"{DIR}/new")
    if (restored := run(*restore, check=CONTROL)).returncode:
        run(*restore, "--at", re.search(r"`--at (\d+)` what both share", restored.stderr)[1])
    up("new")
    return rows()["price"] != "real" and f"the original's backup restores to {rows()}"


main(story)
