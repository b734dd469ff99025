"""The sequencers move to new machines one by one, each with its folder. The last must rejoin too,
although its folder only remembers its peers' addresses, so that they do not take its claim from it.

CONTROL=1 leaves the last folder behind.
"""

import signal
import time

from common import CONTROL, conclude
from hosts import Hosts, group

c = Hosts(1, 1)
*first, last = group("seq", 0)


def move(name, keeps_folder=True):
    c.kill(name, how=signal.SIGTERM)
    if not keeps_folder:
        c.erase(name)
    c.ports[name] = c.free.pop(0)
    c.replace(name, fresh=False)
    return c.ready(name, seconds=30)


for name in first:
    assert move(name), f"{name} did not move"
    time.sleep(3)
serves = move(last, keeps_folder=not CONTROL)
conclude(not serves, f"{last} serves: {serves}; its notes: {c.status(last).get('notes')}")
