"""While two lanes are cut apart, sent calls between their partitions never run.

Every partition serves through the third lane, where a trade across all three commits. Buyers commit
150 calls there, each of which sends a payment. All must run within 30 s. CONTROL=1 cuts nothing.
"""

import time

from common import CONTROL, conclude, say, until, word
from cut_lanes import player_on, three_lanes
from sender_module import MODULE

PAYMENTS = 150
cluster, (third, one, other) = three_lanes()
wallets = [player_on(it, "w") + "coins" for it in range(3)]


def post(route, **body):
    return cluster.send("POST", f"/v1/{route}", body | {"timeout_ms": 5000}, f"seq-{third}-0")


def commit(route, **body):
    assert until(lambda: word(post(route, **body)) == "committed", 10), "the third lane is down"


def trade():
    commit("update", mutations=[{"key": it + "/x", "add": 1} for it in wallets])


def paid():
    return sum(int(row["value"]) for row in post("read", keys=wallets).get("rows", []))


assert word(cluster.send("PUT", "/v1/modules/m", MODULE)) == "committed"
if not CONTROL:
    cluster.cut(cluster.lane(one), cluster.lane(other))
time.sleep(4)
trade()
for number in range(PAYMENTS):
    call = {"procedure": "m.buy", "args": [wallets[number % 3], "pay"]}
    commit("call", id=f"order-{number}", writes=["{lockstep/timers/send}"], **call)
until(lambda: paid() == PAYMENTS, 30)
ran = paid()
trade()
cluster.heal()
say("after the cut has healed, all have run:", until(lambda: paid() == PAYMENTS, 15))
conclude(ran < PAYMENTS, f"{PAYMENTS - ran} of {PAYMENTS} sent payments had not run after 30 s")
