"""`replace` shuts out the last replica that has a shrink's change logs, with no flag.

A reader is away for a shrink from 2 partitions to 1. The three replicas of partition 0 then move
to new machines, one at a time, with `status --wait` after each. With CONTROL=1 the last stays.
CASE=erase erases their folders in turn instead.
"""

import os

from common import CONTROL, conclude, say, until
from hosts import Hosts, group
from reader import follow, now, place, put

c = Hosts(2, 1, settings="checkpoint_interval_s = 1")
port = c.ports["seq-0-0"]
assert not c.run("config", "--recording", "on").returncode
cursor = now(port)
told = [put(port, f"{{p{number}}}/coins", "1") for number in range(20)]
c.resize("--partitions", 1)
for name in group("rep", 0)[: 2 if CONTROL else 3]:
    assert [place(it) for it in follow(port, cursor, told[-1])[0]] == told
    c.kill(name)
    if os.environ.get("CASE") == "erase":
        c.erase(name)
        c.start(name)
    else:
        c.replace(name)
    assert c.ready(name, seconds=30), c.log(name)
    assert until(lambda: not c.run("status", "--wait", 20).returncode, 40)
    say(name, "has been replaced")
fed, _, error = follow(port, cursor, told[-1], seconds=10)
conclude([place(it) for it in fed] != told, f"the reader got {len(fed)} of 20, and {error}")
