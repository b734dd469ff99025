"""A cluster shrinks from 3 partitions to 1, and its six retired replicas keep running, since they
are registrars.

Zone 0's machines then die, and the operator runs `lockstep replace` for each of their nodes, as the
runbook says. Once all is healthy, zone 1 goes down, and the process of zone 2's sequencer restarts.
Two zones are up, so the cluster must serve by itself.
CONTROL=1 leaves out the shrink.
"""

import time

from common import CONTROL, conclude, say, until
from hosts import Hosts

c = Hosts(3, 1)
if not CONTROL:
    say(c.resize("--partitions", 1).splitlines()[-1])


def zone(z):
    return [f"seq-0-{z}"] + [f"rep-{p}-{z}" for p in range(3)]


c.kill(*zone(0))
for name in zone(0):
    c.replace(name)
assert c.ready("seq-0-0", "rep-0-0")
time.sleep(15)
refused = [name for name in zone(0) if not c.runs(name)]
for name in refused:
    say("replace", name, "->", c.log(name, 1).strip())
say("status:", c.run("status").stdout.splitlines()[0])
assert until(lambda: c.write() == "committed", 20)
c.kill(*zone(1))
assert until(lambda: c.write() == "committed", 20)
c.kill("seq-0-2")
c.start("seq-0-2")
serves = until(lambda: c.write() == "committed", 45)
if not serves:
    say(c.run("status").stdout)
conclude(
    not serves, f"`replace` refused {refused}; with two whole zones up, a write gets {c.write()}"
)
