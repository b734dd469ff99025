"""A resize that would take half the rows off a nearly full partition is stopped for lack of room.

Partition 0 has eight large tags. The plan moves four away, and gives it some empty slots in return.
The script needs `unshare`. CONTROL=1 leaves the partition more room than its reserve.
"""

import base64
import os
import time

from common import CONTROL, conclude, harness, word
from volumes import Volumes

c = Volumes(256, partitions=2, on=("rep-0",))
tags = [harness.tag_on(0, 2, stem) for stem in "abcdefgh"]
for batch in range(80 if CONTROL else 112):
    values = [{"base64": base64.b64encode(os.urandom(1000)).decode()} for _ in range(1000)]
    rows = [{"key": f"{{{tags[batch % 8]}}}{batch}-{n}", "put": it} for n, it in enumerate(values)]
    assert word(c.update(rows)) == "committed"
time.sleep(12)
done = c.command("resize", "--partitions", "2", "--yes", text=True, timeout=120)
conclude(done.returncode, (done.stderr if done.returncode else done.stdout).splitlines()[-1])
