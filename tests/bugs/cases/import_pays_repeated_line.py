"""An import runs a sent call once for each time that its line is in the file.

The export is taken while payments wait, since the clocks have stepped. The file then gets its lines
twice, as when a job that appends is run again. "The later line wins" for rows and timers, but the
first copy of a parcel runs and is deleted before the second is loaded.
The import is slowed by pauses, as a long file or a slow link would. CONTROL=1 has one copy.
"""

import json
import os
import signal
import subprocess
import time

from common import BINARY, CONTROL, HERE, PORT, Cluster, conclude, scratch, until

# `buy KEY pay` sends `pay KEY`, which adds 1 to KEY.
MODULE = bytes.fromhex(
    "0061736d0100000001120360027f7e017e60047f7f7e7f0060017f00022002086c6f636b737465700361646400"
    "00086c6f636b737465700473656e6400010303020202070d020362757900020370617900030a18020c00410241"
    "014200410010010b09004101420110001a0b"
)
CALLS, folder = 2000, scratch()
build = ["cc", "-shared", "-fPIC", "-o", f"{folder}/clock.so", f"{HERE}/shifted_clock.c"]
subprocess.run(build, check=True)
os.environ |= {"LD_PRELOAD": f"{folder}/clock.so", "AHEAD": f"{folder}/ahead"}
c = Cluster()
del os.environ["LD_PRELOAD"]


def run(*words):
    done = c.command(*map(str, words), text=True)
    assert not done.returncode, (words, done.stderr)
    return done.stdout


assert c.send("PUT", "/v1/modules/m", MODULE)["status"] == "committed"
time.sleep(2)
open(f"{folder}/ahead", "w").close()
time.sleep(3)
for n in range(CALLS):
    call = {"procedure": "m.buy", "args": [f"{{p{n}}}/{'x' * 480}", "pay"]}
    call["writes"] = ["{lockstep/timers/send}"]
    assert c.send("POST", "/v1/call", call)["status"] == "committed"
lines = run("export")
assert lines.count("/due/!") == CALLS
with open(f"{folder}/rows.jsonl", "w") as file:
    file.write(lines * (1 if CONTROL else 2))
c.kill(*c.names)

c = Cluster()
assert c.send("PUT", "/v1/modules/m", MODULE)["status"] == "committed"
words = ["import", f"{folder}/rows.jsonl", "--endpoint", f"127.0.0.1:{PORT}"]
importer = subprocess.Popen([BINARY, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
while importer.poll() is None:
    importer.send_signal(signal.SIGSTOP)
    time.sleep(0.25)
    importer.send_signal(signal.SIGCONT)
    time.sleep(0.01)
assert importer.returncode == 0
assert until(lambda: not json.loads(run("timers", "--json"))["count"], 60)
paid = sum(int(json.loads(it)["value"]) for it in run("export", "--rows-only").splitlines())
conclude(paid != CALLS, f"{CALLS} sent calls paid {paid} coins")
