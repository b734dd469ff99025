"""A cluster of 0.2.0 is backed up. A client writes, and is then idle. The machines reboot, which
loses nothing. The new program restores the backup, with the client's write in it, and refuses the
client for good as `history_changed`. CONTROL=1 leaves out the reboot. RESTORER=old restores with
0.2.0, which accepts the client.
"""

import atexit
import os
import subprocess

from common import BINARY, CONTROL, conclude, old, until, word
from hosts import Hosts, ask
from reader import put, reboot

OLD = old("40f6e8df")
restorer = OLD if os.environ.get("RESTORER") == "old" else BINARY
c = Hosts(1, 1, program=OLD)
names, port = list(c.ports), c.ports["seq-0-0"]


def read(mark=""):
    return ask(port, "/v1/read", {"keys": ["{ann}/coins"]}, headers={"lockstep-history": mark})


assert not c.run("backup", "--to", c.dir + "/backup").returncode
put(port, "{ann}/coins", "kept")
assert (mark := read()["_mark"])
if not CONTROL:
    reboot(c, names)
put(port, "{bob}/coins", "later")
assert word(read(mark)) == "committed"
assert not c.run("backup", "--stop").returncode
c.kill(*names)
subprocess.run(
    [restorer, "restore", "--from", c.dir + "/backup", "--dir", c.dir + "/new"],
    check=True,
    capture_output=True,
)
up = subprocess.Popen(
    [restorer, "up", "--dir", c.dir + "/new", "--port", str(port)],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
atexit.register(lambda: (up.terminate(), up.wait()))
assert until(lambda: "kept" in str(read()), 45)
verdict = word(read(mark))
conclude(verdict != "committed", f"the client's write was restored, and its mark is {verdict}")
