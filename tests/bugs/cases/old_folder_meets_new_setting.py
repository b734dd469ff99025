"""A folder from before the upgrade cannot learn of it, once the cluster file has a new setting.

The changelog says to set `rebalance = false` once the upgrade is finalised, and the upgrade guide
says that a node that was down, or a folder that is restored from before, learns of the upgrade when
it starts. Such a folder is given to the previous program first, which refuses the cluster file.
`home_zone` does the same. With CONTROL=1 the cluster file stays as it was.
"""

import shutil
import signal

from common import CONTROL, conclude, until
from upgrades import unfinalised

cluster, name = unfinalised(1), "rep-0-1"
assert cluster.write() == "committed"
cluster.kill(name, how=signal.SIGTERM)
shutil.copytree(cluster.folder(name), cluster.dir + "/snapshot")
cluster.start(name)
assert cluster.run("status", "--wait").returncode == 0
assert cluster.run("upgrade", "finalise").returncode == 0
if not CONTROL:
    cluster.file = cluster.file.replace("[settings]\n", "[settings]\nrebalance = false\n")
cluster.give_file(name)
cluster.kill(name)
cluster.erase(name)
shutil.copytree(cluster.dir + "/snapshot", cluster.folder(name))
cluster.start(name)
until(lambda: cluster.status(name).get("serving") or not cluster.runs(name), 40)
said = " ".join(cluster.log(name, 8).split("-----")[-1].split())
conclude(not cluster.runs(name), f"the node runs: {cluster.runs(name)}. Its log: {said[:330]}")
