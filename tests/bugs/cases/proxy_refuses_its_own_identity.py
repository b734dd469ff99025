"""After a sequencer's replacement and a resize, a running proxy refuses every new client and
command.

It describes the cluster by the new identity, and takes calls that name that identity for another
cluster's. CONTROL=1 restarts the sequencer in place.
"""

import subprocess
import time

from common import BINARY, CONTROL, PORT, Cluster, conclude, say
from proxying import PROXY_PORT, proxy

cluster, door = Cluster(partitions=2), PROXY_PORT
proxy(cluster)


def run(port, *words):
    command = [BINARY, *words, "--endpoint", f"127.0.0.1:{port}"]
    done = subprocess.run(command, env={}, capture_output=True, text=True, timeout=90)
    say(*words, "->", done.returncode, done.stderr.strip()[-200:])
    return done.returncode


cluster.kill("seq-0-2")
if CONTROL:
    cluster.start("seq-0-2")
else:
    cluster.ports["seq-0-2"] = PORT + 40
    cluster.spawn("seq-0-2", "replace", "seq-0-2", "--host", "127.0.0.1", "--port", str(PORT + 40))
assert cluster.ready(*cluster.names), cluster.log("seq-0-2")
assert run(door, "put", "{ann}/coins", "1") == 0
assert run(PORT, "resize", "--partitions", "1") == 0
time.sleep(6)
codes = [run(door, "put", "{ann}/coins", "2"), run(door, "get", "{ann}/coins")]
assert run(PORT, "get", "{ann}/coins") == 0
conclude(any(codes), f"commands through the proxy exit with {codes}")
