"""A migration cannot fill a lost folder from its group, in two ordinary cases.

With CASE=replaced, the node that has lost its folder was replaced at some time. The operator makes
an empty folder, as the guide and the command say. The command ignores it, and goes on asking for
one.

With CASE=started, the units were started once with the new program, as after installing the
package. All refuse, but for the one without a folder, which makes one. The command then claims that
"the cluster has been migrated", and tells the operator to move the host's sound folders away. By
default both happen. CONTROL=1 only loses the folder.
"""

import os
import shutil

from common import BINARY, CONTROL, conclude, old, until
from site3 import Site

OLD = old("a27f4ec4")
site = Site("--partitions", 1, "--lanes", 1, program=OLD)
site.must("put", "{ann}/coins", 7)
case = None if CONTROL else os.environ.get("CASE", "both")
name = os.environ.get("NODE", "rep-0-2")
if case in ("replaced", "both"):
    site.replace(name)
    assert site.ready()
site.stop(*site.names)

shutil.rmtree(site.folder(name))
os.mkdir(site.folder(name))
site.program = BINARY
if case in ("started", "both"):
    site.start(*site.names)
    assert until(lambda: list(filter(site.runs, site.names)) == [name], 10)
    assert until(lambda: os.path.exists(site.folder(name) + "/founding"), 10)
    site.stop(*site.names)
failures = [said.splitlines()[-1] for code, said in site.migrate(OLD, 20) if code]
if not failures:
    site.start(*site.names)
    assert site.ready() and site.value("{ann}/coins") == "7"
    site.must("verify")
conclude(failures, "\n  ".join([f"{len(failures)} hosts failed", *failures]))
