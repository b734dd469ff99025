"""A node that came in by `lockstep replace` does not catch up by itself once it has lost its disk.

Its cluster file has its present address. CONTROL=1 restarts it with its disk.
"""

import shutil

from common import CONTROL, Cluster, conclude

cluster, name = Cluster(), "rep-0-2"
old, new, path = cluster.ports[name], cluster.ports[name] + 20, f"{cluster.dir}/cluster.toml"
cluster.kill(name)
shutil.rmtree(f"{cluster.dir}/{name}")
cluster.ports[name] = new
cluster.spawn(name, "replace", name, "--host", "127.0.0.1", "--port", str(new))
assert cluster.ready(name), cluster.log(name)

cluster.kill(name)
text = open(path).read().replace(f':{old}"', f':{new}"').replace(f':{old + 1}"', f':{new + 1}"')
with open(path, "w") as file:
    file.write(text)
if not CONTROL:
    shutil.rmtree(f"{cluster.dir}/{name}")
cluster.start(name)
conclude(not cluster.ready(name, seconds=20), f"its log ends: {cluster.log(name)[-300:]}")
