"""A cluster goes from two lanes to one. During the stop, one sequencer dies, and the process of
another is killed and started again on its own folder. No machine reboots. A majority of every group
then runs, so the cluster must serve without an operator.

A replica is down, only to make the stop last two seconds. CONTROL=1 does the same just after the
change.
"""

import time

from common import CONTROL, conclude, until, word
from hosts import Hosts
from ledger import Ledger

c = Hosts(1, 2)
ledger = Ledger(c)
assert ledger.pay()
c.kill("rep-0-0")
resize = c.begin("resize", "--lanes", 1)
assert until(lambda: "transactions wait" in resize.said(), 30), resize.said()
if CONTROL:
    assert until(lambda: resize.poll() == 0, 60), resize.said()
c.kill("seq-0-1", "seq-0-2")
time.sleep(5)
c.start("seq-0-1", "rep-0-0")
serves = ledger.pay(1, 45)
conclude(
    not serves,
    f"a write gets {word(ledger.last)}; seq-0-1 says {c.status('seq-0-1').get('notes', [])[:1]}",
)
