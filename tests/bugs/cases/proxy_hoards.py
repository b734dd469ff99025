"""Callers of one proxy stall, as a paused game server's do. The proxy must stay within its memory,
refuse more as `overloaded`, and serve again once they have gone.

Each has asked for a shop of 8 MB. With CASE=watches each has a watch of a busy prefix.
CONTROL=1 has them hang up in place of stalling.
"""

import os
import socket
import time

from common import CONTROL, Cluster, conclude, until, word
from proxying import PROXY_PORT, proxy

LIMIT_MIB = 620
CASE = os.environ.get("CASE")
cluster, links = Cluster(settings="memory_mb = 512" if not CASE else ""), []
for part in range(4):
    rows = [{"key": f"{{shop}}/{part}-{it}", "put": "x" * 250_000} for it in range(8)]
    assert word(cluster.update(rows)) == "committed"
proxy(cluster)


def has_room():
    return cluster.memory_mib("proxy", "VmHWM") < LIMIT_MIB


def stall(line, body=""):
    """Gives the response's status."""
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    link.connect(("127.0.0.1", PROXY_PORT))
    head = f"{line} HTTP/1.1\r\nhost: localhost\r\ncontent-length: {len(body)}\r\n\r\n"
    link.sendall((head + body).encode())
    status = int(link.recv(12)[9:])
    link.close() if CONTROL else links.append(link)
    return status


statuses = []
if CASE == "watches":
    statuses = [stall("GET /v1/watch?prefix={board}/") for _ in range(250)]
    for number in range(450):
        if has_room():
            cluster.update([{"key": "{board}/top", "put": "x" * 30000 + str(number)}])
            time.sleep(0.02)
else:
    while len(statuses) < 120 and has_room() and statuses.count(429) < 5:
        statuses.append(stall("POST /v1/read", '{"prefixes": ["{shop}/"], "timeout_ms": 30000}'))
peak_mib, was_within = cluster.memory_mib("proxy", "VmHWM"), has_room()
for link in links:
    link.close()
serves = until(lambda: stall("POST /v1/read", '{"prefixes": ["{shop}/"]}') == 200, 30)
conclude(
    not was_within or not serves or set(statuses) - {200, 429},
    f"{len(statuses)} callers got {set(statuses)}, and the proxy took {peak_mib} MiB",
)
