"""Once the first lane's three sequencers have been replaced, no `lockstep join` is ever accepted.

They are replaced one at a time, and the cluster is healthy. `join` fetches a cluster file that
still lists their first addresses, and calls only those. CASE=partitions adds a partition and not a
lane. OLD_FILE=1 gives the new machines the founders' file. CONTROL=1 replaces only two.
"""

import os

from common import CONTROL, conclude, until
from hosts import Hosts, group

c = Hosts(1, 1)
for name in group("seq", 0)[: 2 if CONTROL else 3]:
    c.kill(name)
    c.replace(name)
    assert c.ready(*c.processes), c.log(name)
assert until(lambda: c.write() == "committed", 20)

what = os.environ.get("CASE", "lanes")
added = group("seq" if what == "lanes" else "rep", 1)
resize = c.begin("resize", f"--{what}", 2, "--join-timeout", 20)
assert until(lambda: "waiting for" in resize.said(), 30), resize.said()
for name in added:
    c.new_machine(name)
    if os.environ.get("OLD_FILE"):
        c.give_file(name)
c.join(*added, fresh=False)
resize.wait(120)
conclude(
    resize.returncode != 0,
    f"{resize.said().splitlines()[-1]}. {added[0]} says {c.status(added[0]).get('notes')}",
)
