"""A cluster of 0.2.0 runs the new program, and is not yet finalised. It is rolled back to a copy of
its folders, and so loses a write to partition 1 that its backup has confirmed. The backup rightly
fails: "Keep that backup". After the next reboot partition 0, which had lost nothing, uploads the
new history there all the same. Once the upgrade is finalised, the confirmed epoch can no longer be
restored, and the only copy of that write is out of reach. CONTROL=1 leaves that reboot out.
"""

import glob
import json
import os
import re
import shutil
import time

import local
from common import BINARY, CONTROL, harness, old
from local import DIR, main, post, run, stop, up

TARGET, SHOP = f"{DIR}/backup", f"{DIR}/shop"


def reboot(cluster, meanwhile=lambda: None):
    stop(cluster)
    id = re.search('id = "(.*?)"', open(f"{SHOP}/cluster.toml").read())[1]
    for note in glob.glob(f"/dev/shm/lockstep-{id}-*"):
        os.remove(note)
    meanwhile()
    return up("shop")


def roll_back():
    shutil.rmtree(SHOP)
    os.rename(f"{DIR}/copy", SHOP)


def story():
    local.BINARY = old("40f6e8df")
    cluster = up("shop", "--partitions", 2, "--lanes", 1)
    local.BINARY = BINARY
    cluster = reboot(cluster)
    if os.environ.get("CASE") == "finalised":
        run("upgrade", "finalise")
    run("backup", "--to", TARGET)
    cluster = reboot(cluster, lambda: shutil.copytree(SHOP, f"{DIR}/copy"))
    row = {"key": f"{{{harness.tag_on(1, 2)}}}/order", "put": "paid"}
    epoch = post("update", {"mutations": [row]})["position"]["epoch"]
    time.sleep(3)
    assert json.loads(run("backup", "--check", TARGET, "--json").stdout)["last_epoch"] >= epoch
    cluster = reboot(cluster, roll_back)
    time.sleep(8)
    if not CONTROL:
        cluster = reboot(cluster)
    time.sleep(5)
    run("upgrade", "finalise", check=False)
    time.sleep(5)
    print(run("backup", "--check", TARGET, check=False).stderr)
    restored = run("restore", "--from", TARGET, "--dir", f"{DIR}/new", "--at", epoch, check=False)
    return restored.returncode and f"--check had vouched for epoch {epoch}: {restored.stderr}"


main(story)
