"""A machine on 0.2.0, whose `replace` nobody heard, later shuts out the node that serves.

The operator has gone back to the old machine, and upgraded the cluster. Then the forgotten machine
starts. With CASE=rolling the upgrade has not been finalised, so the nodes run 0.2.1. With CASE=old
they still run 0.2.0. With CONTROL=1 the forgotten machine stays off.
"""

import os
import re
from pathlib import Path

from common import CONTROL, conclude, old, until
from hosts import Hosts
from upgrades import fill, read_back, roll

CASE, RELEASE = os.environ.get("CASE"), old("40f6e8df")
cluster, name, values = Hosts(1, 1, program=RELEASE), "seq-0-2", {"{a}/coins": "7"}
fill(cluster, values)
cluster.new_machine("stray")
cluster.programs["stray"] = RELEASE
cluster.kill(name)
# This stands for a firewall.
walled = re.sub(f'(peer = "127.0.0).1:(?!{cluster.ports[name] + 1})', r"\1.2:", cluster.file)
Path(cluster.homes["stray"], "cluster.toml").write_text(walled)
cluster.spawn("stray", "replace", name, "--host", "127.0.0.1", "--port", cluster.ports["stray"])
assert until(lambda: "serves clients" in cluster.log("stray", 20), 60), cluster.log("stray")
cluster.kill("stray")
cluster.start(name)
assert cluster.run("status", "--wait", 60).returncode == 0

if CASE != "old":
    roll(cluster)
if not CASE:
    assert cluster.run("upgrade", "finalise").returncode == 0
cluster.give_file("stray")
if not CONTROL:
    cluster.spawn("stray", "node", "--name", name)
until(lambda: not cluster.runs(name), 15)
until(lambda: read_back(cluster, values) == "whole", 15)
is_running, rows = cluster.runs(name), read_back(cluster, values)
conclude(
    not is_running or rows != "whole", f"{name} still runs: {is_running}. Confirmed rows are {rows}"
)
