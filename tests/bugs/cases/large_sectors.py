"""On disks with sectors of 16 KiB, one empty replica stops both of its siblings.

Each reads its files past the cache, at offsets that are aligned to 4 KiB only, and takes the error
for a failed disk. It needs root, `losetup`, and a kernel that mounts ext4 with blocks of 16 KiB.
CONTROL=1 has sectors of 4 KiB.
"""

import os
import sys

if "INSIDE" not in os.environ:
    if os.system("unshare -m true"):
        sys.exit(2)
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"}
    )

import atexit
import shutil
import subprocess
import tempfile
import time

from common import CONTROL, Cluster, conclude, noise, scratch


def shell(command):
    return subprocess.run(
        command, shell=True, check=True, capture_output=True, text=True
    ).stdout.strip()


folder = scratch()
shell(f"truncate -s 3G {folder}/image && mkdir {folder}/volume")
device = shell(f"losetup --find --show --sector-size {4096 if CONTROL else 16384} {folder}/image")
try:
    shell(f"mkfs.ext4 -qF -b 16384 {device} && mount {device} {folder}/volume")
finally:
    shell(f"losetup --detach {device}")  # It goes once it is unmounted.
atexit.register(shell, f"umount {folder}/volume")
tempfile.tempdir = f"{folder}/volume"

cluster = Cluster(settings="checkpoint_interval_s = 1")
for shop in range(20):
    assert (
        cluster.update([{"key": f"{{s{shop}}}/{it}", "put": noise(1000)} for it in range(1000)])[
            "status"
        ]
        == "committed"
    )
time.sleep(4)
if cluster.exited():
    conclude(True, f"nodes have exited before any fault: {cluster.exited()}")
cluster.kill("rep-0-2")
shutil.rmtree(f"{cluster.dir}/rep-0-2")
cluster.start("rep-0-2")
is_back, payment = cluster.ready("rep-0-2", seconds=20), cluster.pay("ann")
exited = {name: text.strip()[-110:] for name, text in cluster.exited().items()}
conclude(
    exited or not is_back,
    f"the empty replica serves: {is_back}, a payment is {payment}, and these have exited: {exited}",
)
