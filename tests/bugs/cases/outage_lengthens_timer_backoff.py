"""After an outage, a timer's first abort puts it off by minutes, and not by a second.

Timers need a partition that is down for 45 s. When it is back their procedure is disabled for ten
seconds, so their first run aborts. The outage's refusals have been counted as failures, and the
wait after an abort doubles for each of those. After a minute's outage it is the full ten minutes.
CONTROL=1 leaves out the outage.
"""

import time

from common import CONTROL, Cluster, conclude, until, word
from harness import tag_on
from steps_module import STEPS_MODULE, arguments

cluster = Cluster(partitions=3)
assert word(cluster.send("PUT", "/v1/modules/m", STEPS_MODULE)) == "committed"
keys, due = [tag_on(2, 3, stem) for stem in "abcdef"], str(int(time.time() * 1000) + 3000)
args = arguments([("timer", "mark", key, due) for key in keys])
assert word(cluster.send("POST", "/v1/call", {"procedure": "m.run", "args": args})) == "committed"
down = [] if CONTROL else cluster.replicas[6:]
cluster.kill(*down)
time.sleep(0 if CONTROL else 45)
cluster.command("disable", "m.mark", check=True)
cluster.start(*down)
assert cluster.ready(*down)
time.sleep(10)
cluster.command("enable", "m.mark", check=True)


def waiting():
    return len(keys) - len(cluster.send("POST", "/v1/read", {"keys": keys}).get("rows", []))


until(lambda: not waiting(), 30)
print(time.strftime("%T", time.gmtime()), cluster.command("timers", "--failing", text=True).stdout)
conclude(waiting(), f"{waiting()} timers that aborted for 10 s still wait 30 s later")
