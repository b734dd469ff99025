"""A cluster goes from one lane to two. During the stop, one zone's sequencers die, and the process
of another new sequencer is killed and started again with `lockstep node`. No machine reboots, and a
majority of every group runs, so both lanes must serve without an operator.

A replica is down, only to make the stop last two seconds. CONTROL=1 restarts no process.
"""

import time

from common import CONTROL, conclude, until
from hosts import Hosts, group

c = Hosts(2, 1)
c.kill("rep-0-0")
resize = c.begin("resize", "--lanes", 2)
assert until(lambda: "waiting for" in resize.said(), 30), resize.said()
c.join(*group("seq", 1))
assert until(lambda: "transactions wait" in resize.said(), 30), resize.said()
restarted = [] if CONTROL else ["seq-1-1"]
c.kill("seq-0-2", "seq-1-2", *restarted)
time.sleep(5)
c.start("rep-0-0", *restarted)
serves = c.ready("seq-1-1", seconds=45) and until(lambda: c.write("seq-1-1") == "committed", 10)
conclude(not serves, f"seq-1-1 says {c.status('seq-1-1').get('notes', [])[:1]}")
