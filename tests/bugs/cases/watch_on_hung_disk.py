"""When one replica's disk hangs, the watches that it serves freeze, and nothing says so.

Ann's wallet is watched through a proxy and through a sequencer, both in zone 1. The disk of the
replica there hangs. Bob, whose rows are not in memory, pays Ann once, and the other two replicas
commit that. Each watch must say that it is stale, and then show the payment. A new watch of Cy's
cold wallet must begin. CONTROL=1 leaves the disk alone. It needs `cc`.
"""

import atexit
import http.client
import json
import os
import subprocess
import threading

from common import BINARY, CONTROL, HERE, PORT, Cluster, conclude, say, scratch, until, word

VICTIM, PROXY = "rep-0-1", PORT + 90
folder = scratch()
shim, stall_file = f"{folder}/hung_disk.so", f"{folder}/hung"
subprocess.run(["cc", "-shared", "-fPIC", f"{HERE}/hung_disk.c", "-o", shim, "-ldl"], check=True)


def status():
    return cluster.send("GET", "/v1/status", node=VICTIM, patience=2)


def watch(player, node):
    updates = []

    def read():
        link = http.client.HTTPConnection("127.0.0.1", cluster.ports[node])
        link.request("GET", f"/v1/watch?prefix=%7B{player}%7D/")
        for line in link.getresponse():
            if line.startswith(b"data:"):
                updates.append(update := json.loads(line[5:]))
                say(node, update)

    threading.Thread(target=read, daemon=True).start()
    return updates


def shows(updates, coins):
    return bool(updates) and [row["value"] for row in updates[-1]["rows"]] == [coins]


cluster = Cluster(settings="checkpoint_interval_s = 1")
wallets = [{"key": f"{{{it}}}/coins", "put": "100"} for it in ("ann", "bob", "cy")]
filled = cluster.update(wallets)["position"]["epoch"]

# A restart after a checkpoint leaves the rows on disk only, as eviction would.
assert until(lambda: status().get("durable_epoch", 0) >= filled, 40), status()
cluster.processes[VICTIM].terminate()
cluster.processes.pop(VICTIM).wait()
os.environ.update(LD_PRELOAD=shim, STALL_FILE=stall_file)
cluster.start(VICTIM)
del os.environ["LD_PRELOAD"]
assert cluster.ready(VICTIM)

env = {"LOCKSTEP_ENDPOINT": f"127.0.0.1:{PORT}", "LOCKSTEP_ZONE": "1"}
listen = "--listen", f"127.0.0.1:{PROXY}"
atexit.register(subprocess.Popen([BINARY, "proxy", *listen], env=env).kill)
cluster.ports["proxy"] = PROXY
assert until(lambda: word(cluster.send("GET", "/v1/keys/x", node="proxy")) == "committed", 30)

watches = [watch("ann", "proxy"), watch("ann", "seq-0-1")]
assert until(lambda: all(watches) and status()["counters"]["watches"] == 2, 30), status()
if not CONTROL:
    open(stall_file, "w").close()
cold = watch("cy", "proxy")
payment = [{"key": "{bob}/coins", "add": -1}, {"key": "{ann}/coins", "add": 1}]
assert word(cluster.update(payment)) == "committed"
say("paid")
has_moved = until(lambda: all(shows(it, "101") for it in watches) and shows(cold, "100"), 20)
conclude(not has_moved, f"the watches have given {[len(it) for it in (*watches, cold)]} updates")
