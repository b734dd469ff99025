"""After a power cut, one sequencer stays away, and half of the registrars have lost their records.

The sequencers cannot resume before most registrars count. So `recover` must change nothing, and
name those that do not. CONTROL=1 leaves four of the six their records.
"""

import os

from common import CONTROL, conclude, say, until
from hosts import Hosts

c = Hosts(2, 1)
assert until(lambda: c.write() == "committed", 20)
back = [name for name in c.processes if name != "seq-0-2"]
emptied = ["rep-0-2", "rep-1-2", "rep-1-1"][: 2 if CONTROL else 3]
c.kill(*list(c.processes))
c.forget_notes("")
for name in emptied:
    os.remove(c.folder(name) + "/registrar")
c.start(*back)
assert until(lambda: all("counters" in c.status(name) for name in back), 20)
done = c.run("recover", "--accept-data-loss", "--timeout", 15)
say(done.stdout)
is_told = "Nothing was changed" in done.stdout and all(name in done.stdout for name in emptied)
if done.returncode and not is_told:
    conclude(True, "`recover` vouched in vain, and did not name the registrars that do not count")
if done.returncode:
    c.kill(emptied[0])
    c.spawn(emptied[0], "node", "--name", emptied[0], "--trust-disk", "--accept-data-loss")
    assert until(lambda: not c.run("recover", "--accept-data-loss").returncode, 30)
assert until(lambda: c.write() == "committed", 20)
conclude(False, "`recover` vouched only once most registrars counted, and the cluster serves")
