"""A resize erases the stores of serving replicas, through links in removed nodes' folders.

A migrated cluster has lane 1's `data` on volumes of their own, by links. A resize removes the lane,
and its folders stay for going back. The operator moves the replicas' `data` to the free volumes.
Every later `resize --dir` erases the removed nodes' folders again, and follows their links.
CONTROL=1 leaves out the later resize.
"""

import os
import shutil
import signal
from pathlib import Path

from common import BINARY, CONTROL, PORT, conclude, lockstep, old, say, word
from hosts import ask
from upped import Up


def move_data(name, volume):
    data = Path(c.dir, name, "data")
    shutil.rmtree(volume, ignore_errors=True)
    shutil.move(data, volume)
    data.symlink_to(volume)


OLD = old("a27f4ec4")
c = Up("--partitions", 1, "--lanes", 2, program=OLD)
volumes = [f"{c.top}/volume{zone}" for zone in range(3)]
assert word(ask(PORT, "/v1/update", {"mutations": [{"key": "a", "add": 7}]})) == "committed"
c.stop()
for zone, volume in enumerate(volumes):
    move_data(f"seq-1-{zone}", volume)
lockstep("migrate", "--dir", c.dir, "--old", OLD)
c.program = BINARY
assert c.up(), c.said()
assert c.run("resize", "--lanes", 1).returncode == 0
c.stop()
for zone, volume in enumerate(volumes):
    move_data(f"rep-0-{zone}", volume)
assert c.up(), c.said()
assert c.run("put", "b", 8).returncode == 0
if not CONTROL:
    c.run("resize", "--partitions", 1)
files = [len(os.listdir(volume)) for volume in volumes]
for task in Path(f"/proc/{c.process.pid}/task").iterdir():
    for node in (task / "children").read_text().split():
        os.kill(int(node), signal.SIGKILL)
c.stop()
say("after a crash, it starts again:", c.up())
answer = ask(PORT, "/v1/read", {"keys": ["a"], "timeout_ms": 3000})
value = answer["rows"][0]["value"] if answer.get("rows") else word(answer)
conclude(value != "7", f"the replicas' stores have {files} files, and a read gives {value}")
