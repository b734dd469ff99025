"""`resize --dir` deletes the old data that a migration has kept, so there is no going back.

`migrate` says that the old data stays in DIR/*/format-13 until the operator deletes it. It must
outlast the removal of a lane, and the guide's script for going back must then leave a cluster that
the old program runs. CONTROL=1 leaves out the resize.
"""

import subprocess
from pathlib import Path

from common import BINARY, CONTROL, PORT, SRC, conclude, lockstep, old, word
from hosts import ask
from upped import Up

OLD = old("a27f4ec4")
c = Up("--partitions", 2, "--lanes", 2, program=OLD)
assert word(ask(PORT, "/v1/update", {"mutations": [{"key": "a", "add": 7}]})) == "committed"
c.stop()
lockstep("migrate", "--dir", c.dir, "--old", OLD)
kept = set(Path(c.dir).glob("*/format-13"))
c.program = BINARY
assert c.up(), c.said()
if not CONTROL:
    assert c.run("resize", "--lanes", 1).returncode == 0
c.stop()
gone = sorted(folder.parent.name for folder in kept if not folder.exists())

guide = open(SRC + "/docs/upgrading.md").read().split("### Going back")[1]
subprocess.run(["sh", "-c", guide.split("```sh")[1].split("```")[0]], cwd=c.dir, check=True)
c.program = OLD
is_back = c.up() and ask(PORT, "/v1/read", {"keys": ["a"]})["rows"][0]["value"] == "7"
conclude(bool(gone) or not is_back, f"old data that is gone: {gone}. `up` says: {c.said()}")
