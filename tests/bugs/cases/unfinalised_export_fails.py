"""A cluster of 0.2.0 has the new program, and is not finalised. Its sequencers reboot while exports
open their snapshots. No replica fails. CONTROL=1 stays on 0.2.0. FINALISE=1 finalises first.
"""

import os
import time

import hosts
from common import BINARY, CONTROL, conclude, old
from hosts import Hosts, group
from reader import put, reboot

hosts.BINARY = old("40f6e8df")
c = Hosts(2, 1)
c.program = hosts.BINARY = hosts.BINARY if CONTROL else BINARY
reboot(c, list(c.ports))
if os.environ.get("FINALISE"):
    assert not c.run("upgrade", "finalise").returncode
assert not c.run("config", "--recording", "on").returncode
put(c.ports["seq-0-0"], "{ann}/coins", "100")
failures, sequencers = [], group("seq", 0)
for _ in range(3):
    # A replica opens one snapshot a second, so these take turns.
    exports = [c.begin("export") for _ in range(4)]
    time.sleep(0.5)
    c.kill(*sequencers)
    c.forget_notes(*sequencers)
    c.start(*sequencers)
    failures += [it.said().splitlines()[-1] for it in exports if it.wait(100)]
    assert c.ready(*c.ports)
conclude(failures, f"{len(failures)} of 12 exports failed: {failures[:1]}")
