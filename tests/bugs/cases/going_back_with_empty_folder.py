"""After going back from a migration by the guide, a node that had an empty folder cannot start.

docs/upgrading.md says "A node has lost its folder: make an empty one, and run it again". Its script
for going back then leaves only `format-undone-TIME` in that folder, which the old program refuses.
The script is taken from the guide.
CONTROL=1 empties no folder.
"""

import os
import shutil
import subprocess

from common import BINARY, CONTROL, SRC, conclude, old
from site3 import HOSTS, Site

OLD = old("a27f4ec4")
site = Site(program=OLD)
site.must("put", "{a}/coins", 7)
site.stop(*site.names)
if not CONTROL:
    shutil.rmtree(site.folder("rep-0-1"))
    os.mkdir(site.folder("rep-0-1"))
assert not any(code for code, _ in site.migrate(OLD))
site.program = BINARY
site.start(*site.names)
assert site.ready()
site.stop(*site.names)

script = (
    open(SRC + "/docs/upgrading.md")
    .read()
    .split("### Going back")[1]
    .split("```sh")[1]
    .split("```")[0]
)
for host in HOSTS:
    own = script.replace("cluster.toml", site.etc(host) + "/cluster.toml").replace(
        "certs/", site.etc(host) + "/certs/"
    )
    subprocess.run(["sh", "-c", own], cwd=site.var(host), check=True)
site.program = OLD
site.start(*site.names)
site.ready(seconds=20)
ended = [site.log(name, 1).strip() for name in site.names if not site.runs(name)]
conclude(ended, f"nodes that refuse to start: {ended}")
