"""While two lanes are cut apart, a fee wallet cannot be read, and its partition's watches freeze.

The links between the epoch leader's lane and another are cut. A fee wallet on that other lane's
partition is watched through the third lane, and gets deposits, but the partition has no other work.
Within 20 s the watch must show one or say that it is stale, and a new watch must begin. Then a
strict read of the wallet must be served within 20 s. CONTROL=1 cuts nothing.
"""

import http.client
import json
import threading
import time

from common import CONTROL, conclude, until, word
from cut_lanes import player_on, three_lanes

cluster, (leading, far, third) = three_lanes()
node = f"seq-{third}-0"
fees, ann, bob = player_on(far, "f"), player_on(far, "a"), player_on(third, "b")


def commits(route, **body):
    answer = cluster.send("POST", f"/v1/{route}", body | {"timeout_ms": 3000}, node)
    return word(answer) == "committed"


def update(*mutations):
    return commits("update", mutations=mutations)


def watch(prefix):
    updates = []

    def read():
        link = http.client.HTTPConnection("127.0.0.1", cluster.ports[node])
        link.request("POST", "/v1/watch", json.dumps({"prefixes": [prefix]}))
        for line in link.getresponse():
            if line.startswith(b"data:"):
                updates.append(json.loads(line[5:]))

    threading.Thread(target=read, daemon=True).start()
    return updates


wallets = {"key": fees + "coins", "put": "0"}, {"key": ann + "coins", "put": "100"}
assert until(lambda: update(*wallets), 20)
earlier = watch(fees)
assert until(lambda: earlier, 20)
if not CONTROL:
    cluster.cut(cluster.lane(leading), cluster.lane(far))
time.sleep(5)
earlier.clear()
watches = {"the watch of the fees": earlier, "a new watch of Ann": watch(ann)}
paid, end = 0, time.time() + 20
while time.time() < end and not (paid and all(watches.values())):
    paid += update({"key": bob + "coins", "add": -1}, {"key": fees + "coins", "deposit": 1})
    time.sleep(0.1)
failures = [f"{name} gave nothing" for name, updates in watches.items() if not updates]
if not until(lambda: commits("read", keys=[fees + "coins"]), 20):
    failures.append("the fees could not be read for 20 s")
assert paid and update({"key": ann + "coins", "add": 1}), "the partition does not serve"
conclude(failures, "; ".join([f"the partition took {paid} deposits", *failures]))
