"""A replacement that loses its disk never catches up, once its two siblings were replaced too.

Its cluster file is the one that `replace` ran with: the first lane's addresses are right. It says
for ever that "no node of its group has its own folder", beside two siblings that serve.
CASE=sequencer does the same to a lane. CONTROL=1 leaves one sibling on its first machine.
"""

import os

from common import CONTROL, conclude
from hosts import Hosts, group

is_lane = os.environ.get("CASE") == "sequencer"
c = Hosts(1, 2 if is_lane else 1)
names = group("seq", 1) if is_lane else group("rep", 0)
for name in names[:2] if CONTROL else names:
    c.kill(name)
    c.replace(name)
    assert c.ready(name) and not c.run("status", "--wait", 60).returncode, c.log(name)

victim = names[0]
c.kill(victim)
c.erase(victim)
c.forget_notes(victim)
c.start(victim)
is_back = c.ready(victim, seconds=30)
assert c.ready(*names[1:]) and c.write() == "committed"
conclude(not is_back, f"30 s later, the log of {victim} ends: {c.log(victim, 1)}")
