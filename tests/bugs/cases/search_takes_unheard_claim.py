"""An unheard claim at the cluster file's address shuts out the node that serves, at its restart.

A node has moved to a second machine. The `replace` of 0.2.0 is to move it back to the first, behind
a firewall, and the operator gives up. Later all are upgraded, and the first machine boots. When the
second is restarted, its peers search at the listed address, and take the claim that they find.
With CASE=moved_folder the first was given a copy of the second's folder.
CONTROL=1 leaves the first machine off.
"""

import os
import re
import shutil
import signal
import time
from pathlib import Path

import hosts
from common import BINARY, CONTROL, conclude, old, say, until
from hosts import Hosts

hosts.BINARY = old("40f6e8df")
c, moving = Hosts(1, 1), "seq-0-2"
listed = c.ports[moving]


def settle() -> None:
    assert not c.run("status", "--wait", 60).returncode


c.kill(moving)
c.replace(moving)
settle()
c.kill(moving)
c.new_machine("first")
if os.environ.get("CASE") == "moved_folder":
    shutil.copytree(c.folder(moving), Path(c.homes["first"], moving))
# This stands for a firewall.
walled = re.sub(f'(peer = "127.0.0).1:(?!{listed + 1})', r"\1.2:", c.file)
Path(c.homes["first"], "cluster.toml").write_text(walled)
c.spawn("first", "replace", moving, "--host", "127.0.0.1", "--port", listed)
assert until(lambda: "serves clients" in c.log("first", 20), 60), c.log("first")
c.kill("first")

hosts.BINARY = BINARY
c.start(moving)
for name in list(c.processes):
    settle()
    c.kill(name, how=signal.SIGTERM)
    c.start(name)
settle()
c.give_file("first")
if not CONTROL:
    c.spawn("first", "node", "--name", moving)
time.sleep(5)
assert c.runs(moving)
say(c.log("first", 1))
c.kill(moving, how=signal.SIGTERM)
time.sleep(10)
c.start(moving)
until(lambda: not c.runs(moving), 10)
conclude(
    not c.runs(moving), f"the first machine: {c.log('first', 1)}; the second: {c.log(moving, 1)}"
)
