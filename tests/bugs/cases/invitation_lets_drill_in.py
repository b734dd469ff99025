"""`backup --to` on a cluster that has moved also invites a drill's copy, which takes the target.

A cluster is stopped, and copied for a drill. It is moved in the same downtime, so both have new
addresses, and both backups wait. The operator repeats `--to` on production alone, as the guide
says. The label does not say who is invited, so the copy may upload first. Production's backup then
fails for good, and a restore exits 0 with the drill's rows. Production's replicas are paused for
two seconds, to decide that race; RACE=1 leaves it open. CONTROL=1 stops the drill before `--to`.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from common import CONTROL, PORT, until
from local import DIR, main, rows, run, send, spawn, stop, up

TARGET = f"{DIR}/backup"


def replicas_of(cluster):
    nodes = Path(f"/proc/{cluster.pid}/task/{cluster.pid}/children").read_text().split()
    return [int(pid) for pid in nodes if "\0rep-" in Path(f"/proc/{pid}/cmdline").read_text()]


def story():
    original = up("shop", "--partitions", 1, "--lanes", 1, port=PORT + 30)
    assert send("PUT", "/v1/keys/price", b"real", PORT + 30)["status"] == "committed"
    run("backup", "--to", TARGET, "--endpoint", f"127.0.0.1:{PORT + 30}")
    stop(original)
    shutil.copytree(f"{DIR}/shop", f"{DIR}/drill")
    production, drill = up("shop"), up("drill", port=PORT + 60)
    assert send("PUT", "/v1/keys/price", b"drill", PORT + 60)["status"] == "committed"
    run("put", "sale", "real")
    time.sleep(3)
    if CONTROL:
        stop(drill)
    label = Path(TARGET, "label")
    before, slow = label.read_bytes(), [] if os.environ.get("RACE") else replicas_of(production)
    with open(f"{DIR}/said", "w") as said:
        command = spawn("backup", "--to", TARGET, out=said)
    while label.read_bytes() == before:
        assert command.poll() is None
    for how in signal.SIGSTOP, signal.SIGCONT:
        for pid in slow:
            os.kill(pid, how)
        time.sleep(2)
    until(lambda: command.poll() is not None, 30)
    print(f"`--to` exits {command.poll()}:", Path(DIR, "said").read_text().splitlines()[-1])
    stop(drill)
    stop(production)
    run("restore", "--from", TARGET, "--dir", f"{DIR}/new")
    up("new")
    return rows()["price"] != "real" and f"production's backup restores to {rows()}"


main(story)
