"""A page of one row reads all the deleted rows before it from the disk.

One tag has 600,000 rows. The first 100,000 are deleted, and the replicas restart. The script counts
the bytes that one replica reads for the first page. With CONTROL=1 nothing is deleted.
"""

import re
import time
from pathlib import Path

from common import CONTROL, Cluster, conclude, until, word

cluster = Cluster()


def change(rows, **how):
    for first in range(0, rows, 4000):
        batch = [{"key": f"{{log}}/{n:07}", **how} for n in range(first, first + 4000)]
        assert until(lambda batch=batch: word(cluster.update(batch)) == "committed", 30)
    cluster.command("verify", check=True, timeout=60)


def read_bytes():
    counts = Path(f"/proc/{cluster.processes['rep-0-0'].pid}/io").read_text()
    return int(re.search(r"rchar: (\d+)", counts)[1])


change(600_000, put="x")
change(0 if CONTROL else 100_000, delete=True)
cluster.restart_cold()
before = read_bytes()
answer = cluster.send("POST", "/v1/read", {"ranges": [{"prefix": "{log}/", "limit": 1}]})
assert word(answer) == "committed", answer
time.sleep(1)
read = read_bytes() - before
conclude(read > 2 << 20, f"a page of one row read {read >> 10} KiB")
