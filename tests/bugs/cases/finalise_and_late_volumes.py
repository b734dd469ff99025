"""A power cut in `upgrade finalise`, and volumes that are mounted late, lose a partition.

The replicas lose power as they hand their folders over, and start again before the volumes at their
`data` are mounted. So their folders get the new format while their stores are absent. With
CONTROL=1 the volumes are there when the replicas start.
"""

import os

import volumes  # noqa: F401 (a private mount namespace)
from common import CONTROL, conclude, until
from hosts import PREVIOUS, group
from upgrades import SETTINGS, WithVolumes, cut_power_at, fill, read_back, roll

replicas, values = group("rep", 0), {f"{{p{player}}}/coins": "7" for player in range(20)}
cluster = WithVolumes(replicas, 2, 1, SETTINGS, program=PREVIOUS)
fill(cluster, values)
roll(cluster)
cut_power_at("handover", cluster, replicas, cluster.begin("upgrade", "finalise"))
assert not any(os.path.exists(f"{cluster.folder(it)}/era") for it in replicas), "the cut was late"

if not CONTROL:
    cluster.unmount(*replicas)
cluster.start(*replicas)
if not CONTROL:
    assert until(lambda: all("store is empty" in str(cluster.status(it)) for it in replicas), 30)
    cluster.mount(*replicas)
until(lambda: read_back(cluster, values) == "whole", 30)
answer = read_back(cluster, values)
conclude(answer != "whole", f"with all volumes mounted, confirmed rows are {answer}")
