"""Nodes that cannot open a file for a while take that for a failed disk, and stop for good.

Every node's limit on open files is lowered until it can open none, while it stores checkpoints and
logs. Then the limit is raised again. With CONTROL=1 it stays as it was.
"""

import resource
import time

from common import CONTROL, conclude, noise, until
from hosts import Hosts
from upgrades import SETTINGS, fill, read_back

cluster = Hosts(1, 1, SETTINGS + "\ncheckpoint_interval_s = 1")
values = {f"{{p{player}}}/save": noise(1000) for player in range(100)}
fill(cluster, values)
usual = {}
for name, process in {} if CONTROL else cluster.processes.items():
    usual[name] = resource.prlimit(process.pid, resource.RLIMIT_NOFILE)
    if name != "seq-0-0":
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (3, usual[name][1]))
end = time.time() + 5
while time.time() < end:
    cluster.write()
    time.sleep(0.1)
for name in filter(cluster.runs, usual):
    resource.prlimit(cluster.processes[name].pid, resource.RLIMIT_NOFILE, usual[name])

stopped = [name for name in cluster.processes if not cluster.runs(name)]
is_sound = not stopped and until(lambda: cluster.run("verify").returncode == 0, 30)
rows = read_back(cluster, values)
conclude(
    not is_sound or rows != "whole",
    f"these have stopped: {stopped}. The stores are sound: {is_sound}. Confirmed rows are {rows}",
)
