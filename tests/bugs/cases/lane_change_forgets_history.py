"""A reader is given a transaction, and every disk is then rolled back. Its cursor is rightly
refused as `history_changed`, and so is a client's history mark. After a change of lanes both pass,
so a reader that was away meanwhile is never told.
CONTROL=1 reboots every machine in place of the change of lanes.
"""

import os
import time

from common import CONTROL, conclude, say, word
from hosts import Hosts, ask, group
from reader import follow, now, page, place, put, reboot, roll_back, snapshot

c = Hosts(1, 1)
names, port = list(c.ports), c.ports["seq-0-0"]
assert not c.run("config", "--recording", "on").returncode
put(port, "{ann}/coins", "100")
reboot(c, names, lambda: snapshot(c, names))
cursor = now(port)
time.sleep(3)
fed, cursor, error = follow(port, cursor, put(port, "{ann}/coins", "lost"))
mark = ask(port, "/v1/read", {"keys": ["{ann}/coins"]})["_mark"]
assert len(fed) == 1 and mark and not error
reboot(c, names, lambda: roll_back(c, names))
skipped = 0
while put(port, "{ann}/coins", "new") < place(cursor):
    skipped += 1
time.sleep(1)


def verdicts():
    return (
        page(port, cursor)[0],
        word(ask(port, "/v1/read", {"keys": ["{ann}/coins"]}, headers={"lockstep-history": mark})),
    )


say("after the roll-back:", before := verdicts())
assert before == (412, "refused:history_changed")
if CONTROL:
    reboot(c, names)
else:
    c.resize("--lanes", 2, joining=group("seq", 1))
assert c.ready(*names)
time.sleep(float(os.environ.get("WAIT", 3)))
say("and then:", after := verdicts())
conclude(
    after[0] == 200 or after[1] == "committed",
    f"the lost history's cursor gets {after[0]}, with {skipped} unseen transactions before it, "
    f"and its mark gets {after[1]}",
)
