"""A restore takes `secure` and `receipt_retention_s` from partition 0's last base, which may be a
day old.

By default: a cluster with a backup is made secure (`up --secure`), gets a token and a secret row,
and is restored to its end. The restored cluster has no TLS and no tokens, so anyone reads that row.
CASE=receipts: `receipt_retention_s` is removed, so ids are kept for ever. The restored cluster has
the old retention again. With LONG=1 (11 minutes) the script waits until it pays an order twice.
CONTROL=1 makes the change before the backup is started.
"""

import os
import time

from common import CONTROL
from local import DIR, ENV, main, rows, run, send, stop, up

TARGET = f"{DIR}/backup"


def secure():
    def make_secure(cluster):
        stop(cluster)
        ENV.update(LOCKSTEP_CA=f"{DIR}/shop/certs/ca.pem")
        cluster = up("shop", "--secure")
        ENV.update(LOCKSTEP_TOKEN=open(f"{DIR}/shop/certs/root.token").read().strip())
        return cluster

    cluster = up("shop")
    if not CONTROL:
        run("backup", "--to", TARGET)
    cluster = make_secure(cluster)
    run("token", "create", "reader", "--role", "read-only")
    run("put", "{ann}/card", "secret")
    run("backup", "--to", TARGET)

    def stranger():
        return send("POST", "/v1/read", {"keys": ["{ann}/card"]})

    assert stranger()["status"] != "committed"
    stop(cluster)
    del ENV["LOCKSTEP_CA"], ENV["LOCKSTEP_TOKEN"]
    print(run("restore", "--from", TARGET, "--dir", f"{DIR}/new").stdout)
    up("new")
    answer = stranger()
    if answer["status"] == "committed":
        return (
            f"a secure cluster was restored as an open one: with no TLS and no token, a read "
            f"gives {answer['rows']}"
        )


def receipts():
    def restart_with(cluster, setting):
        stop(cluster)
        path = f"{DIR}/shop/cluster.toml"
        text = "".join(line for line in open(path) if "receipt_retention_s" not in line)
        if "[settings]" not in text:
            text += "\n[settings]\n"
        open(path, "w").write(text.replace("[settings]\n", f"[settings]\n{setting}\n"))
        return up("shop")

    def pay():
        return send(
            "POST",
            "/v1/update",
            {"id": "{ann}order-17", "mutations": [{"key": "{ann}/coins", "add": 100}]},
        )

    cluster = restart_with(up("shop"), f"receipt_retention_s = {RETENTION_S}")
    if not CONTROL:
        run("backup", "--to", TARGET)
    cluster = restart_with(cluster, "")
    first = pay()
    assert first["status"] == "committed"
    run("backup", "--to", TARGET)
    stop(cluster)
    run("restore", "--from", TARGET, "--dir", f"{DIR}/new")
    stale = [
        line.strip()
        for line in open(f"{DIR}/new/cluster.toml")
        if line.startswith("receipt_retention_s")
    ]
    if not os.environ.get("LONG"):
        return stale and f"the cluster kept ids for ever, and its restored copy has {stale[0]}"
    up("new")
    for second in range(RETENTION_S + 200):
        time.sleep(1)
        run("put", "{bob}/x", second)
        again = pay()
        if again["status"] == "committed" and again["position"] != first["position"]:
            return (
                f"order-17 ran at {first['position']} and again at {again['position']}: "
                f"coins = {rows()['{ann}/coins']}"
            )


RETENTION_S = 600
main(receipts if os.environ.get("CASE") == "receipts" else secure)
