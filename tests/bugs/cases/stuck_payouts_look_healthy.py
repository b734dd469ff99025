"""Every payout of a shop fails, and the status is `healthy`, with no alert even pending.

The payout's procedure is disabled, as after a bad deploy. The buyers have paid, and the sellers get
nothing. CONTROL=1 disables nothing. It needs `prometheus`. payouts.ts is the module's source.
"""

import json
import time

from alerts import Prometheus
from common import CONTROL, HERE, conclude, until
from site3 import Site

site = Site("--partitions", 1)
prometheus = Prometheus(site)
site.must("deploy", "shop", HERE + "/payouts_good.wasm")
site.must("put", "{ann}/coins", 1000)
site.must("put", "{bob}/coins", 0)
if not CONTROL:
    site.must("disable", "shop.pay")
healths, alerts, paid, end = [], set(), 0, time.time() + 40
while time.time() < end:
    site.must("call", "shop.buy", "ann", "bob", 10, 0)
    paid += 10
    time.sleep(2)
    healths.append(site.must("status").splitlines()[0])
    alerts.update(prometheus.alerts())
is_paid = until(lambda: int(site.must("get", "{bob}/coins")) == paid, 3)
failing = json.loads(site.must("timers", "--failing", "--json"))["count"]
assert is_paid or failing
conclude(
    not is_paid and not alerts and any(it.startswith("healthy") for it in healths[-3:]),
    f"{failing} payouts fail after 40 s. Status: `{healths[-1]}`. Alerts: {sorted(alerts)}",
)
