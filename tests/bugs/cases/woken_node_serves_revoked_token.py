"""A machine that wakes from a suspension serves a token that was revoked while it slept.

Linux's monotonic clock stands still in a suspension, and a node's lease on its tokens counts by
that clock alone. Here a sequencer and a replica sleep (SIGSTOP, and that clock misses the time),
and their network is back 1.5 s after they wake. Their wall clocks and uptimes are right.
CONTROL=1 pauses them in the same way, with the monotonic clock running. It needs a C compiler.
"""

import mmap
import os
import signal
import struct
import subprocess
import time
from unittest import mock

from common import CONTROL, HERE, conclude, say, scratch, word
from stalls import Faulty

folder = scratch()
shim, offset = folder + "/clock.so", folder + "/offset"
subprocess.run(["cc", "-w", "-shared", "-fPIC", "-o", shim, HERE + "/fast_clock.c"], check=True)
with open(offset, "wb") as file:
    file.write(bytes(8))
with open(offset, "r+b") as file:
    ahead = mmap.mmap(file.fileno(), 8)
SLEEPERS = ["seq-0-2", "rep-0-2"]


class Sleepy(Faulty):
    def spawn(self, name, *arguments):
        env = (
            {"LD_PRELOAD": shim, "CLOCK_AHEAD": offset, "CLOCK_SLEEPS": "1"}
            if name in SLEEPERS
            else {}
        )
        with mock.patch.dict(os.environ, env):
            super().spawn(name, *arguments)


cluster = Sleepy(proxied=lambda a, b: a in SLEEPERS, secure=True)
assert word(cluster.send("PUT", "/v1/keys/%7Bann%7D/coins", b"100")) == "committed"
token = cluster.grant("leaked", "admin")
READ = "/v1/keys/%7Bann%7D/coins?max_age_ms=60000&timeout_ms=300"
ASKED = [("seq-0-2", "/v1/tokens", "tokens"), ("rep-0-2", READ, "value")]
time.sleep(2)
for node, path, field in ASKED:
    assert field in cluster.send("GET", path, node=node, token=token)

cluster.signal = lambda number: [cluster.processes[it].send_signal(number) for it in SLEEPERS]
cluster.signal(signal.SIGSTOP)
slept = time.monotonic_ns()
cluster.cut(SLEEPERS, [it for it in cluster.names if it not in SLEEPERS])
time.sleep(1)
assert len(cluster.send("DELETE", "/v1/tokens/leaked")["tokens"]) == 1
answered = time.time()
time.sleep(8)
if not CONTROL:
    ahead[:] = struct.pack("q", slept - time.monotonic_ns() + 50_000_000)
cluster.signal(signal.SIGCONT)
served, woke = [], time.time()
while time.time() < woke + 1.5:
    for node, path, field in ASKED:
        answer = cluster.send("GET", path, node=node, token=token)
        if field in answer:
            served.append((node, round(time.time() - answered, 1)))
    time.sleep(0.2)
cluster.heal()
say("last answer:", answer)
conclude(served, f"the token was served, so many seconds after its revocation's answer: {served}")
