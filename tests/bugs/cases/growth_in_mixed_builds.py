"""Halfway through a rolling upgrade, the new program adds a partition and a lane, with machines of
both builds, and then removes them again. Each resize must succeed, and lose nothing.

CONTROL=1 leaves every node on the old build.
"""

import signal

from common import BINARY, CONTROL, conclude, until
from hosts import PREVIOUS, Hosts, group
from ledger import Ledger

c = Hosts(1, 1, program=PREVIOUS)
ledger, added = Ledger(c), [group("rep", 1), group("seq", 1)]
c.program = PREVIOUS if CONTROL else BINARY
c.programs = {name: c.program for name in ["seq-0-0", "rep-0-0", "rep-1-1", "seq-1-1"]}
for name in ["seq-0-0", "rep-0-0"]:
    c.kill(name, how=signal.SIGTERM)
    c.start(name)
    assert c.run("status", "--wait", 60).returncode == 0
steps = [("--partitions", 2, added[0]), ("--lanes", 2, added[1])]
for flag, count, names in [*steps, ("--lanes", 1, []), ("--partitions", 1, [])]:
    resize = c.begin("resize", flag, count)
    if names and until(lambda it=resize: "waiting for" in it.said(), 30):
        c.join(*names)
    until(lambda it=resize: it.poll() is not None, 120)
    if resize.returncode != 0 or not (ledger.pay(3) and ledger.is_right()):
        conclude(True, f"resize {flag} {count} says: {resize.said()[-300:]}")
conclude(False, "all four resizes are done")
