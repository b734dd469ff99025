"""One start with the former `founding` line ruins every folder of a restored or migrated cluster.

The operator restores onto the same hosts, from a copy of the old cluster file without its pin. The
units come up once with the old file, which is still installed. The nodes only seem to wait. The new
file is then installed, and they must serve. But each node has erased its charter, so no replica
starts any more, and no sequencer ever joins.

A migration from format 14 gets there by the guide, if it cannot write the cluster file: "the nodes
wait until you do". CONTROL=1 leaves out the early start.
"""

import re
import shutil

from common import CONTROL, conclude, scratch, until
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
for host in HOSTS:
    site.must(*restore, "--dir", site.var(host), "--host", host)

if not CONTROL:
    site.start(*site.names)
    assert until(lambda: all(site.status(name).get("notes") for name in site.names), 30)
    site.stop(*site.on(HOSTS[0]), *site.on(HOSTS[1]))
for host in HOSTS:
    site.copy(host, "cluster.toml")
site.start(*set(site.names) - set(site.processes))
coins = site.value("{ann}/coins")
ended = [site.log(name, 1).strip() for name in site.names if not site.runs(name)]
conclude(coins != "7" or not site.ready(), f"a read gives {coins}, and these nodes ended: {ended}")
