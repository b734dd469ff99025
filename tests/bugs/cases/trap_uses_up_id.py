"""A bad deploy that traps uses up a payment's chosen id, so no later delivery of its notice pays.

The module is rolled back, and the notice is delivered again under the same id.
CONTROL=1 disables the procedure in place of the bad deploy.
"""

from common import CONTROL, Cluster, conclude, harness, word
from local import run

TRAPS = harness.module(b"\0")
cluster = Cluster()


def deliver():
    notice = {"id": "{ann}card-17", "procedure": "shop.run", "writes": ["{ann}/coins"]}
    return word(cluster.send("POST", "/v1/call", notice))


assert word(cluster.send("PUT", "/v1/modules/shop", harness.RETURNS_NOTHING)) == "committed"
if CONTROL:
    run("disable", "shop.run")
else:
    assert word(cluster.send("PUT", "/v1/modules/shop", TRAPS)) == "committed"
assert (first := deliver()) != "committed"
run("enable", "shop.run") if CONTROL else run("rollback", "shop")
again = deliver()
conclude(again != "committed", f"the notice got {first}, and {again} after the repair")
