"""A secure cluster is restored with no TLS and no tokens, if its backup was behind at a restart.

The target is unreachable while the cluster is made secure, gets a token and a secret row, and is
restarted once more. When the target is back, all epochs before that last start are uploaded under
the settings of the open cluster. A restore to one of them lets anyone read the row.
CONTROL=1 leaves out the second restart.
"""

import json
import os
import time

from common import CONTROL
from local import DIR, ENV, main, run, send, stop, up

TARGET = f"{DIR}/backup"


def stranger():
    return send("POST", "/v1/read", {"keys": ["{ann}/card"]})


def story():
    cluster = up("shop", "--partitions", 1, "--lanes", 1)
    run("backup", "--to", TARGET)
    stop(cluster)
    os.rename(TARGET, f"{TARGET}.unmounted")
    cluster = up("shop", "--secure")
    token = open(f"{DIR}/shop/certs/root.token").read().strip()
    ENV.update(LOCKSTEP_CA=f"{DIR}/shop/certs/ca.pem", LOCKSTEP_TOKEN=token)
    run("token", "create", "reader", "--role", "read-only")
    position = json.loads(run("put", "{ann}/card", "secret", "--json").stdout)["position"]
    assert stranger()["status"] != "committed"
    for second in range(15):  # Until the replicas have stored a checkpoint.
        run("put", "{bob}/coins", second)
        time.sleep(1)
    if not CONTROL:
        stop(cluster)
        cluster = up("shop", "--secure")
    os.rename(f"{TARGET}.unmounted", TARGET)
    run("backup", "--to", TARGET)
    stop(cluster)
    del ENV["LOCKSTEP_CA"], ENV["LOCKSTEP_TOKEN"]
    run("restore", "--from", TARGET, "--dir", f"{DIR}/new", "--at", position["epoch"])
    up("new")
    answer = stranger()
    return answer["status"] == "committed" and f"with no token, a read gives {answer['rows']}"


main(story)
