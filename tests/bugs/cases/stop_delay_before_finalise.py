"""A node that is set up as the changelog advises cannot start until the upgrade is finalised.

Step 1 of the changelog's upgrade is to go through its table, which says "set `--stop-delay 0`". In
step 3 the operator restarts a node with the new program. That passes its arguments on to the
previous program, which does not know the flag, and exits with 2. `finalise` needs every node.
With CONTROL=1 the node is restarted without the flag.
"""

from common import BINARY, CONTROL, conclude, until
from hosts import PREVIOUS, Hosts

cluster = Hosts(1, 1, "memory_mb = 512", program=PREVIOUS)
cluster.program = cluster.usual = BINARY
cluster.kill("seq-0-1")
cluster.spawn("seq-0-1", "node", "--name", "seq-0-1", *([] if CONTROL else ["--stop-delay", 0]))
until(lambda: cluster.status("seq-0-1").get("serving") or not cluster.runs("seq-0-1"), 30)
said = " ".join(cluster.log("seq-0-1", 6).split())
conclude(
    not cluster.runs("seq-0-1"),
    f"the node runs: {cluster.runs('seq-0-1')}. Its log ends: {said[-230:]}",
)
