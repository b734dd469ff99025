"""`lockstep replace` shuts out a node that answers, and whose lane needs it, with no flag.

A sequencer is to move. The new machine cannot reach the peer ports, so nobody hears its claim. The
operator gives up, and starts the old node again. Later the network is mended, and the same command
is run again, while the old node serves and one of its peers is down.

The command must refuse, or wait. CONTROL=1 leaves out the first attempt.
"""

import re
import time

from common import CONTROL, conclude, until
from hosts import Hosts, group

c = Hosts(1, 1)
staying, down, moving = group("seq", 0)
c.new_machine("new")


def replace(file):
    open(c.homes["new"] + "/cluster.toml", "w").write(file)
    c.spawn("new", "replace", moving, "--host", "127.0.0.1", "--port", c.ports["new"])


c.kill(moving)
if not CONTROL:
    # This stands for a firewall.
    replace(re.sub(f'(peer = "127.0.0).1:(?!{c.ports[moving] + 1})', r"\1.2:", c.file))
    assert until(lambda: "waits" in c.log("new"), 20), c.log("new")
    c.kill("new")
c.start(moving)
assert c.ready(staying, down, moving)

c.kill(down)
assert until(lambda: c.write() == "committed", 20)
replace(c.file)
time.sleep(8)
conclude(
    not c.runs(moving),
    f"a write gets {c.write()}; the command: {c.log('new', 1)}; the old node: {c.log(moving, 1)}",
)
