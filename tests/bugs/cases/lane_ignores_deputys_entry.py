"""A lane whose last entry is damaged on all its members stays down, although deputies have it.

The power fails after a large write, which is then blank in the members' logs. All nodes return,
and the write is read, but the members never serve. With CONTROL=1 nothing is damaged.
"""

import time
from pathlib import Path

from common import CONTROL, Cluster, conclude, noise, until, word
from harness import tag_on

cluster = Cluster(partitions=9, lanes=9, settings="checkpoint_interval_s = 600")
time.sleep(3)
members = [f"seq-6-{zone}" for zone in range(3)]
key, value = f"{{{tag_on(6, 9)}}}/save", noise(20_000)
body = {"mutations": [{"key": key, "put": value}], "timeout_ms": 10_000}
assert until(lambda: word(cluster.send("POST", "/v1/update", body, members[0])) == "committed", 30)
cluster.kill(*cluster.names)
cluster.forget_notes(*cluster.sequencers)
holders = set()
for path in Path(cluster.dir).glob("seq-*/data/*.log"):
    log, part, name = path.read_bytes(), value[:30].encode(), path.parts[-3]
    if part in log and name not in members:
        holders.add(name)
    elif part in log and not CONTROL:
        path.write_bytes(log.replace(part, bytes(30)))
assert holders, "no deputy has the entry"
cluster.start(*cluster.names)
read = {"keys": [key], "timeout_ms": 1000}
assert until(lambda: value in str(cluster.send("POST", "/v1/read", read)), 30), "it is not read"
serves = cluster.ready(*members, seconds=20)
conclude(
    not serves,
    f"{sorted(holders)} have the entry; the members serve: {serves}; a write through another lane "
    f"is {cluster.pay(tag_on(6, 9))}; {cluster.notes(members[0])}",
)
