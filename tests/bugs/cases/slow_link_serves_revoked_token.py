"""A node whose links have grown slow serves a token after its revocation was confirmed.

News still arrives steadily, so the node keeps its lease. CASE=replica slows a replica in place of a
sequencer. CONTROL=1 delays nothing.
"""

import contextlib
import multiprocessing
import os
import queue
import socket
import threading
import time

import stalls
from common import CONTROL, conclude

delay_s = multiprocessing.RawValue("d", 0)


def delayed(source, target, _):
    def deliver():
        with contextlib.suppress(OSError):
            for due, data in iter(line.get, None):
                time.sleep(max(0, due - time.monotonic()))
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    line = queue.SimpleQueue()
    threading.Thread(target=deliver, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            line.put((time.monotonic() + delay_s.value, data))
    line.put(None)


def is_served():
    return (
        "hash" in cluster.send("GET", "/v1/hash", node=node, token=token)
        if is_replica
        else ("tokens" in cluster.send("GET", "/v1/tokens", node=node, token=token))
    )


stalls.trickle = delayed
is_replica = os.environ.get("CASE") == "replica"
node = "rep-0-2" if is_replica else "seq-0-2"
cluster = stalls.Faulty(proxied=lambda a, b: a == node, link_speed=1, secure=True)
token = cluster.grant("leaked", "admin")
time.sleep(2)
assert is_served()
for step in range(0 if CONTROL else 400):
    delay_s.value = step / 50
    time.sleep(0.1)
assert len(cluster.send("DELETE", "/v1/tokens/leaked")["tokens"]) == 1
served = is_served()
conclude(served, f"{node} served the revoked token: {served}")
