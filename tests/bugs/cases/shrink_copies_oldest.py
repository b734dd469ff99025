"""A reader has read everything, and is away only for a shrink from 3 partitions to 1. The retired
logs do not both fit in partition 0's share, so it should keep their newest entries. It keeps the
oldest, and the reader gets `changes_gone` for 20 tiny transactions. `change_log_mb` is 32, and each
partition has logged about 22 MB. CONTROL=1 logs 8 MB each, which fits.
"""

import base64
import glob
import os

from common import CONTROL, conclude, say
from hosts import Hosts
from reader import follow, now, place, put

c = Hosts(3, 1, settings="change_log_mb = 32")
port = c.ports["seq-0-0"]
assert not c.run("config", "--recording", "on").returncode
first = now(port)
for number in range(240 if CONTROL else 660):
    put(port, f"{{p{number}}}/photo", {"base64": base64.b64encode(os.urandom(100_000)).decode()})
cursor = now(port)
told = [put(port, f"{{p{number}}}/coins", "1") for number in range(20)]
assert [place(it) for it in follow(port, cursor, told[-1])[0]] == told
c.resize("--partitions", 1)
for path in sorted(glob.glob(c.folder("rep-0-0") + "/data/changes/*.retired/1/*")):
    say(path.split("changes/")[1], os.path.getsize(path))
fed, _, error = follow(port, cursor, told[-1])
conclude(
    [place(it) for it in fed] != told, f"from {cursor} the reader got {len(fed)} of 20, and {error}"
)
