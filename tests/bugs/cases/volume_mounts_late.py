"""A volume that mounts after its node has started is overwritten, and payments are lost.

rep-0-2 has been down for a while, so only its siblings have stored the latest payments. The power
fails. Some nodes start before their volumes are there, and those arrive a few seconds later, whole.
No disk is lost, so every node must serve without a restart, and every payment must be there.

CASE says which volumes are late, and how they come. With CONTROL=1 they are there in time.
"""

import atexit
import os
import subprocess
import time

from common import CONTROL, Cluster, conclude, noise, say
from disk_mishaps import coins, pay_times, power_cut

REPLICAS, SEQUENCERS = ["rep-0-0", "rep-0-1"], ["seq-0-0", "seq-0-1"]
ALL = [*REPLICAS, *SEQUENCERS, "rep-0-2", "seq-0-2"]
CASES = {
    "": ("mount", REPLICAS),
    "data": ("mount", [f"{it}/data" for it in REPLICAS]),
    "all": ("mount", ALL),
    "all_data": ("mount", [f"{it}/data" for it in ALL]),
    "sequencers": ("mount", SEQUENCERS),
    "sequencers_data": ("mount", [f"{it}/data" for it in SEQUENCERS]),
    "one_sequencer": ("mount", ["seq-0-0"]),
    "unmount": ("unmount", [*REPLICAS, "seq-0-0/data"]),
    "rename": ("rename", [*REPLICAS, "seq-0-0/data"]),
    "link": ("link", ["rep-0-0", "rep-0-1/data", "seq-0-0"]),
    "dangling": ("dangling", ["rep-0-0", "rep-0-1/data", *SEQUENCERS]),
}
how, late = CASES[os.environ.get("CASE", "")]
if "mount" in how:
    import volumes  # noqa: F401
cluster = Cluster(settings="memory_mb = 512\ncheckpoint_interval_s = 1")
volume_of = {f"{cluster.dir}/{it}": f"{cluster.dir}/{it.replace('/', '.')}.volume" for it in late}


def detach(place, volume):
    if how == "unmount":
        subprocess.run(["mount", "-t", "tmpfs", "blank", place], check=True)
    elif how == "dangling":
        os.rename(place, volume + ".away")
        os.symlink(volume, place)
    elif how == "link":
        os.rename(place, volume)
        os.mkdir(volume + ".blank")
        os.symlink(volume + ".blank", place)
    else:
        os.rename(place, volume)
        os.mkdir(place)


def attach(place, volume):
    if how == "mount":
        subprocess.run(["mount", "--bind", volume, place], check=True)
        atexit.register(subprocess.run, ["umount", "--lazy", place])
    elif how == "unmount":
        subprocess.run(["umount", "--lazy", place], check=True)
    elif how == "rename":
        os.rename(place, volume + ".blank")
        os.rename(volume, place)
    elif how == "link":
        os.symlink(volume, volume + ".link")
        os.replace(volume + ".link", place)
    else:
        os.rename(volume + ".away", volume)


pay_times(cluster, "ann", 5)
time.sleep(3)
cluster.kill("rep-0-2")
pay_times(cluster, "ann", 20)
for number in range(600):  # Ordinary traffic, so that the logs move on.
    cluster.update([{"key": f"{{filler{number % 50}}}", "put": noise(200_000)}])
time.sleep(3)
power_cut(cluster)
for place, volume in volume_of.items():
    detach(place, volume)
if not CONTROL:
    cluster.start(*cluster.names)
    time.sleep(4)
for place, volume in volume_of.items():
    attach(place, volume)
if CONTROL:
    cluster.start(*cluster.names)

found = [coins(cluster, "ann", seconds=40)]
serves = cluster.ready(*cluster.names, seconds=40)
say({name: cluster.notes(name) for name in cluster.names}, cluster.exited())
power_cut(cluster)
cluster.start(*cluster.names)
found.append(coins(cluster, "ann", seconds=40))
conclude(
    found != [25, 25] or not serves,
    f"of 25 payments, reads before and after a restart find {found}. All nodes served: {serves}",
)
