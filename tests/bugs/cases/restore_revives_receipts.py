"""Receipts that have passed `receipt_retention_s` count again just after a restore.

A look-up shows that an id's receipt is gone. The backup is restored to a later epoch. A new request
under that id is then refused as `id_reused`, which is final, though the old cluster would run it.
CONTROL=1 restarts the cluster instead. CASE=removed removes the retention before the backup ends.
"""

import atexit
import os
import subprocess
from pathlib import Path

from common import BINARY, CONTROL, PORT, Cluster, conclude, lockstep, until, word
from hosts import ask

cluster = Cluster(settings="request_ttl_s = 1\nreceipt_retention_s = 1")
backup, restored = f"{cluster.dir}/backup", f"{cluster.dir}/restored"


def pay(amount):
    return word(
        ask(PORT, "/v1/update", {"id": "bonus", "mutations": [{"key": "a", "add": amount}]})
    )


cluster.command("backup", "--to", backup, check=True)
assert pay(1) == "committed"


def is_gone():
    answer = cluster.send("GET", "/v1/requests/bonus")
    return word(answer) == "committed" and not answer.get("found")


assert until(is_gone, 60)
if os.environ.get("CASE") == "removed":
    cluster.kill(*cluster.names)
    file = Path(cluster.dir, "cluster.toml")
    file.write_text(file.read_text().replace("receipt_retention_s = 1", ""))
    cluster.start(*cluster.names)
    assert cluster.ready(*cluster.names) and until(is_gone, 20)
    cluster.command("put", "b", "1", check=True)
cluster.command("backup", "--stop", check=True)
cluster.kill(*cluster.names)
if CONTROL:
    cluster.start(*cluster.names)
    assert cluster.ready(*cluster.names)
else:
    lockstep("restore", "--from", backup, "--dir", restored)
    command = [BINARY, "up", "--dir", restored, "--port", str(PORT)]
    up = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    atexit.register(lambda: (up.terminate(), up.wait()))
    assert any("ready" in line for line in up.stdout)
answer = pay(2)
conclude(answer == "refused:id_reused", f"a new request under the expired id is {answer}")
