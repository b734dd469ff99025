"""Two commands still hand 0.2.1 what it lacks, while the upgrade is not finalised (P48).

`import` gets `--keep-calls`. With CASE=replace, `replace` gets a cluster file with `home_zone`, on
which the nodes themselves run. With CONTROL=1 the flag and the setting are left out.
"""

import os

from common import CONTROL, conclude, until
from upgrades import unfinalised

cluster, name, failed = unfinalised(1), "rep-0-2", []
with open(f"{cluster.dir}/rows.csv", "w") as file:
    file.write("key,value\n{ann}/coins,5\n")
done = cluster.run("import", "rows.csv", *([] if CONTROL else ["--keep-calls"]))
if done.returncode:
    failed.append(f"import: {done.stdout.splitlines()[0]}")
if os.environ.get("CASE") != "replace":
    conclude(failed, f"these failed: {failed}")

if not CONTROL:
    cluster.file = cluster.file.replace("[settings]\n", "[settings]\nhome_zone = 1\n")
cluster.kill(name)
cluster.replace(name)
until(lambda: cluster.status(name).get("serving") or not cluster.runs(name), 40)
if not cluster.runs(name):
    failed.append(f"replace: {cluster.log(name, 3).strip().splitlines()[-1][:40]}")
conclude(failed, f"these failed: {failed}")
