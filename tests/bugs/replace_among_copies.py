"""`lockstep replace`, run among copies of a cluster, takes a name in production.

The set-up is that of restore_drill_by_names.py. The replacement's host is silent while one of its
nodes is replaced among the copies. The new node then calls on the others there, with its claim.
"""

import os
import shutil
import signal
import subprocess
import tempfile
import time

from harness import BINARY, PORT, conclude
from restore_drill import is_healthy, lockstep, on, running, set_up, start, start_all, stop, write


def harm_of_a_claim():
    stop("abd")
    for host in "abd":
        shutil.copytree(host, f"copy-{host}")
    start_all("abd")
    write("new")
    for node in running["d"]:
        node.send_signal(signal.SIGSTOP)
    start("copy-a", 0), start("copy-b", 1)
    time.sleep(2)
    files = "--cluster copy-d/etc/cluster.toml --dir copy-d/data"
    claim = f"{BINARY} replace seq-0-2 --host 127.0.0.23 --accept-data-loss {files}"
    running["copy-d"] = [subprocess.Popen(on("copy-d", claim))]
    endpoint, end = f"127.0.0.23:{PORT}", time.time() + 60
    while "nodes serving" not in lockstep("status", "copy-d", LOCKSTEP_ENDPOINT=endpoint):
        assert time.time() < end, "the copy did not claim the name"
    for node in running["d"]:
        node.send_signal(signal.SIGCONT)
    time.sleep(5)
    lockstep("put --timeout 5 {x} staging", "copy-d", LOCKSTEP_ENDPOINT=endpoint)
    harm = ["a node of production stopped" for node in running["d"] if node.poll() is not None]
    stop(["copy-a", "copy-b", "copy-d"])
    harm += ["production is not healthy"] * (not is_healthy(20))
    return harm + ["a write to the copy landed in it"] * (lockstep("get {x}") == "staging")


with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    os.chdir(folder)
    try:
        set_up(["host1", "host2", "host3"])
        harm = harm_of_a_claim()
    finally:
        for node in running.get("d", []):
            node.send_signal(signal.SIGCONT)
        stop(running)
conclude(bool(harm), "; ".join(harm) or "the claim did no harm")
