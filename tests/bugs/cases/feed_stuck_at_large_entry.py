"""With `memory_mb = 1024`, a legal call overwrites 31 values of 256 KiB. It commits, and from then
on no reader of the feed gets any further: every replica says that the token "has used its share of
the node's memory", although the cluster is idle. The clients wait for ever without an error.
CONTROL=1 overwrites 4 such values.
"""

import base64
import os
import time

from common import CONTROL, Cluster, conclude
from script_module import SCRIPT_MODULE, arguments

ROWS = int(os.environ.get("ROWS", 4 if CONTROL else 31))
cluster = Cluster(
    int(os.environ.get("PARTITIONS", 1)),
    settings="memory_mb = " + os.environ.get("MEMORY_MB", "1024"),
)
assert cluster.send("PUT", "/v1/modules/s", SCRIPT_MODULE)["status"] == "committed"
cursor = cluster.send("GET", "/v1/changes")["cursor"]
for _ in range(2):
    puts = [
        ("put", f"{{ann}}/save/{row}", {"base64": base64.b64encode(os.urandom(256 << 10)).decode()})
        for row in range(ROWS)
    ]
    answer = cluster.send(
        "POST",
        "/v1/call",
        {"procedure": "s.run", "args": arguments(puts), "writes": [key for _, key, _ in puts]},
    )
    assert answer["status"] == "committed", answer
assert cluster.pay("bob") == "committed"

end, has_arrived = time.time() + 20, False
while not has_arrived and time.time() < end:
    page = cluster.send("GET", "/v1/changes?prefix=%7Bbob%7D&from=" + cursor)
    cursor, has_arrived = page.get("cursor", cursor), bool(page.get("transactions"))
    time.sleep(0.2)
conclude(
    not has_arrived,
    f"Bob's later payment {'came' if has_arrived else 'never comes'} in the feed. "
    f"{page.get('reason', {}).get('message', '')[:150]}",
)
