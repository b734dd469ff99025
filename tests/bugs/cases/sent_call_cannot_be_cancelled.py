"""A sent call that `lockstep timers` lists cannot be cancelled until it has been tried, and pays.

The sequencers' clocks step forward, so timers wait. The operator lists the waiting payment, and
cancels it by the listed name. The command exits 3, "no such timer", and the payment is made later.
With CONTROL=1 the payment waits because `pay` is disabled, and the clocks are right.
"""

import json
import os
import subprocess
import time

from common import CONTROL, HERE, Cluster, conclude, scratch, until
from sender_module import MODULE

folder = scratch()
build = ["cc", "-shared", "-fPIC", "-o", f"{folder}/clock.so", f"{HERE}/shifted_clock.c"]
subprocess.run(build, check=True)
os.environ |= {"LD_PRELOAD": f"{folder}/clock.so", "AHEAD": f"{folder}/ahead"}
c = Cluster()
del os.environ["LD_PRELOAD"]


def run(*words):
    done = c.command(*map(str, words), text=True)
    assert not done.returncode, (words, done.stderr)
    return done.stdout


def waiting():
    return json.loads(run("timers", "--json"))["timers"]


assert c.send("PUT", "/v1/modules/m", MODULE)["status"] == "committed"
run("put", "{bob}/coins", 0)
if CONTROL:
    run("disable", "m.pay")
else:
    open(f"{folder}/ahead", "w").close()
time.sleep(3)
run("call", "m.buy", "{bob}/coins", "pay")
time.sleep(3)
listed, before = waiting(), run("get", "{bob}/coins")
assert listed, "no call waits"
cancels = [
    c.command("timers", "--cancel", it["procedure"], it["argument"], text=True) for it in listed
]
if CONTROL:
    run("enable", "m.pay")
else:
    os.remove(f"{folder}/ahead")
assert until(lambda: not waiting(), 30), "the calls still wait"
after = run("get", "{bob}/coins")
conclude(
    after != before,
    f"the cancel exited {cancels[0].returncode} ({cancels[0].stderr.strip()}), "
    f"and Bob's coins went from {before.strip()} to {after.strip()}",
)
