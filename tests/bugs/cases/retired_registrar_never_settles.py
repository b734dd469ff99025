"""An upgrade never ends in a cluster that has shrunk, since a retired registrar gets no epochs.

CASE=emptied needs no upgrade: a retired registrar loses its disk, and its new folder is stamped
with the former format.
CONTROL=1 leaves out the shrink.
"""

import json
import os
import signal
import time

from common import BINARY, CONTROL, conclude, old, until
from hosts import Hosts

IS_EMPTIED = os.environ.get("CASE") == "emptied"
c = Hosts(2, 1, program=BINARY if IS_EMPTIED else old("40f6e8df"))


def builds():
    time.sleep(1)
    c.write()
    return json.loads(c.run("status", "--json").stdout)["overview"]["builds"]


assert not IS_EMPTIED or until(lambda: builds()["upgrade"] == "none", 60)
if not CONTROL:
    c.resize("--partitions", 1)
c.usual = c.program = BINARY
for name in ["rep-1-0"] if IS_EMPTIED else list(c.ports):
    c.kill(name, how=signal.SIGTERM)
    if IS_EMPTIED:
        c.erase(name)
    c.start(name)
    assert not c.run("status", "--wait", 60).returncode
assert not c.run("upgrade", "finalise").returncode
has_settled = until(lambda: builds()["upgrade"] == "none", 75)
c.kill("rep-1-0")
c.start("rep-1-0")
assert not c.run("status", "--wait", 60).returncode
stamps = {name: open(c.folder(name) + "/identity").readline().split()[-1] for name in c.ports}
conclude(not has_settled, f"status says `{builds()['summary']}`, and the folders have {stamps}")
