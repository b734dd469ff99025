"""A restore gets a `receipt_retention_s` that did not hold at its epoch, so an order is paid twice.

Receipts are kept for good. An order is paid, and the nodes are killed. They start with a retention
that is far too short. The operator restores to the order's epoch, and gets the short one.
CONTROL=1 lets the backup catch up before the kill.

CASE=sequencers has no fault. The retention is removed from the cluster file, and the sequencers
alone are restarted, as the runbook has it. A restore brings the retention back. CONTROL=1 restarts
the replicas too.

LONG=1 (11 minutes) waits until the restored cluster pays the order again.
"""

import os
import time
from pathlib import Path

from common import CONTROL, PORT, Cluster
from local import DIR, main, run, send, up

TARGET, SETTING = f"{DIR}/backup", "receipt_retention_s = 600"
ORDER = {"id": "{ann}order", "mutations": [{"key": "{ann}/coins", "add": 7}], "timeout_ms": 10000}


def pay(port=PORT):
    return send("POST", "/v1/update", ORDER, port)["position"]


def shorten_after_a_kill():
    cluster = Cluster()
    run("backup", "--to", TARGET)
    paid = pay()
    time.sleep(3 * CONTROL)
    cluster.kill(*cluster.names)
    cluster.settings = SETTING
    cluster.start(*cluster.names)
    assert cluster.ready(*cluster.names)
    return paid


def remove_from_sequencers():
    cluster = Cluster(settings=SETTING)
    run("backup", "--to", TARGET)
    file = Path(cluster.dir, "cluster.toml")
    file.write_text(file.read_text().replace(SETTING, ""))
    for name in cluster.names if CONTROL else cluster.sequencers:
        cluster.processes[name].terminate()
        cluster.processes.pop(name).wait()
        cluster.start(name)
        assert cluster.ready(*cluster.names)
    time.sleep(5)
    return pay()


def story():
    paid = (remove_from_sequencers if os.environ.get("CASE") else shorten_after_a_kill)()
    run("backup", "--to", TARGET)
    run("restore", "--from", TARGET, "--dir", f"{DIR}/new", "--at", paid["epoch"])
    if not os.environ.get("LONG"):
        is_wrong = SETTING in Path(DIR, "new/cluster.toml").read_text()
        return is_wrong and f"ids were kept for ever at that epoch, and its restore has {SETTING}"
    up("new", port=PORT + 40)
    for second in range(800):
        time.sleep(1)
        for port in PORT, PORT + 40:
            send("PUT", "/v1/keys/tick", str(second).encode(), port)
        if (again := pay(PORT + 40)) != paid:
            return f"the order ran at {paid}, and again at {again}. The original answers {pay()}"


main(story)
