"""A Java or C# client reads a drill's rows, and from then on is lost to its own cluster.

Its link outlives the connection: the sequencer dies, its address leads to a copy's, and the next
read goes there without a probe. The client takes the copy's mark. The client must have been idle
since the copy was made, for under 50 s. With CASE=busy it has not, and the copy's `history_changed`
must not reach its caller. CONTROL=1 leaves the address unused. It needs root.
"""

import atexit
import os
import socket
import subprocess
import sys
import time

import client_drivers
from common import BINARY, CONTROL, HERE, PORT, Cluster, conclude, scratch, word

cluster, folder = Cluster(), scratch()
assert word(cluster.update([{"key": "{ann}/coins", "put": "100"}])) == "committed"

clients, links = {}, {}
for name in os.environ.get("CLIENTS", "java,csharp").split(","):
    # Each takes a sequencer at random, and both are to have the same.
    while PORT not in links.get(name, ()):
        clients[name] = client_drivers.Driver(name, cluster.ports["seq-0-1"])
        assert clients[name].send(op="read", keys=["{ann}/coins"])["status"] == "committed"
        links[name] = clients[name].peers()
        if links[name] != {PORT}:
            clients[name].close()
            links[name] = ()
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
assert word(cluster.update([{"key": "{ann}/coins", "add": 10}])) == "committed"
if os.environ.get("CASE") == "busy":
    for it in clients.values():
        assert it.send(op="read", keys=["{ann}/coins"])["status"] == "committed"

cluster.kill("seq-0-0")
if not CONTROL:
    server = socket.create_server(("127.0.0.1", PORT))
    socket.send_fds(channel, [b"."], [server.fileno()])
time.sleep(2)
seen = {name: it.send(op="read", keys=["{ann}/coins"]).get("rows") for name, it in clients.items()}
paid = [client_drivers.brief(it.pay("{bob}/coins")) for it in clients.values() for _ in range(5)]
bob = cluster.send("GET", "/v1/keys/{bob}/coins", node="seq-0-1").get("value", "0")
conclude(
    any(it != [["{ann}/coins", "110"]] for it in seen.values())
    or int(bob) < paid.count("committed"),
    f"Ann has 110 coins, and strict reads give {seen}. Bob's payments: {paid}, and he has {bob}",
)
