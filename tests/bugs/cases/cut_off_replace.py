"""A `replace` whose packets a firewall drops later shuts out a node that serves.

The cluster runs 0.2.0, so no node can store the claim for the command. The operator leaves the
command running, and goes back to the old machine. Then the firewall is mended. CONTROL=1 leaves it.
"""

import time
from pathlib import Path

import hosts
from common import BINARY, CONTROL, conclude, old, until
from firewall import Firewall
from hosts import Hosts

hosts.BINARY = old("40f6e8df")
c, moving = Hosts(1, 1), "seq-0-2"
c.new_machine("new")
c.kill(moving)
wall = Firewall(c)
Path(c.homes["new"], "cluster.toml").write_text(wall.file)
c.programs["new"] = BINARY
c.spawn("new", "replace", moving, "--host", "127.0.0.1", "--port", c.ports["new"])
assert until(lambda: "serves clients" in c.log("new", 20), 60), c.log("new")
time.sleep(30)
c.start(moving)
assert not c.run("status", "--wait", 60).returncode
if not CONTROL:
    wall.open()
until(lambda: not c.runs(moving), 15)
conclude(not c.runs(moving), f"the new machine: {c.log('new', 1)}; the old: {c.log(moving, 1)}")
