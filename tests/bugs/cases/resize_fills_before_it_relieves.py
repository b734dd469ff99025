"""A shrink stops for lack of room, although its plan makes the nearly full partition smaller.

Partition 0 is to give four large tags away, and to get one. The command begins with the one.
The script needs `unshare`. CONTROL=1 leaves the partition more room.
"""

import base64
import os
import time

from common import CONTROL, conclude, harness, say, word
from volumes import Volumes

c = Volumes(256, partitions=3, on=("rep-0",))


def fill(partition: int, stems: str, batches: int) -> None:
    tags = [harness.tag_on(partition, 3, stem) for stem in stems]
    for batch in range(batches):
        values = [{"base64": base64.b64encode(os.urandom(1000)).decode()} for _ in range(1000)]
        tag = tags[batch % len(tags)]
        rows = [{"key": f"{{{tag}}}{batch}-{n}", "put": it} for n, it in enumerate(values)]
        assert word(c.update(rows)) == "committed"


fill(0, "abcdefgh", 80 if CONTROL else 112)
fill(2, "ij", 20)
time.sleep(12)
done = c.command("resize", "--partitions", "2", "--yes", text=True, timeout=200)
say(done.stdout, done.stderr)
conclude(done.returncode, (done.stderr if done.returncode else done.stdout).splitlines()[-1])
