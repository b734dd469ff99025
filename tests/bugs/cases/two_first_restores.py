"""Hosts that share a cluster file, and are restored at once, each found a cluster of their own.

Each command finds no pin, takes itself for the first, and overwrites the others' pin and deed. All
exit with 0, and the cluster never serves. CONTROL=1 restores one host after the other.
"""

import re
import shutil

from common import CONTROL, conclude, scratch
from site3 import HOSTS, Site

site, backup = Site("--partitions", 1, "--lanes", 1), scratch()
site.must("put", "{ann}/coins", 7)
site.must("backup", "--to", backup)
site.stop(*site.names)
for name in site.names:
    shutil.rmtree(site.folder(name))
shared = site.desk + "/cluster.toml"
old_file = open(shared).read()
open(shared, "w").write(re.sub(r"founding = .*\n", "", old_file))
restore = ["restore", "--from", backup, "--cluster", shared]
commands = []
for host in HOSTS:
    commands.append(site.begin(*restore, "--dir", site.var(host), "--host", host))
    if CONTROL:
        commands[-1].wait()
assert not any(it.wait() for it in commands), [it.said() for it in commands]
for host in HOSTS:
    site.copy(host, "cluster.toml")
site.start(*site.names)
coins = site.value("{ann}/coins")
conclude(coins != "7", f"every restore exited with 0, and a read gives {coins}")
