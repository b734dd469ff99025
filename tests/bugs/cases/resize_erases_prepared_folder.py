"""`resize --dir` erases the empty folder that was prepared for a node that it adds.

The operator gives a new sequencer a disk of its own, by a link at its folder. The resize deletes
the link, says "done", and the log lies on the shared disk. CASE=data links only `data`.
CASE=mount mounts the disk at the folder, as sizing.md says: every resize then fails.
CONTROL=1 prepares nothing.
"""

import os
import subprocess
import sys
from pathlib import Path

from common import CONTROL, conclude
from upped import Up

CASE = os.environ.get("CASE", "link")
if CASE == "mount" and "INSIDE" not in os.environ:
    os.environ["INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-rm", sys.executable, *sys.argv])

c = Up("--partitions", 1, "--lanes", 1)
folder = Path(c.dir, "seq-1-0")
disk = folder if CONTROL or CASE == "mount" else Path(c.top, "disk")
if not CONTROL:
    disk.mkdir()
    if CASE == "mount":
        subprocess.run(["mount", "-t", "tmpfs", "disk", disk], check=True)
    elif CASE == "data":
        folder.mkdir()
        (folder / "data").symlink_to(disk)
    else:
        folder.symlink_to(disk)
growth, files = c.run("resize", "--lanes", 2), os.listdir(disk)
if disk.is_mount():
    subprocess.run(["umount", "-l", disk], check=True)
said = growth.stdout.splitlines()[-1]
conclude(growth.returncode or not files, f"the disk has {len(files)} files. It said: {said}")
