"""A drill runs a copy of the cluster's folders, with the same file, on a machine of its own.

An original sequencer is down, and its address leads to the copy's. The other originals serve, and
the clients keep their writes from the copy. Their readers of the feed do not keep away from it:
- A Go reader that starts then is given the drill's transactions, which the cluster never committed.
  With a newer cursor it is told `history_changed`.
- A Python reader that was between two pages is told `history_changed`.
CONTROL=1 leaves the address unused. It needs root, for the namespaces that are the other machine.
"""

import atexit
import json
import os
import shlex
import socket
import subprocess
import sys
import threading
import time

from client_drivers import COMMANDS
from common import BINARY, CONTROL, Cluster, conclude, lockstep, scratch
from firewall import Firewall

import lockstep as client  # isort: skip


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
    for _ in range(3):
        lockstep("put", "{drill}/coins", "1", "--endpoint", endpoint)
    channel.send(b"ready")
    while passed := socket.recv_fds(channel, 1, 1)[1]:
        server = socket.socket(fileno=passed[0])
        threading.Thread(target=forward, args=[server], daemon=True).start()
    sys.exit()


if "COPY" in os.environ:
    threading.excepthook = lambda _: None
    run_copy(*os.environ["COPY"].split())

cluster, folder = Cluster(), scratch()
before_copy = cluster.send("GET", "/v1/changes")["cursor"]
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


def read(language, cursor):
    """A new reader, which asks for three transactions as soon as it has connected."""
    command = shlex.split(os.environ.get(f"CONFORM_{language.upper()}", COMMANDS[language]))
    line = json.dumps([{"op": "feed", "cursor": cursor, "count": 3, "timeout_ms": 1500}])
    try:
        said = subprocess.run(
            [*command, f"127.0.0.1:{cluster.ports['rep-0-0']}"],
            input=line + "\n",
            capture_output=True,
            text=True,
            timeout=2,
            env={**os.environ, "PYTHONPATH": "clients/python/src"},
        ).stdout.splitlines()
    except subprocess.TimeoutExpired:
        return "waits"
    answer = json.loads(said[1])[0] if said[1:] else {}
    return answer.get("code") or ("fed" if "fed" in answer else "waits")


assert not cluster.command("status", "--wait", "60").returncode
after_copy = cluster.send("GET", "/v1/changes")["cursor"]
# A reader stays with one sequencer, so the address of the leader, which clients prefer, is taken.
dead = next(
    it for it in cluster.sequencers if cluster.send("GET", "/v1/status", node=it)["lane_leader"]
)
live = next(it for it in cluster.sequencers if it != dead)
running = client.connect_blocking(f"127.0.0.1:{cluster.ports[live]}")
time.sleep(1)
pages = running.feed(after_copy)
next(pages)

cluster.kill(dead)
if not CONTROL:
    server = socket.create_server(("127.0.0.1", cluster.ports[dead]))
    socket.send_fds(channel, [b"."], [server.fileno()])
time.sleep(3)
wrong = {}
try:
    next(pages)
except client.Refused as error:
    wrong["a running Python reader"] = error.code
running.close()

# The original has committed nothing since either cursor, so a reader can only wait.
for language, turns in {"go": 12, "python": 4, "typescript": 4}.items():
    for age, cursor in {"older": before_copy, "newer": after_copy}.items():
        endings = [read(language, cursor) for _ in range(turns)]
        for ending in set(endings) - {"waits"}:
            key = f"new {language} readers with a cursor {age} than the copy"
            wrong[key] = f"{endings.count(ending)} of {turns} {ending}"
for cursor in before_copy, after_copy:
    page = cluster.send("GET", f"/v1/changes?from={cursor}", node=live)
    assert page["transactions"] == [], page
conclude(wrong, f"the original has no transactions and has lost no history: {wrong}")
