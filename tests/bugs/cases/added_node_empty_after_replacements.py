"""An added node that loses its folder never catches up, once all founders have been replaced.

The founders move to new machines one at a time, and a resize then adds a lane. `join` saves a
cluster file with the founders' first addresses. An added sequencer restarts on an empty folder. Its
siblings give it the charter, but it takes no era from them, and says for ever that its lane has
been removed. CASE=partitions adds replicas instead. CONTROL=1 leaves one founder where it was.
"""

import os

from common import CONTROL, conclude
from hosts import Hosts, group

c = Hosts(1, 1)
for name in group("seq", 0) + group("rep", 0)[: 2 if CONTROL else 3]:
    former = c.ports[name]
    c.kill(name)
    c.replace(name)
    assert c.ready(*c.processes), c.log(name)
    if name == "rep-0-0":  # `replace` needs one address that is still right.
        for step in 0, 1:
            c.file = c.file.replace(f':{former + step}"', f':{c.ports[name] + step}"')

what = os.environ.get("CASE", "lanes")
name, *_ = added = group("seq" if what == "lanes" else "rep", 1)
c.resize(f"--{what}", 2, "--join-timeout", 20, joining=added)
assert c.ready(*c.processes)
c.kill(name)
c.erase(name)
c.start(name)
conclude(not c.ready(name, seconds=40), f"{name} says {c.status(name).get('notes')}")
