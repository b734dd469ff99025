"""`lockstep timers` lists nothing while one partition is down, though `status` says to run it.

Most of the failing timers lie on partitions that serve. CONTROL=1 kills two of the three replicas.
"""

import time

from bonus_module import BONUS_MODULE
from common import CONTROL, Cluster, conclude, until, word

c = Cluster(3)
assert word(c.send("PUT", "/v1/modules/m", BONUS_MODULE)) == "committed"
for n in range(30):
    call = {"procedure": "m.arm", "args": [f"{{p{n}}}/coins", "0", "missing"]}
    assert word(c.send("POST", "/v1/call", call)) == "committed"
assert until(lambda: b"timers: 30" in c.command("timers", "--failing").stderr, 20)
c.kill(*["rep-2-0", "rep-2-1", "rep-2-2"][: 2 if CONTROL else 3])
time.sleep(4)
assert "timers --failing" in c.command("status", text=True).stdout
done = c.command("timers", "--failing", text=True)
conclude("m.missing" not in done.stdout, f"it exits {done.returncode}: {done.stderr!r}")
