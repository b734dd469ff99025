"""Rehearsing the way back on a copy overwrites the notes of the original's running sequencers.

The guide's script finds a note by the cluster's id, which a copy shares. When the original's
processes are then killed, and one sequencer loses its folder, the other two wait for an operator.
CONTROL=1 does not run the script in the copy.
"""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from common import BINARY, CONTROL, SRC, conclude, lockstep, old
from upped import Up

OLD = old("a27f4ec4")
c = Up("--partitions", 1, "--lanes", 1, program=OLD)
c.stop()
lockstep("migrate", "--dir", c.dir, "--old", OLD)
copy = shutil.copytree(c.dir, c.top + "/copy")
c.program = BINARY
assert c.up(), c.said()
guide = open(SRC + "/docs/upgrading.md").read().split("### Going back")[1]
if not CONTROL:
    subprocess.run(["sh", "-c", guide.split("```sh")[1].split("```")[0]], cwd=copy, check=True)
assert c.run("put", "a", 7).returncode == 0
for task in Path(f"/proc/{c.process.pid}/task").iterdir():
    for node in (task / "children").read_text().split():
        os.kill(int(node), signal.SIGKILL)
c.stop()
shutil.rmtree(f"{c.dir}/seq-0-1")
conclude(not c.up(), f"`up` says: {c.said()[:300]}")
