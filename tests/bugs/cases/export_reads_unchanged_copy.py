"""A drill runs a copy of the cluster's folders, with the same file, on a machine of its own.

An original replica is down, and its API address leads to the copy's. Its siblings serve.
An export, `explain` or a sequencer's feed then gives the drill's rows.
CONTROL=1 leaves the address unused. It needs root, for the namespaces that are the other machine.
"""

import atexit
import json
import os
import socket
import subprocess
import sys
import threading
import time

from common import BINARY, CONTROL, Cluster, conclude, lockstep, say, scratch
from firewall import Firewall


def forward(server):
    """The socket listens in the original's network, and new ones belong to the copy's."""
    while True:
        ends = server.accept()[0], socket.create_connection(server.getsockname())
        for pair in (ends, ends[::-1]):
            threading.Thread(target=Firewall.carry, args=pair, daemon=True).start()


def run_copy(descriptor, *names):
    """Until its channel ends. The sequencers' notes in shared memory must be its own too."""
    subprocess.run("mount -t tmpfs copy /dev/shm && cp -a . /dev/shm/copy", shell=True, check=True)
    for name in names:
        words = [BINARY, "node", "--name", name, "--dir", "/dev/shm/copy"]
        node = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        atexit.register(node.kill)
    channel = socket.socket(fileno=int(descriptor))
    endpoint = channel.recv(100).decode()
    lockstep("status", "--wait", "60", "--endpoint", endpoint)
    lockstep("put", "{ann}/coins", "drill", "--endpoint", endpoint)
    lockstep("config", "--recording", "on", "--endpoint", endpoint)
    put = lockstep("put", "{ann}/sword", "drill", "--json", "--endpoint", endpoint)
    channel.send("{epoch}.{index}".format(**json.loads(put.stdout)["position"]).encode())
    while passed := socket.recv_fds(channel, 1, 1)[1]:
        server = socket.socket(fileno=passed[0])
        threading.Thread(target=forward, args=[server], daemon=True).start()
    sys.exit()


if "COPY" in os.environ:
    threading.excepthook = lambda _: None
    run_copy(*os.environ["COPY"].split())

cluster, folder = Cluster(), scratch()
assert not cluster.command("config", "--recording", "on").returncode
assert cluster.update([{"key": "{ann}/coins", "put": "real"}])["status"] == "committed"
cursor = cluster.send("GET", "/v1/changes")["cursor"]
cluster.kill(*cluster.names)
subprocess.run(["cp", "-a", f"{cluster.dir}/.", folder], check=True)
channel, theirs = socket.socketpair()
copy = subprocess.Popen(
    ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    + [sys.executable, os.path.abspath(__file__), BINARY],
    cwd=folder,
    env={**os.environ, "COPY": " ".join([str(theirs.fileno()), *cluster.names])},
    pass_fds=[theirs.fileno()],
)
theirs.close()
atexit.register(lambda: (channel.close(), copy.wait()))
channel.send(f"127.0.0.1:{cluster.ports['seq-0-0']}".encode())
position = channel.recv(100).decode()
assert position, "the copy did not start"
# So the copy's epochs are a little ahead.
time.sleep(3)
cluster.start(*cluster.names)
assert not cluster.command("status", "--wait", "60").returncode

dead = [name for name in cluster.names if name.startswith("rep") and name.endswith("-0")][0]
cluster.kill(dead)
if not CONTROL:
    server = socket.create_server(("127.0.0.1", cluster.ports[dead]))
    socket.send_fds(channel, [b"."], [server.fileno()])
time.sleep(3)
wrong = []
for words in ["export"], ["export", "--prefix", "{ann}/"], ["explain", position]:
    done = cluster.command(*words, text=True, timeout=90)
    say(*words, done.returncode, done.stdout, done.stderr[-200:])
    if not done.returncode and "drill" in done.stdout:
        wrong.append(" ".join(words))
for name in cluster.sequencers:
    if "drill" in str(cluster.send("GET", f"/v1/changes?from={cursor}", node=name)):
        wrong.append(f"the feed of {name}")
assert cluster.send("GET", "/v1/keys/{ann}/coins")["value"] == "real"
conclude(wrong, f"these gave the drill's rows, with no error: {wrong}")
