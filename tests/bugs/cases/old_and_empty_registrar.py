"""Emptying a registrar lets `recover` trust an outdated folder, which it refuses with that one off.

Zone 1 is down. seq-0-0 restarts on a copy of its folder, and confirms 20 payments with seq-0-2.
After a power cut seq-0-2 stays away, and seq-0-0 is back on its original folder.
CASE gives the registrars' disks for the two starts, zone by zone: sound, empty, old, or off (-).
"""

import os
import shutil
import time

from common import CONTROL, conclude, say, until
from hosts import Hosts, ask

first, second = os.environ.get("CASE", "ss--ss,o-ss--" if CONTROL else "ss--ss,oess--").split(",")
c = Hosts(2, 1)
registrars = [f"rep-{p}-{z}" for z in range(3) for p in range(2)]


def coins():
    answer = ask(c.ports["seq-0-1"], "/v1/read", {"keys": ["{a}/n"], "timeout_ms": 1000})
    return answer["status"] == "committed" and int(answer["rows"][0]["value"])


def start_registrars(disks):
    for name, disk in zip(registrars, disks, strict=True):
        if disk in "eo":
            c.erase(name)
        if disk == "o":
            shutil.copytree(c.folder(name) + ".old", c.folder(name))
        if disk != "-":
            c.start(name)


assert until(lambda: c.write() == "committed", 20) and not c.run("status", "--wait", 30).returncode
c.kill("seq-0-0", "seq-0-1", *registrars)
for name in ["seq-0-0", *registrars]:
    shutil.copytree(c.folder(name), c.folder(name) + ".old")
start_registrars(first)
c.start("seq-0-0")
for _ in range(20):
    assert until(lambda: c.write() == "committed", 20)

c.kill(*list(c.processes))
c.forget_notes("")
c.erase("seq-0-0")
os.rename(c.folder("seq-0-0") + ".old", c.folder("seq-0-0"))
start_registrars(second)
c.start("seq-0-0", "seq-0-1")
time.sleep(2)
say(c.run("recover", "--accept-data-loss", "--timeout", 10).stdout)
if not (found := until(coins, 4)):
    c.start(*(name for name in c.homes if not c.runs(name)))
    found = until(coins, 30)
assert found, "the cluster did not come back"
conclude(found < 21, f"21 payments were confirmed, and a read finds {found}")
