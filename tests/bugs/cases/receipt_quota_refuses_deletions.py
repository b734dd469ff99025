"""A shop's only token is at its quota of receipts. It is told to delete rows, and may not.

Two thirds of each volume are free. The refusal says that the disks are nearly full, and that rows
must be deleted. A deletion under a chosen id gets the same refusal, though a full partition takes
it. With CONTROL=1 the cluster has no tokens, and so no quota. It needs `unshare`.
"""

import time

from common import CONTROL, conclude, noise, until, word
from harness import RETURNS_THE_ROW
from volumes import Volumes

cluster = Volumes(256, secure=not CONTROL, settings="checkpoint_interval_s = 1")
assert word(cluster.send("PUT", "/v1/modules/bag", RETURNS_THE_ROW)) == "committed"
assert word(cluster.update([{"key": "{ann}/bag", "put": noise(60_000)}])) == "committed"
body = {"procedure": "bag.run", "args": ["{ann}/bag"], "reads": ["{ann}/bag"]}
for number in range(1000):
    assert word(cluster.send("POST", "/v1/call", body | {"id": f"order-{number}"})) == "committed"
for number in range(150):
    rows = [{"key": f"{{old}}/{number}", "put": noise(200_000)}]
    assert until(lambda rows=rows: word(cluster.update(rows)) == "committed", 20)
time.sleep(4)
answer = cluster.update([{"key": "{old}/1", "delete": True}], id="tidy-1")
conclude(word(answer) != "committed", f"with {cluster.used_mib()} MiB used, it got {answer}")
