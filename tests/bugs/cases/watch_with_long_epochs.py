"""With `epoch_interval_ms = 1000`, a watch of a healthy cluster keeps going stale.

It gives copies in place of changes. CONTROL=1 sets 200.
"""

import json
import time

from common import CONTROL, Cluster, conclude, until
from local import spawn

cluster = Cluster(settings=f"epoch_interval_ms = {200 if CONTROL else 1000}")
path = f"{cluster.dir}/watch"
spawn("watch", "--json", "{ann}/", out=open(path, "w"))
until(lambda: open(path).read(), 15)
end, paid = time.time() + 25, 0
while time.time() < end:
    paid += cluster.update([{"key": "{ann}/coins", "add": 1}])["status"] == "committed"
updates = [json.loads(line) for line in open(path) if line.startswith("{")]
stale, fresh = (sum(it[name] for it in updates) for name in ("stale", "fresh"))
changes = len(updates) - stale - fresh
conclude(
    stale > 1 or not changes, f"{paid} payments: {changes} changes, {fresh} copies, {stale} stale"
)
