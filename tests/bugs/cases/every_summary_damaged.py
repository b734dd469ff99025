"""A partition does not serve once each of its replicas has lost its newest checkpoint's summary.

The cluster is stopped, and twenty bytes of each summary are zeroed. Every row is sound, but no
replica can tell to which epoch its rows belong. With CONTROL=1 one replica is spared.
"""

from pathlib import Path

from common import CONTROL, Cluster, conclude, until, word

cluster = Cluster()
assert until(lambda: cluster.pay("ann") == "committed", 20)
cluster.command("verify", check=True, timeout=60)
cluster.kill(*cluster.replicas)


def summary_in(table):
    """Where the value begins of an entry whose key is the one byte 0x86."""
    places = range(7, len(table))
    is_header = lambda it: it[:2] == b"\1\0" and it[4:] == b"\0\0\x86"  # noqa: E731
    return next((at for at in places if is_header(table[at - 7 : at])), None)


for name in cluster.replicas[CONTROL:]:
    tables = sorted(Path(f"{cluster.dir}/{name}/data").glob("*.sst"))
    path = [it for it in tables if summary_in(it.read_bytes())][-1]
    at = summary_in(table := path.read_bytes())
    path.write_bytes(table[:at] + bytes(20) + table[at + 20 :])
cluster.start(*cluster.replicas)
cluster.ready(*cluster.replicas, seconds=20)
answer = word(cluster.send("POST", "/v1/read", {"keys": ["{ann}/coins"], "timeout_ms": 3000}))
conclude(answer != "committed", f"a read is {answer}: {cluster.notes('rep-0-1')}")
