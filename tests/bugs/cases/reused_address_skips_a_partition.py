"""A zone fails, with rep-0-1 and rep-1-1. The operator runs `lockstep replace rep-0-1` on a new
machine, which has got the address that rep-1-1 had. The feed asks there for partition 1, takes
partition 0's page for the answer, and skips all of partition 1's transactions, with no error.
CASE=export: an export of one of partition 1's tags exits 0 with no rows.
CASE=shrink: a shrink copies the wrong log, so the feed skips them for good.
CASE=status: `lockstep status` says that every node is serving, though rep-1-1 is dead.
CONTROL=1 gives the new machine an unused address.
"""

import os
import time

from common import CONTROL, conclude
from hosts import Hosts
from reader import follow, now, place, put

CASE = os.environ.get("CASE")
c = Hosts(2, 1)
port, tags = c.ports["seq-0-1"], [f"{{p{number}}}" for number in range(20)]
cursor = now(port)
c.kill("rep-0-1", "rep-1-1")
if not CONTROL:
    c.free.insert(0, c.ports["rep-1-1"])
c.replace("rep-0-1")
if not c.ready("rep-0-1", seconds=20):
    assert not CONTROL and not c.runs("rep-0-1"), c.log("rep-0-1")
    conclude(False, "the address is refused: " + c.log("rep-0-1", 1))
told = [put(port, tag + "/coins", "1") for tag in tags]
if CASE == "status":
    time.sleep(10)
    verdict = c.run("status").stdout.splitlines()[0]
    conclude(verdict.startswith("healthy"), f"rep-1-1 is dead, and `status` says: {verdict}")
if CASE == "export":
    exports = [c.run("export", "--prefix", tag) for tag in tags]
    empty = [it.stdout.strip() for it in exports if not it.returncode and "/coins" not in it.stdout]
    conclude(bool(empty), f"{len(empty)} of 20 exports exit 0 without their row: {empty[:1]}")
if CASE == "shrink":
    c.resize("--partitions", 1)
fed, last, error = follow(port, cursor, told[-1])
conclude(
    not error and [place(it) for it in fed] != told,
    f"from {cursor} to {last} the feed gave {len(fed)} of 20 committed transactions, and the "
    f"error {error}",
)
