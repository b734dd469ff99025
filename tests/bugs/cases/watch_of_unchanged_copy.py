"""A drill runs a copy of the folders, with the same cluster file, on a machine of its own. One
original replica is down, and its address for clients leads to the copy's.

Ann is paid in the original, and has 110 coins. Watches and reads of bounded age must show those: at
a sequencer, through the proxy that paid her, and through one that has been idle since before the
copy was made. CONTROL=1 leaves the address unused. It needs root, for the copy's namespaces.
"""

import atexit
import os
import socket
import subprocess
import sys
import time

from common import BINARY, CONTROL, HERE, PORT, Cluster, conclude, scratch, word
from proxying import PROXY_PORT, proxy, updates

cluster, folder, dead = Cluster(), scratch(), "rep-0-1"
assert word(cluster.update([{"key": "{ann}/coins", "put": "100"}])) == "committed"
for number, name in enumerate(["idle watcher", "idle reader"], 1):
    proxy(cluster, name, PROXY_PORT + number, LOCKSTEP_ZONE="1")
cluster.kill(*cluster.names)
subprocess.run(["cp", "-a", f"{cluster.dir}/.", folder], check=True)
cluster.start(*cluster.names)
channel, theirs = socket.socketpair()
copy = subprocess.Popen(
    ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    + [sys.executable, f"{HERE}/client_writes_to_unchanged_copy.py", BINARY],
    cwd=folder,
    env={**os.environ, "COPY": " ".join([str(theirs.fileno()), *cluster.names])},
    pass_fds=[theirs.fileno()],
)
theirs.close()
atexit.register(lambda: (channel.close(), copy.wait()))
channel.send(f"127.0.0.1:{PORT}".encode())
assert channel.recv(5), "the copy did not start"
assert not cluster.command("status", "--wait", "60").returncode

cluster.kill(dead)
if not CONTROL:
    server = socket.create_server(("127.0.0.1", cluster.ports[dead]))
    socket.send_fds(channel, [b"."], [server.fileno()])
proxy(cluster, LOCKSTEP_ZONE="1")
payment = {"mutations": [{"key": "{ann}/coins", "add": 10}]}
assert word(cluster.send("POST", "/v1/update", payment, node="proxy")) == "committed"
# Longer than the age that the reads allow.
time.sleep(1.5)


def first_copy(node):
    return next(it for it in updates(cluster.ports[node], "{ann}/") if it.get("fresh"))["rows"][0]


def bounded_read(node):
    time.sleep(0.1)
    return cluster.send("GET", "/v1/keys/{ann}/coins?max_age_ms=1000", node=node)


seen = {f"a watch at {it}": first_copy(it)["value"] for it in ("proxy", "idle watcher", "seq-0-1")}
for node in "proxy", "idle reader":
    seen[f"reads at {node}"] = min(bounded_read(node)["value"] for _ in range(10))
conclude(set(seen.values()) != {"110"}, f"after Ann's 110 coins were committed: {seen}")
