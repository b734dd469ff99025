"""A lane is removed, and its machines keep their folders. The cluster is then upgraded, and the
lane is added again on those machines. `join` ran the previous program for the folders' sake, which
refused the cluster with advice that could not be followed. CONTROL=1 erases the folders.
"""

from common import BINARY, CONTROL, conclude, until
from hosts import PREVIOUS, Hosts, group

c = Hosts(1, 2, program=PREVIOUS)
lane = group("seq", 1)
c.resize("--lanes", 1, "--yes")
c.kill(*c.ports)
c.program = c.usual = BINARY
others = [name for name in c.ports if name not in lane]
c.start(*others)
assert c.ready(*others)
assert not c.run("upgrade", "finalise").returncode
if CONTROL:
    c.erase(*lane)
resize = c.begin("resize", "--lanes", 2, "--yes")
assert until(lambda: "waiting for" in resize.said(), 30), resize.said()
for _ in range(2):
    c.join(*[name for name in lane if not c.runs(name)], fresh=False)
    assert until(lambda: resize.poll() is not None or not any(map(c.runs, lane)), 120)
    c.erase(*[name for name in lane if not c.runs(name) and "Empty it" in c.log(name, 1)])
ended = [c.log(name, 1).strip() for name in lane if not c.runs(name)]
conclude(ended or resize.returncode, ended[0] if ended else resize.said().splitlines()[-1])
