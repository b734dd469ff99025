"""What is left of R25: a sound cursor that lies exactly at a change of lanes gets `changes_gone`.

Zone 0 has the new program. A reader is a moment behind when the lanes change. A sequencer of 0.2.0
ends its next page at the change, with zeros in the cursor. An upgraded one lets such a cursor pass
only if its last epoch is before the era's genesis, and this one's is the genesis.
CONTROL=1 leaves all nodes on 0.2.0.
"""

import signal
import time

import hosts
from common import BINARY, CONTROL, conclude, old, until
from hosts import Hosts
from reader import follow, now, page, put

hosts.BINARY = old("40f6e8df")
c = Hosts(1, 2)
assert not c.run("config", "--recording", "on").returncode
for name in list(c.ports):
    if name.endswith("-0") and not CONTROL:
        c.kill(name, how=signal.SIGTERM)
        c.programs[name] = BINARY
        c.start(name)
        assert not c.run("status", "--wait", 60).returncode
upgraded, other = c.ports["seq-0-0"], c.ports["seq-0-1"]
first = now(other)
put(other, "{ann}/coins", "1")
c.resize("--lanes", 1)
time.sleep(1)
last = put(other, "{ann}/coins", "2")
cursor = until(lambda: page(other, first)[1].get("cursor"), 20)
assert not follow(upgraded, cursor.split("@")[0], last)[2], "the changes are all there"
error = follow(upgraded, cursor, last)[2]
conclude(error, f"the cursor {cursor} gets {error or 'all its changes'}")
