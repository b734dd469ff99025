"""The epoch log gets a leader with another `receipt_retention_s` in the pause of a change of lanes,
while a backup runs. No replica can then enter the new era, and no restart helps.

The operator sets the retention as the runbook says, in each file, and restarts the sequencers one
at a time. The last restart, which is the leader's, falls in the pause. The links take 2 ms.
CASE=crash restarts none before, and kills all three in the pause. CONTROL=1 leaves the files alone.
"""

import json
import os
import signal
import time

from common import CONTROL, conclude, scratch, until
from site3 import HOSTS, Site

site = Site("--partitions", 1, "--lanes", 2, settings="link_delay_us = 2000")
sequencers = [name for name in site.names if name.startswith("seq")]
site.must("backup", "--to", scratch())
site.must("put", "coins", 100)
nodes = json.loads(site.must("status", "--wait", "--json"))["nodes"]
last = [node["name"] for node in nodes if node["epoch_leader"]]
last = sequencers if os.environ.get("CASE") == "crash" else last
for host in HOSTS * (not CONTROL):
    site.set("receipt_retention_s = 2592000", site.etc(host) + "/cluster.toml")
for name in sorted(set(sequencers) - set(last)):
    site.stop(name)
    site.start(name)
    site.must("status", "--wait")

site.stop("rep-0-2")  # The pause then lasts two seconds.
resize = site.begin("resize", "--lanes", 1, "--yes")
assert until(lambda: "transactions wait" in resize.said(), 30), resize.said()
site.stop(*last, how=signal.SIGKILL if len(last) > 1 else signal.SIGTERM)
site.start(*last)
time.sleep(8)
site.start("rep-0-2")


def serves():
    return until(lambda: site.run("get", "coins").stdout.strip() == "100", 30)


if not (is_back := serves()):
    site.show("status")
    site.stop(*site.names)
    site.start(*site.names)
    is_back = serves()
    site.show("status")
conclude(not is_back, "no row can be read after the change of lanes, nor after a restart of all")
