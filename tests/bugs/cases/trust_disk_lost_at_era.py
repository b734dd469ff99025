"""A cluster has once changed its lanes, from two to one. Later two of its three sequencers lose
their disks, and one of those machines is gone. The operator follows "When a majority has lost its
disks" in the runbook: the survivor and one empty member are started with `--trust-disk
--accept-data-loss`. The cluster must serve again. If it does not, the operator tries once more.

CONTROL=1 founds the cluster with one lane.
"""

import time

from common import CONTROL, conclude
from hosts import Hosts, group
from ledger import Ledger

c = Hosts(1, 1 if CONTROL else 2)
ledger = Ledger(c)
if not CONTROL:
    c.resize("--lanes", 1)
    c.kill(*group("seq", 1))
assert ledger.pay()
time.sleep(1)
# So that the survivor has all that the others had.
c.kill("seq-0-0")
assert ledger.pay()
c.kill("seq-0-1", "seq-0-2")
c.erase("seq-0-0", "seq-0-1")
c.forget_notes("seq-0-0", "seq-0-1")
results = []
while len(results) < 2 and True not in results:
    c.kill("seq-0-1", "seq-0-2")
    for name in ("seq-0-2", "seq-0-1"):
        c.spawn(name, "node", "--name", name, "--trust-disk", "--accept-data-loss")
    results.append(ledger.pay(1, 25))
conclude(
    not results[0],
    f"each start with the flags made it serve: {results}; seq-0-1 says "
    f"{c.status('seq-0-1').get('notes', [])[:1]}",
)
