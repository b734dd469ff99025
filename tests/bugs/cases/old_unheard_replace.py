"""A claim that the `replace` of 0.2.0 made behind a firewall later shuts out a node that serves.

The operator has gone back to the old machine. Later the new one is upgraded, and started with
`lockstep node`. With CASE=moved_folder it was given a copy of the old machine's folder.
With CASE=old_machine it alone is not upgraded. CONTROL=1 leaves it off.
"""

import os
import re
import shutil
from pathlib import Path

import hosts
from common import BINARY, CONTROL, conclude, old, until
from hosts import Hosts

hosts.BINARY = old("40f6e8df")
c, moving = Hosts(1, 1), "seq-0-2"
c.new_machine("new")
c.kill(moving)
if os.environ.get("CASE") == "moved_folder":
    shutil.copytree(c.folder(moving), Path(c.homes["new"], moving))
# This stands for a firewall.
walled = re.sub(f'(peer = "127.0.0).1:(?!{c.ports[moving] + 1})', r"\1.2:", c.file)
Path(c.homes["new"], "cluster.toml").write_text(walled)
c.spawn("new", "replace", moving, "--host", "127.0.0.1", "--port", c.ports["new"])
assert until(lambda: "serves clients" in c.log("new", 20), 60), c.log("new")
c.kill("new")

hosts.BINARY = BINARY
c.start(moving)
for name in list(c.processes):
    assert not c.run("status", "--wait", 60).returncode
    c.kill(name)
    c.start(name)
assert not c.run("status", "--wait", 60).returncode
c.give_file("new")
if os.environ.get("CASE") == "old_machine":
    c.programs["new"] = old("40f6e8df")
if not CONTROL:
    c.spawn("new", "node", "--name", moving)
until(lambda: not c.runs("new") or not c.runs(moving), 30)
conclude(not c.runs(moving), f"the new machine: {c.log('new', 1)}; the old: {c.log(moving, 1)}")
