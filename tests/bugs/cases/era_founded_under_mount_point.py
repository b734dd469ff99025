"""Sequencers that restart in a new era found its logs where their volumes are not yet mounted.

They lose power as they restart for `upgrade finalise`, and start again before the volumes at their
`data` are mounted. If they found the new era's logs under the mount points, they confirm writes
there, and the cluster stops when the volumes come. With CASE=lanes the era is that of a change of
lanes, and under each mount point lie intact logs, from a time when its sequencer ran without its
volume. With CONTROL=1 the volumes are there when the sequencers start.
"""

import os
import time

import volumes  # noqa: F401 (a private mount namespace)
from common import BINARY, CONTROL, conclude, until
from hosts import PREVIOUS, group
from upgrades import SETTINGS, WithVolumes, cut_power_at, fill, read_back, roll

LANES = os.environ.get("CASE") == "lanes"
sequencers, values = group("seq", 0), {"{b}/coins": "7"}
lanes, program = (2, BINARY) if LANES else (1, PREVIOUS)
cluster = WithVolumes(sequencers, 1, lanes, SETTINGS, program=program)
fill(cluster, values)

if LANES:
    for name in sequencers:
        for change in cluster.unmount, cluster.mount:
            cluster.kill(name)
            change(name)
            cluster.start(name)
            assert cluster.run("status", "--wait").returncode == 0
    cut_power_at("era", cluster, sequencers, cluster.begin("resize", "--lanes", 1))
else:
    roll(cluster)
    cut_power_at("handover", cluster, sequencers, cluster.begin("upgrade", "finalise"))
founded = [it for it in sequencers if os.path.exists(f"{cluster.folder(it)}/data/era-1")]
assert not founded, "the cut was late"

if not CONTROL:
    cluster.unmount(*sequencers)
cluster.start(*sequencers)
early = None
if not CONTROL:
    time.sleep(5)
    early = cluster.write()
    cluster.mount(*sequencers)
    time.sleep(3)
serves = all(until(lambda: cluster.write() == "committed", 30) for _ in range(2))
late = "committed" if serves else cluster.write()
rows = read_back(cluster, values)
conclude(
    early == "committed" or late != "committed" or rows != "whole",
    f"a write is {early} without the volumes, and {late} with them. Confirmed rows are {rows}",
)
