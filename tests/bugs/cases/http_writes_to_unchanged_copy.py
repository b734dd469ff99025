"""A plain HTTP caller commits writes in a drill's copy, whose cluster file is unchanged.

An original sequencer is down, and its address leads to the copy's. The other originals serve, and
lack those writes. CONTROL=1 leaves the address unused. It needs root, for the copy's namespaces.
With CASE=client the callers are the program and the four clients, and the other originals are
paused for that time.
"""

import atexit
import os
import signal
import socket
import subprocess
import sys

from client_drivers import COMMANDS, Driver, brief
from common import BINARY, CONTROL, HERE, Cluster, conclude, scratch, until, word

cluster, folder = Cluster(), scratch()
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
dead, live, third = cluster.sequencers
channel.send(f"127.0.0.1:{cluster.ports[dead]}".encode())
assert channel.recv(5), "the copy did not start"
assert not cluster.command("status", "--wait", "60").returncode

cluster.kill(dead)
if not CONTROL:
    server = socket.create_server(("127.0.0.1", cluster.ports[dead]))
    socket.send_fds(channel, [b"."], [server.fileno()])
assert until(lambda: cluster.pay("bob", live) == "committed", 20), "the original does not serve"
if os.environ.get("CASE") == "client":
    cluster.signal(signal.SIGSTOP, live, third)
    put = [BINARY, "put", "{ann}/coins", "1", "--endpoint", f"127.0.0.1:{cluster.ports[dead]}"]
    confirmed = int(not subprocess.run(put, capture_output=True).returncode)
    clients = [Driver(language, cluster.ports[dead]) for language in COMMANDS]
    for client in clients:
        client.post({"op": "update", "mutations": [["add", "{ann}/coins", 1]]})
    confirmed += [brief(client.answers()[0]) for client in clients].count("committed")
    cluster.signal(signal.SIGCONT, live, third)
    assert until(lambda: cluster.pay("bob", live) == "committed", 20), "it does not serve again"
else:
    confirmed = [cluster.pay("ann", dead) for _ in range(20)].count("committed")
answer = cluster.send("POST", "/v1/read", {"keys": ["{ann}/coins"]}, node=live)
assert word(answer) == "committed", answer
stored = sum(int(row["value"]) for row in answer.get("rows", []))
conclude(stored < confirmed, f"{confirmed} writes were confirmed, and the original has {stored}")
