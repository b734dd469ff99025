"""One lane's leader loses its links to the other lanes, and stays the leader.

The proxy's trades from that lane to another are then refused, and at the other lanes' sequencers
any write to that lane's partition ends unknown. Its two followers commit both. CONTROL=1 cuts a
follower.
"""

import time
from collections import Counter

from common import CONTROL, conclude, harness, word
from proxying import proxy

# isort: split
import stalls

cluster = stalls.Faulty(
    {"memory_mb": 512}, proxied=lambda a, b: a[0] == b[0] == "s", partitions=3, lanes=3
)
proxy(cluster)
lane = (int(cluster.leader("epoch_leader", cluster.sequencers)[4]) + 1) % 3
leader = cluster.leader("lane_leader", cluster.lane(lane))
victim = next(it for it in cluster.lane(lane) if it != leader) if CONTROL else leader
wallets = [f"{{{harness.tag_on((lane + it) % 3, 3, 'w')}}}/coins" for it in range(2)]
trade = {"mutations": [{"key": it, "add": 1} for it in wallets]}
assert word(cluster.send("POST", "/v1/update", trade, "proxy")) == "committed"
cluster.cut([victim], [it for it in cluster.sequencers if it not in cluster.lane(lane)])
time.sleep(4)

answers, end = Counter(), time.time() + 15
while time.time() < end:
    answers[word(cluster.send("POST", "/v1/update", trade, "proxy"))] += 1
    time.sleep(0.1)
payment = {"mutations": [{"key": wallets[0] + "/other", "add": 1}], "timeout_ms": 2000}
others = Counter(
    word(cluster.send("POST", "/v1/update", payment, it))
    for it in cluster.sequencers
    if it not in cluster.lane(lane)
)
for it in set(cluster.lane(lane)) - {victim}:
    assert word(cluster.send("POST", "/v1/update", trade, it)) == "committed"
conclude(
    set(answers + others) != {"committed"},
    f"trades from 4 to 19 s after the cut: {dict(answers)}. Then, at other lanes: {dict(others)}",
)
