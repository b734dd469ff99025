"""After a power cut in the pause of an era, with a zone gone for good, one `recover` is not enough.

The cluster resumes, closes its era, and restarts, which ends what the command has vouched for. The
era is that of a change of lanes, or with CASE=upgrade of `upgrade finalise`. With CONTROL=1 the
power cut comes once the era has begun.
"""

import glob
import os
import time

from common import BINARY, CONTROL, conclude, say, until
from hosts import PREVIOUS, Hosts
from upgrades import SETTINGS, fill, read_back, roll

UPGRADE = os.environ.get("CASE") == "upgrade"
cluster = Hosts(1, 1 if UPGRADE else 2, SETTINGS, program=PREVIOUS if UPGRADE else BINARY)
values = {"{a}/coins": "7"}
fill(cluster, values)
if UPGRADE:
    roll(cluster)
command = cluster.begin(*(["upgrade", "finalise"] if UPGRADE else ["resize", "--lanes", 1]))
names, end = list(cluster.processes), time.time() + 60
told = "handover" if UPGRADE else "era"


def informed():
    return [name for name in names if os.path.exists(f"{cluster.folder(name)}/{told}")]


while not informed():
    assert time.time() < end, command.said()
if CONTROL:
    assert command.wait(60) == 0, command.said()
command.kill()
cluster.kill(*names)
cluster.forget_notes(*names)
if not CONTROL:
    # The logs have the closing epoch, and the power went before any node had stored the era.
    assert not glob.glob(f"{cluster.dir}/*/*/data/era-1"), "the cut was late"
    for name in informed():
        os.remove(f"{cluster.folder(name)}/{told}")
left = [name for name in names if not name.endswith("2")]
cluster.start(*left)
assert until(lambda: all(cluster.status(name).get("pid") for name in left), 30)
time.sleep(2)

recovered = cluster.run("recover", "--accept-data-loss", "--timeout", 20)
until(lambda: read_back(cluster, values) == "whole", 15)
rows = read_back(cluster, values)
say(recovered.stdout)
conclude(
    recovered.returncode or rows != "whole",
    f"`recover` exits with {recovered.returncode}, and confirmed rows are {rows}",
)
