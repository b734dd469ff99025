"""A cluster with a backup is rolled back to a copy of its folders, and so loses writes that the
backup has. The backup rightly fails. After the next reboot of the machines it goes on by itself,
and appends the new history to the old one: status is healthy, `backup --to` says that all can be
restored, and the restore fails or is wrong.
CONTROL=1 leaves that reboot out. CASE=id loses only a payment whose rows were undone, so that the
hashes cannot notice.
"""

import json
import os
import shutil
import time

from common import CONTROL, Cluster
from local import DIR, main, rows, run, send, up

CASE = os.environ.get("CASE")


def story():
    cluster, target = Cluster(partitions=2), f"{DIR}/backup"

    def add(key, amount, **more):
        return cluster.send(
            "POST", "/v1/update", {"mutations": [{"key": key, "add": amount}], **more}
        )

    def reboot(names, meanwhile=lambda: None):
        for name in names:
            cluster.processes[name].terminate()
        for name in names:
            cluster.processes.pop(name).wait()
        cluster.forget_notes(*names)
        meanwhile()
        cluster.start(*names)
        assert cluster.ready(*cluster.names)

    def roll_back():
        shutil.rmtree(cluster.dir)
        shutil.copytree(f"{DIR}/copy", cluster.dir)

    run("backup", "--to", target)
    assert add("{ann}/coins", 100)["status"] == "committed"
    reboot(cluster.names, lambda: shutil.copytree(cluster.dir, f"{DIR}/copy"))
    assert add("{ann}/coins", 7, id="{ann}order-17")["status"] == "committed"
    if CASE == "id":
        assert add("{ann}/coins", -7)["status"] == "committed"
    reached = json.loads(run("backup", "--to", target, "--json").stdout)["epoch"]
    reboot(cluster.names, roll_back)
    while (
        cluster.send("POST", "/v1/read", {"keys": ["{ann}/coins"]})
        .get("position", {})
        .get("epoch", 0)
        < reached + 200
    ):
        pass
    time.sleep(3)
    print("after the roll-back:", run("status", check=False).stdout)
    if not CONTROL:
        reboot(cluster.names)
    assert add("{ann}/coins", 1)["status"] == "committed"
    resumed = run("backup", "--to", target, check=False)
    print(resumed.stdout, resumed.stderr, run("status", check=False).stdout)
    if resumed.returncode:
        return None
    checked, live = run("backup", "--check", target, check=False), rows()
    print("--check:", checked.stdout, checked.stderr)
    restored = run("restore", "--from", target, "--dir", f"{DIR}/new", check=False)
    if restored.returncode:
        return (
            f'`backup --to` exits 0 with "{resumed.stdout.split(". ")[-1].strip()}", and the '
            f"restore says: {restored.stderr.splitlines()[-1]}"
        )

    def found():
        return "found" in send("GET", "/v1/requests/%7Bann%7Dorder-17")

    had = found()
    cluster.kill(*cluster.names)
    up("new")
    if (rows(), found()) != (live, had):
        return (
            f"the restore exits 0 and mixes both histories: order-17 on record {found()}, in "
            f"the cluster {had}; rows {rows()}"
        )


main(story)
