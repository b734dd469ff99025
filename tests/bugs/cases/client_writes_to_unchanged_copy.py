"""A drill runs a copy of the cluster's folders, with the same file, on a machine of its own.

An original sequencer is down, and its address leads to the copy's. The other originals serve.
Clients that have connected through a replica have no history mark, and commit writes in the copy.
They must commit all their writes in the original, and so must the program.
CONTROL=1 leaves the address unused. It needs root, for the namespaces that are the other machine.
"""

import atexit
import os
import socket
import subprocess
import sys
import threading
import time

from client_drivers import COMMANDS, Driver, brief
from common import BINARY, CONTROL, Cluster, conclude, lockstep, scratch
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
    lockstep("status", "--wait", "60", "--endpoint", channel.recv(100).decode())
    channel.send(b"ready")
    while passed := socket.recv_fds(channel, 1, 1)[1]:
        server = socket.socket(fileno=passed[0])
        threading.Thread(target=forward, args=[server], daemon=True).start()
    sys.exit()


if "COPY" in os.environ:
    threading.excepthook = lambda _: None
    run_copy(*os.environ["COPY"].split())

cluster, folder = Cluster(), scratch()
cluster.kill(*cluster.names)
subprocess.run(["cp", "-a", f"{cluster.dir}/.", folder], check=True)
cluster.start(*cluster.names)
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
assert channel.recv(5), "the copy did not start"


def stored(key, node):
    answer = cluster.send("POST", "/v1/read", {"keys": [key]}, node=node)
    assert answer["status"] == "committed", answer
    return sum(int(row["value"]) for row in answer.get("rows", []))


# Clients prefer a leader, so each sequencer has a turn.
lost, failed = dict.fromkeys([*COMMANDS, "program"], 0), set()
for dead in cluster.sequencers:
    assert not cluster.command("status", "--wait", "60").returncode
    cluster.kill(dead)
    live = next(it for it in cluster.sequencers if it != dead)
    if not CONTROL:
        server = socket.create_server(("127.0.0.1", cluster.ports[dead]))
        socket.send_fds(channel, [b"."], [server.fileno()])
    clients = {language: Driver(language, cluster.ports["rep-0-0"]) for language in COMMANDS}
    time.sleep(3)
    assert cluster.pay("bob", live) == "committed", "the original does not serve"
    for language, client in clients.items():
        key = f"{language}-{dead}"
        client.post(*[{"op": "update", "mutations": [["add", key, 1]]}] * 20)
        answers = [brief(it) for it in client.answers()]
        client.close()
        failed |= {f"{language}: {it}" for it in answers if it != "committed"}
        lost[language] += answers.count("committed") - stored(key, live)
    through_replica = ["--endpoint", f"127.0.0.1:{cluster.ports['rep-0-0']}"]
    for turn in range(10):
        key = f"program-{dead}-{turn}"
        done = subprocess.run([BINARY, "put", key, "1", *through_replica], capture_output=True)
        failed |= {f"program: {done.stderr}"} if done.returncode else set()
        lost["program"] += (not done.returncode) - stored(key, live)
    if max(lost.values()) > 0:
        break
    if not CONTROL:
        server.shutdown(socket.SHUT_RDWR)
    cluster.start(dead)
conclude(
    max(lost.values()) > 0 or failed,
    f"confirmed writes that the original lacks: {lost}; failures: {sorted(failed)}",
)
