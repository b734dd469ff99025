"""A proxy reaches its cluster of three lanes only through a TCP balancer. It starts while the
cluster comes back from an outage: one sequencer listens, and the others follow.

None that it probes is up yet, so it takes the nodes' own addresses for the way, and keeps to that.
Every request is refused as `unreachable`, while /healthz says 200. It needs `unshare -rn`.
CONTROL=1 starts the proxy once the cluster is back.
"""

import os
import subprocess
import sys
import time
from types import SimpleNamespace

from common import BINARY, CONTROL, PORT, SRC, Cluster, conclude, until, word
from proxying import ask, connect, proxy

if os.environ.get("FRONT_PORT"):
    proxy(SimpleNamespace(tls=None, ports={}, processes={}), endpoint=sys.argv[-1])
    print("ready", flush=True)
    for line in sys.stdin:
        reply = ask(connect(), *line.split())
        print(word(reply.json), flush=True)
    sys.exit()

cluster, first = Cluster(partitions=3, lanes=3), "seq-0-1"


def start():
    balancer = [sys.executable, f"{SRC}/tests/end-to-end/balancer.py", str(cluster.ports[first])]
    command = [*balancer, sys.executable, __file__, BINARY, str(PORT), "-"]
    env, pipe = os.environ | {"FRONT_PORT": str(PORT + 91)}, subprocess.PIPE
    inside = subprocess.Popen(command, env=env, stdin=pipe, stdout=pipe, text=True)
    assert inside.stdout.readline() == "ready\n"
    return inside


def call(line):
    print(line, file=inside.stdin, flush=True)
    return inside.stdout.readline().strip()


cluster.kill(*cluster.sequencers)
cluster.start(first)
assert until(lambda: "node" in cluster.send("GET", "/v1/status", node=first), 30)
is_truthful = True
if not CONTROL:
    inside = start()
    time.sleep(1.5)
    is_truthful = call("GET /healthz") == "HTTP 503"
cluster.start(*set(cluster.sequencers) - {first})
assert cluster.ready(*cluster.names)
if CONTROL:
    inside = start()
commits = until(lambda: call("PUT /v1/keys/coins?timeout_ms=2000") == "committed", 30)
is_truthful &= commits and until(lambda: call("GET /healthz") == "HTTP 200", 10)
conclude(
    not is_truthful,
    f"with all nodes back it commits: {commits}. Its health was true: {is_truthful}",
)
