"""With two lanes and lane 0 down, a restart of lane 1's three processes stops lane 1's partitions too.

Their replay needs lane 0's entries, and no other lane has a copy. The control restarts the same three while lane 0 runs.
"""
from stalls import *

cluster = Faulty({"election_timeout_ms": 200}, partitions=2, lanes=2)
players, others = cluster.players([1], 500), cluster.players([1], 500, "q")
checkout = Stream(cluster, 100, trades(players, players), nodes=cluster.lane(1))
through_lane_0 = Stream(cluster, 100, trades(others, others), nodes=cluster.lane(0))


def restart_deputy(title):
    cluster.kill(*cluster.lane(1))
    cluster.start(*cluster.lane(1))
    zero = time.time()
    time.sleep(13.5)
    print(title)
    timeline(checkout, zero, 0, 12, 4)
    return checkout.between(zero + 8, zero + 12)


time.sleep(3)
if restart_deputy("lane 1 restarts:").failed > 0.05:
    set_up_failed("the control failed")
cluster.kill(*cluster.lane(0))
time.sleep(3)
late = restart_deputy("lane 1 restarts, 3 s after lane 0 died:")
conclude(late.failed > 0.5, f"of the trades within partition 1, which lane 1 feeds, {late}")
