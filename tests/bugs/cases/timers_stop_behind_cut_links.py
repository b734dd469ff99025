"""No timer runs while a lane's leader cannot reach a partition's replicas.

Every node runs. Only the links between the leader and the replicas are cut, so the other two
sequencers feed them, and every request commits. But no timer runs, and none is listed as failing.
CONTROL=1 cuts a follower.
"""

import time

from common import CONTROL
from harness import RETURNS_NOTHING, conclude, word
from stalls import Faulty

TIMERS, QUEUES = 60, [f"{{lockstep/timers/{queue}}}/" for queue in range(16)]
cluster = Faulty(proxied=lambda a, b: a[:3] != b[:3])
assert word(cluster.send("PUT", "/v1/modules/m", RETURNS_NOTHING)) == "committed"
time.sleep(2)
leads = {it: cluster.send("GET", "/v1/status", node=it)["lane_leader"] for it in cluster.sequencers}
victim = next(it for it in leads if leads[it] != CONTROL)
cluster.cut([victim], cluster.replicas)
time.sleep(2)

# A name is a timer in one queue, and a plain row in the others.
puts = [{"key": f"{it}call/m.run/{name}", "put": 1} for it in QUEUES for name in range(TIMERS)]
assert word(cluster.send("POST", "/v1/update", {"mutations": puts})) == "committed"
end, waiting, writes = time.time() + 15, TIMERS, []
while waiting and time.time() < end:
    time.sleep(0.5)
    writes.append(cluster.pay("ann"))
    entries = cluster.send("POST", "/v1/read", {"prefixes": [f"{it}due/" for it in QUEUES]})
    waiting = len(entries.get("rows", [])) if word(entries) == "committed" else waiting
assert "committed" in writes, "the partition does not serve"
conclude(
    waiting > 0,
    f"with {victim} cut, {waiting} of {TIMERS} due timers have not run, while "
    f"{writes.count('committed')} of {len(writes)} writes committed",
)
