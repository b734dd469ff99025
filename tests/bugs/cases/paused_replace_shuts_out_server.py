"""A `replace` that is paused while it announces later shuts out a node that its lane needs.

A sequencer is paused, and `replace` passes its checks. The first node that it tells is silent too,
and the command is paused while it waits for that one. The silent node restarts, the sequencer goes
on, and the cluster is healthy. Half a minute later, with another member of the lane down, the
command goes on. Its checks should be void, but it announces its claim to the next nodes, and the
serving sequencer exits. CONTROL=1 pauses the command two seconds earlier, before it announces.
"""

import os
import signal
import time

from common import CONTROL, conclude, until
from hosts import Hosts

c = Hosts(2, 2)
witness, down, moving = "seq-0-0", "seq-1-1", "seq-1-2"
c.new_machine("new")
c.give_file("new")
c.signal(signal.SIGSTOP, moving)
c.spawn("new", "replace", moving, "--host", "127.0.0.1", "--port", c.ports["new"])
time.sleep(10)  # It asks four times, and each time waits 3 s for the paused node.
c.signal(signal.SIGSTOP, witness)
if not CONTROL:
    assert until(lambda: os.path.exists(f"{c.homes['new']}/{moving}"), 20), c.log("new")
    time.sleep(0.5)
c.signal(signal.SIGSTOP, "new")
c.kill(witness)
c.start(witness)
c.signal(signal.SIGCONT, moving)
time.sleep(30)
assert c.run("status", "--wait").returncode == 0

c.kill(down)
assert until(lambda: c.write(moving) == "committed", 20)
c.signal(signal.SIGCONT, "new")
time.sleep(8)
conclude(not c.runs(moving), f"the old node: {c.log(moving, 1)!r}; the new: {c.log('new', 1)!r}")
