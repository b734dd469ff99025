"""A game server watches a shop of 15,000 listings of 400 bytes through the proxy, and one listing
changes all the time. It must get one fresh copy, and then the changes.

The copy alone is more than may lie unread, so the change behind it starts another, without end.
With CASE=slow the proxy's links carry 20 Mbit/s, and it takes the 2.5 s of the copy for silence.
CONTROL=1 watches 1,000 listings.
"""

import contextlib
import os
import socket
import threading
import time

from common import CONTROL, PORT, Cluster, conclude, until
from delays import spawn
from firewall import Firewall
from proxying import PROXY_PORT, fill, proxy, updates

IS_SLOW, SHIFT, BYTES_PER_S = os.environ.get("CASE") == "slow", 20, 2_500_000


def trickle(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(32768):
            time.sleep(len(data) / BYTES_PER_S)
            sink.sendall(data)


def relay(server, port):
    while True:
        near = server.accept()[0]
        with contextlib.suppress(OSError):
            far = socket.create_connection(("127.0.0.1", port))
            spawn(Firewall.carry, near, far)
            spawn(trickle, far, near)


class Throttled(Cluster):
    def start(self, *names):
        text = open(f"{self.dir}/cluster.toml").read()
        for port in self.ports.values():
            text = text.replace(f'api = "127.0.0.1:{port}"', f'api = "127.0.0.1:{port + SHIFT}"')
            spawn(relay, socket.create_server(("127.0.0.1", port + SHIFT)), port)
        with open(f"{self.dir}/cluster.toml", "w") as file:
            file.write(text)
        for name in names:
            self.spawn(name, "node", "--name", name, "--listen", f"127.0.0.1:{self.ports[name]}")


cluster = Throttled() if IS_SLOW else Cluster()
fill(cluster, "{shop}/", 1000 if CONTROL else 15000, 400)
proxy(cluster, endpoint=f"127.0.0.1:{PORT + SHIFT * IS_SLOW}")
copies, changes, is_over = [], [], threading.Event()


def follow():
    for update in updates(PROXY_PORT, "{shop}/", seconds=90):
        if update.get("rows"):
            (copies if update["fresh"] else changes).append(update["epoch"])


def reprice():
    while not is_over.wait(0.005):
        cluster.update([{"key": "{shop}/00007", "put": str(time.time())}])


spawn(follow)
spawn(reprice)
until(lambda: len(changes) >= 100 or len(copies) > 5, 40)
is_over.set()
conclude(len(changes) < 100 or len(copies) > 5, f"{len(copies)} copies and {len(changes)} changes")
