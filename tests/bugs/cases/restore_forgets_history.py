"""A client sees a write, and every disk is then rolled back. Its history mark is rightly refused.
The new history is backed up and restored, and the restored cluster accepts the mark, though it
lacks the write. CONTROL=1 reboots every machine in place of the restore.
"""

import atexit
import subprocess
import time

from common import BINARY, CONTROL, conclude, until, word
from hosts import Hosts, ask
from reader import put, reboot, roll_back, snapshot

c = Hosts(1, 1)
names, port = list(c.ports), c.ports["seq-0-0"]
reboot(c, names, lambda: snapshot(c, names))
lost = put(port, "{ann}/coins", "lost")
time.sleep(0.5)
mark = ask(port, "/v1/read", {"keys": ["{ann}/coins"]})["_mark"]
reboot(c, names, lambda: roll_back(c, names))
while put(port, "{bob}/coins", "new")[0] <= int(mark.split("-")[0], 16):
    pass


def verdict():
    return word(
        ask(port, "/v1/read", {"keys": ["{ann}/coins"]}, headers={"lockstep-history": mark})
    )


assert verdict() == "refused:history_changed"
assert not c.run("backup", "--to", c.dir + "/backup").returncode
if CONTROL:
    reboot(c, names)
else:
    c.kill(*names)
    subprocess.run(
        [BINARY, "restore", "--from", c.dir + "/backup", "--dir", c.dir + "/new"],
        check=True,
        capture_output=True,
    )
    up = subprocess.Popen(
        [BINARY, "up", "--dir", c.dir + "/new", "--port", str(port)],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    atexit.register(lambda: (up.terminate(), up.wait()))
    assert until(lambda: word(ask(port, "/v1/read", {"keys": ["a"]})) == "committed", 45)
conclude(verdict() == "committed", f"a read with the lost history's mark is {verdict()}")
