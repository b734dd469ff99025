"""An import over a slow uplink cancels the cluster's timers, and then can never finish.

A cluster with 20,000 timers is exported, and the file is imported into it over 2 Mbit/s, as after a
bad deploy. Having cancelled the timers, the import deletes their entries with 16 large updates at
once, outside its window. They time out in the link's queue, and are sent again behind themselves.
CONTROL=1 deletes the timers and their entries first. It needs root, for a network namespace.
"""

import json
import time

import slow_link
from common import CONTROL, Cluster, conclude, scratch, word
from steps_module import STEPS_MODULE, arguments

TIMERS = 20_000
slow_link.enter_namespace()
cluster, path = Cluster(), f"{scratch()}/rows.jsonl"
assert word(cluster.send("PUT", "/v1/modules/auctions", STEPS_MODULE)) == "committed"
due = str(int(time.time() * 1000) + 86_400_000)
for first in range(0, TIMERS, 1000):
    steps = [("timer", "mark", f"{{lot-{n:032}}}/closed", due) for n in range(first, first + 1000)]
    call = {"procedure": "auctions.run", "args": arguments(steps), "discover": True}
    assert word(cluster.send("POST", "/v1/call", call)) == "committed"
time.sleep(5)
with open(path, "wb") as file:
    file.write(cluster.command("export", check=True).stdout)
for queue in range(16 * CONTROL):
    cluster.command("delete", "--prefix", f"{{lockstep/timers/{queue}}}/", check=True)
slow_link.limit([cluster.ports[it] for it in cluster.sequencers], 2000, "dport")

began = time.time()
done = cluster.command("import", path, text=True, timeout=380)
left = json.loads(cluster.command("timers", "--json", check=True).stdout)["count"]
conclude(
    done.returncode,
    f"exit {done.returncode} after {time.time() - began:.0f} s, with {left} of {TIMERS} timers: "
    f"{done.stderr.splitlines()[-2:]}",
)
