"""After going back from a migration, a cluster of one lane with an empty sequencer does not serve.

The new version has overwritten the two other sequencers' notes in shared memory, so the old program
cannot tell whether their disks are old. CONTROL=1 empties no folder.
"""

import shutil
import subprocess

from common import BINARY, CONTROL, PORT, SRC, conclude, lockstep, old, word
from hosts import ask
from upped import Up

OLD = old("a27f4ec4")
c = Up("--partitions", 1, "--lanes", 1, program=OLD)
assert word(ask(PORT, "/v1/update", {"mutations": [{"key": "a", "add": 7}]})) == "committed"
c.stop()
if not CONTROL:
    shutil.rmtree(f"{c.dir}/seq-0-1")
lockstep("migrate", "--dir", c.dir, "--old", OLD)
c.program = BINARY
assert c.up(), c.said()
c.stop()

guide = open(SRC + "/docs/upgrading.md").read().split("### Going back")[1]
subprocess.run(["sh", "-c", guide.split("```sh")[1].split("```")[0]], cwd=c.dir, check=True)
c.program = OLD
is_back = c.up() and ask(PORT, "/v1/read", {"keys": ["a"]})["rows"][0]["value"] == "7"
conclude(not is_back, f"`up` says: {c.said()}")
