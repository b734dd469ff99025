"""After a replacement, a sound node can count as a copy for good, so no dead node can be replaced.

A new machine may refuse a caller once, as it starts. If the two have nothing more to say to each
other, the caller keeps that refusal, and every `replace` fails with "may run on a copy of a
folder". It is a race, so the script replaces sequencers in turn for up to 100 s, each once all
nodes serve. CONTROL=1 only restarts them.
"""

import itertools
import time

from common import CONTROL, conclude, say, until
from hosts import Hosts, group

c = Hosts(3, 1, span=190)
c.resize("--lanes", 2, joining=group("seq", 1))


def refusals():
    notes = (note for name in c.processes for note in c.status(name).get("notes", []))
    return [note for note in notes if "refuses it" in note]


end = time.time() + 100
for count, name in enumerate(itertools.cycle(group("seq", 1) + group("seq", 0)[1:])):
    c.kill(name)
    c.start(name) if CONTROL else c.replace(name)
    assert c.ready(*c.processes), c.log(name)
    if not until(lambda: not refusals(), 20):
        break
    if time.time() > end:
        conclude(False, f"no refusal has lasted in {count} rounds")
say(f"after {count} rounds: {refusals()}")
c.kill("rep-0-0")
c.replace("rep-0-0")
conclude(not c.ready("rep-0-0", seconds=10), f"`replace` says {c.log('rep-0-0', 1)!r}")
