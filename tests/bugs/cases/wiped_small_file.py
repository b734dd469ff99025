"""One bad sector in `identity`, `founding`, `membership` or `era` stops a node for good.

Each of those files fits in a sector, with both its copies. Here every node loses all four, in a
cluster whose lanes have changed. With CONTROL=1 the nodes only restart.
"""

import os

from common import CONTROL, conclude, until
from hosts import Hosts, group
from upgrades import SETTINGS, fill, read_back

cluster, values = Hosts(1, 1, SETTINGS), {"{a}/coins": "7"}
fill(cluster, values)
cluster.resize("--lanes", 2, joining=group("seq", 1))
names = list(cluster.processes)
cluster.kill(*names)
for name in [] if CONTROL else names:
    for file in "identity", "founding", "membership", "era":
        path = f"{cluster.folder(name)}/{file}"
        with open(path, "r+b") as opened:
            opened.write(bytes(min(4096, os.path.getsize(path))))
cluster.start(*names)
until(lambda: all(not cluster.runs(it) or cluster.status(it).get("serving") for it in names), 60)
stopped = [name for name in names if not cluster.status(name).get("serving")]
rows = read_back(cluster, values)
conclude(stopped or rows != "whole", f"these do not serve: {stopped}. Confirmed rows are {rows}")
