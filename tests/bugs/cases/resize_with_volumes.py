"""A lane whose nodes have volumes is added, removed and added again by `resize --dir`.

One node's folder is a mount point, one's is a link, and the third's `data` is a mount point.
Every volume must stay in use, and a store on the third is deleted only by the operator.
With CASE=neighbour the link leads to a folder beside it. CONTROL=1 has plain folders.
"""

import os
import subprocess
import sys
from pathlib import Path

from common import CONTROL, conclude
from upped import Up

if "INSIDE" not in os.environ:
    os.environ["INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-rm", sys.executable, *sys.argv])


def mount(place):
    place.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "disk", place], check=True)
    mounts.append(place)


def resize(lanes, refusal=""):
    done = c.run("resize", "--lanes", lanes)
    if bool(done.returncode) != bool(refusal) or refusal not in done.stdout:
        problems.append(f"--lanes {lanes} says: {done.stdout.splitlines()[-1]}")


c, mounts, problems = Up("--partitions", 1, "--lanes", 1), [], []
linked = Path(c.dir if os.environ.get("CASE") == "neighbour" else c.top, "disk")
disks = [Path(c.dir, "seq-1-0"), linked, Path(c.dir, "seq-1-2", "data")]
if not CONTROL:
    mount(disks[0])
    disks[1].mkdir()
    Path(c.dir, "seq-1-1").symlink_to(disks[1])
    mount(disks[2])
resize(2)
resize(1)
if not CONTROL:
    problems += [f"{disk} is not empty" for disk in disks[:2] if os.listdir(disk)]
    resize(2, refusal="already holds a store")
    mount(disks[2])
resize(2)
problems += [f"{disk} is unused" for disk in disks if not CONTROL and not os.listdir(disk)]
for place in reversed(mounts):
    subprocess.run(["umount", "-l", place], check=True)
conclude(bool(problems), "; ".join(problems) or "every volume stayed in use")
