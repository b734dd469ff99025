"""A partition does not serve once each replica has lost a row whose value no sibling has stored.

Three rows are written again before each replica stops, so the three checkpoints differ in all of
them. Each replica then loses twenty bytes of another one. The log could compute the last replica's
again, from its sibling's value. With CONTROL=1 the last replica is spared.
With CASE=removed it loses that row's file. With CASE=large it does too, and the file is too large
for its parity to replace.
"""

import os
from pathlib import Path

from common import CONTROL, Cluster, conclude, noise, until, word

CASE = os.environ.get("CASE")
cluster, keys = Cluster(), [f"{{p{player}}}/save" for player in range(3)]
for number, name in enumerate(cluster.replicas):
    rows = [{"key": key, "put": noise(2000)} for key in keys]
    rows += [{"key": f"{{p0}}/{n}", "put": noise(200_000)} for n in range(6) if CASE == "large"]
    assert until(lambda rows=rows: word(cluster.update(rows)) == "committed", 20)
    epoch = cluster.send("POST", "/v1/read", {"keys": keys})["position"]["epoch"]
    assert until(
        lambda name=name, epoch=epoch: (
            cluster.send("GET", "/v1/status", node=name)["durable_epoch"] >= epoch
        ),
        40,
    )
    cluster.kill(name)
    value = rows[number]["put"].encode()
    tables = [
        it for it in Path(f"{cluster.dir}/{name}/data").glob("*.sst") if value in it.read_bytes()
    ]
    assert tables
    for path in [] if CONTROL and number == 2 else tables:
        if CASE:
            path.unlink()
        else:
            path.write_bytes(path.read_bytes().replace(value, bytes(20) + value[20:]))
cluster.start(*cluster.replicas)
cluster.ready(*cluster.replicas, seconds=20)
answer = word(cluster.send("POST", "/v1/read", {"keys": keys, "timeout_ms": 3000}))
conclude(answer != "committed", f"a read is {answer}: {cluster.notes('rep-0-2')}")
