"""A join that only one sequencer knew of shuts out later replicas when that sequencer returns.

The sequencer dies after it has stored its acceptance, and before it has told anyone. That moment is
too short to hit, so the script puts back the other nodes' `membership` files instead. Other
machines join under the same names, and get rows. The script tries both orders of the two sets of
addresses, since they decide a tie. CONTROL=1 leaves the files alone.
"""

from pathlib import Path

from common import CONTROL, conclude, until
from hosts import Hosts, group

added, keeper = group("rep", 1), "seq-0-2"


def shut_out(order):
    c = Hosts(1, 1, "disks_never_restored = true")
    first, second = [c.free.pop(), c.free.pop()][::order]
    others = [name for name in c.processes if name != keeper]
    files = {name: Path(c.folder(name), "membership") for name in c.processes}
    before = {name: files[name].read_bytes() for name in others}

    resize = c.begin("resize", "--partitions", 2)
    assert until(lambda: "waiting for" in resize.said(), 30), resize.said()
    c.free.insert(0, first)
    c.join(added[0])
    assert until(lambda: added[0] in files[keeper].read_text(), 30)
    resize.kill()
    c.kill(*list(c.processes))
    for name in [] if CONTROL else others:
        files[name].write_bytes(before[name])
    c.start(*others)
    assert c.ready(*others)

    c.free.insert(0, second)
    c.resize("--partitions", 2, joining=added)
    c.start(keeper)
    assert c.ready(keeper)
    said = until(lambda: not c.runs(added[0]), 3) and c.log(added[0], 1)
    c.close()
    return said


said = shut_out(1) or shut_out(-1)
conclude(said, f"the replica that holds rows says {said or 'nothing'}")
