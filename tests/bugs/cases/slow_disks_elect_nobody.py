"""While all sequencers' syncs take about half a second, the cluster serves nothing after a reboot.

Its leaders resign, and its elections time out. It serves again once the disks are quick.
CONTROL=1 leaves them quick.
"""

import os
import subprocess
import time
from pathlib import Path

from common import CONTROL, HERE, conclude, say, scratch, until, word
from hosts import Hosts, ask, group

folder = Path(scratch())
library, switch = folder / "slow.so", folder / "slow"
subprocess.run(["cc", "-shared", "-fPIC", f"{HERE}/slow_syncs.c", "-o", library], check=True)
c, sequencers = Hosts(1, 1), group("seq", 0)
assert until(lambda: c.write() == "committed", 30)
c.kill(*sequencers)
c.forget_notes(*sequencers)
if not CONTROL:
    switch.touch()
os.environ |= {"LD_PRELOAD": str(library), "SLOW_SYNCS": str(switch)}
os.environ.setdefault("SLOW_SYNC_MS", "500")
c.start(*sequencers)


def reads() -> bool:
    body = {"keys": ["{a}/n"], "timeout_ms": 10_000}
    return word(ask(c.ports["seq-0-0"], "/v1/read", body, patience=15)) == "committed"


serves = until(reads, 90)
say("it serves:", serves)
resigned = sum(c.log(it, 10_000).count("resigning") for it in sequencers)
switch.unlink(missing_ok=True)
began = time.time()
assert until(reads, 60), "it does not serve on quick disks either"
conclude(
    not serves, f"{resigned} leaders resigned; it served {time.time() - began:.0f} s after that"
)
