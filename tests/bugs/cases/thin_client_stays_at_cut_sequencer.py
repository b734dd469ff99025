"""One follower loses its links to the other lanes. A Java client stays there, and two thirds of its
payments are refused.

The other eight sequencers, and all partitions, serve. CASE=csharp and CASE=go run those. CONTROL=1
cuts a follower that the client does not use.
"""

import os
import time
from collections import Counter

from client_drivers import Driver, brief
from common import CONTROL, conclude, harness, say, word

# isort: split
import stalls

case = os.environ.get("CASE", "java")
cluster = stalls.Faulty(
    {"memory_mb": 512}, proxied=lambda a, b: a[0] == b[0] == "s", partitions=3, lanes=3
)
wallets = [f"{{{harness.tag_on(it, 3, 'w')}}}/coins" for it in range(3)]
followers = [it for it in cluster.sequencers if not cluster.status(it).get("lane_leader")]
for _ in range(12):
    client = Driver(case, cluster.ports["rep-0-0"])
    assert {brief(client.pay(it)) for it in wallets} == {"committed"}
    used = [it for it in followers if cluster.ports[it] in client.peers()]
    if used:
        break
    client.close()
victim = next(it for it in followers if it != used[0]) if CONTROL else used[0]
cluster.cut([victim], [it for it in cluster.sequencers if it[:5] != victim[:5]])
time.sleep(4)

answers, end = Counter(), time.time() + 15
while time.time() < end:
    answers.update(brief(client.pay(it)) for it in wallets)
    time.sleep(0.3)
for other in set(cluster.sequencers) - {victim}:
    trade = {"mutations": [{"key": it + "/other", "add": 1} for it in wallets]}
    assert word(cluster.send("POST", "/v1/update", trade, other)) == "committed", other
say(victim, "is cut off from the other lanes")
conclude(set(answers) != {"committed"}, f"from 4 to 19 s after the cut: {dict(answers)}")
