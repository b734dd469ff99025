"""A reader of the feed loses its place although nothing was lost or trimmed, in a cluster of 0.2.0
whose upgrade is not finalised.

CASE=away (the default): all nodes have the new program. While the reader is away for some seconds,
the machines reboot and the lanes change.
CASE=mixed: only zone 0 has it. A reader is a second behind when the lanes change, gets its next
page from a sequencer of zone 1, and then asks one of zone 0.
CONTROL=1 leaves all nodes on 0.2.0.
"""

import os
import signal
import time

import hosts
from common import BINARY, CONTROL, conclude, old, until
from hosts import Hosts, group
from reader import follow, now, page, put, reboot

IS_MIXED = os.environ.get("CASE") == "mixed"
hosts.BINARY = old("40f6e8df")
c = Hosts(1, 1)
names, port = list(c.ports), c.ports["seq-0-0"]
assert not c.run("config", "--recording", "on").returncode
for name in names:
    if not CONTROL and (name.endswith("-0") or not IS_MIXED):
        c.kill(name, how=signal.SIGTERM)
        c.programs[name] = BINARY
        c.start(name)
        assert not c.run("status", "--wait", 60).returncode
if not CONTROL and not IS_MIXED:
    hosts.BINARY = c.program = BINARY
cursor = now(port)
# More than one page.
for row in range(20):
    put(port, f"{{ann}}/{row}", "x" * 200_000)
if not IS_MIXED:
    reboot(c, names)
c.resize("--lanes", 2, joining=group("seq", 1))
assert c.ready(*names)
time.sleep(1)
last = put(port, "{ann}/coins", "1")
if IS_MIXED:
    cursor = until(lambda: page(c.ports["seq-0-1"], cursor)[1].get("cursor"), 20)
assert not follow(port, cursor.split("@")[0], last)[2], "the changes are all there"
error = follow(port, cursor, last)[2]
conclude(error, f"the cursor {cursor} gets {error or 'all its changes'}")
