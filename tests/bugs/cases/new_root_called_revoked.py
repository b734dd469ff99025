"""After a theft, the operator revokes the root token, stops the cluster, makes a new root token and
a new CA, and starts the sequencers. Until a partition runs, they call the new root token revoked.

They know no other token, so nobody can see their status or run `recover`. The refusal is not
retryable. CONTROL=1 replaces the root token without revoking the old one first.
"""

import os
import time

from common import CONTROL, PORT, Cluster, conclude, lockstep, say, word

cluster = Cluster(secure=True)
certs = f"{cluster.dir}/certs"
if not CONTROL:
    assert word(cluster.send("DELETE", "/v1/tokens/root")) == "done"
time.sleep(1)
cluster.kill(*cluster.names)
os.remove(f"{certs}/root.hash")
lockstep("certs", "--cluster", f"{cluster.dir}/cluster.toml", "--new-ca")
cluster.token = open(f"{certs}/root.token").read().strip()
cluster.tls.load_verify_locations(f"{certs}/ca.pem")
cluster.start(*cluster.sequencers)
time.sleep(8)
env = {"LOCKSTEP_CA": f"{certs}/ca.pem", "LOCKSTEP_TOKEN": cluster.token}
status = lockstep("status", "--endpoint", f"127.0.0.1:{PORT}", env=env, check=False)
say("status:", (status.stdout + status.stderr).splitlines()[0])
write = cluster.pay("ann")
cluster.start(*cluster.replicas)
assert cluster.ready(*cluster.names), "the new root token is not in force"
conclude("unauthenticated" in status.stderr + write, f"the root token in force got {write}")
