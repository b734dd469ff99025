"""A partition cannot be retired while one of its tags is appended to.

A tag holds a log of 150 MB, and gets 2,000 new rows a second: under 0.5 MB/s, where a move copies
many MB/s. `lockstep resize` cancels the move again and again, and gives up, saying that its one
slot is written faster than it can be copied. CONTROL=1 overwrites rows at the same rate.
"""

import threading
import time

from common import CONTROL, conclude
from harness import tag_on, word
from shaped import Shaped

ROWS, BATCH, ROWS_PER_S = 700_000, 500, 2000
cluster = Shaped({"memory_mb": 512}, partitions=2)
tag, stop = tag_on(1, 2), threading.Event()


def write(first, count):
    keys = (f"{{{tag}}}/{row:012}/".ljust(120, "k") for row in range(first, first + count))
    body = {"mutations": [{"key": key, "put": "v" * 100} for key in keys]}
    return word(cluster.send("POST", "/v1/update", body))


def append():
    row = ROWS
    while not stop.wait(BATCH / ROWS_PER_S):
        write(row, BATCH)
        row += 0 if CONTROL else BATCH


for first in range(0, ROWS, 4000):
    assert any(write(first, 4000) == "committed" or time.sleep(1) for _ in range(20))
threading.Thread(target=append, daemon=True).start()
began = time.time()
code, said = cluster.run("resize", "--yes", "--partitions", "1")
stop.set()
last = [line for line in said.splitlines() if line.startswith(("error", "done"))]
assert code == 0 or "written faster" in said, said
conclude(code != 0, f"after {time.time() - began:.0f} s the resize said {last}")
