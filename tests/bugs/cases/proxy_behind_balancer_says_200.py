"""A proxy reaches its secure cluster only through a TCP balancer. An operator revokes leaked tokens
through it, over HTTP, and a reader asks it for pages of the feed. No node fails.

The proxy names a sequencer for each such call, the one that the balancer chose refuses, and the
proxy turns that into `200 OK` with an empty body. The tokens stay in force. It needs `unshare -rn`.
CONTROL=1 lets the proxy reach the nodes at their own addresses.
"""

import json
import os
import subprocess
import sys
from types import SimpleNamespace

from common import BINARY, CONTROL, PORT, SRC, Cluster, conclude
from proxying import ask, connect, proxy

if name := os.environ.get("REVOKE"):
    inside = SimpleNamespace(tls=None, ports={}, processes={})
    secure = {it: os.environ[it] for it in ("LOCKSTEP_CA", "LOCKSTEP_TOKEN")}
    proxy(inside, endpoint=sys.argv[-1], **secure)
    calls = [("PUT", "/v1/keys/works"), ("DELETE", f"/v1/tokens/{name}"), ("GET", "/v1/changes")]
    replies = [ask(connect(), *call) for call in calls]
    print(json.dumps([[it.status, it.json] for it in replies]))
    sys.exit()

cluster = Cluster(secure=True)
secrets = {f"leaked{it}": cluster.grant(f"leaked{it}", "read-only") for it in range(4)}
# So that no call reaches its sequencer by luck.
ports = ",".join(str(cluster.ports[it]) for it in cluster.replicas)
behind = [] if CONTROL else [sys.executable, f"{SRC}/tests/end-to-end/balancer.py", ports]
env = os.environ | {"LOCKSTEP_CA": f"{cluster.dir}/certs/ca.pem", "LOCKSTEP_TOKEN": cluster.token}
wrong = []
for name, secret in secrets.items():
    command = [*behind, sys.executable, __file__, BINARY, str(PORT), f"127.0.0.1:{PORT}"]
    more = {"REVOKE": name, "FRONT_PORT": str(PORT + 91)}
    write, revocation, page = json.loads(subprocess.check_output(command, env=env | more))
    assert write[1]["status"] == "committed", write
    if cluster.send("GET", "/v1/keys/works", token=secret)["status"] == "committed":
        wrong.append(f"{name} still reads after {revocation}")
    if "cursor" not in page[1]:
        wrong.append(f"the feed gave {page}")
conclude(wrong, f"{len(wrong)} wrong: {wrong[:3]}")
