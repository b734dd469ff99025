"""While the logs cannot be trimmed, a secure cluster's own reads of its tokens go on adding epochs beyond their share.

Lane 3 and both its deputies are down, and a light load fills the share. The sequencers' reads must then stop. A revocation must
still work, and each sequencer must read the tokens after it, since the one that made it could have died before telling anyone.
"""
from order_tools import *

cluster = Tuned({"memory_mb": 512, "epoch_interval_ms": 1}, partitions=6, lanes=6, secure=True)
stolen = cluster.grant("stolen", "admin")
cluster.kill(*(f"seq-{lane}-{zone}" for lane in (3, 4, 5) for zone in range(3)))
watched, tags = ["seq-1-0", "seq-1-1", "seq-1-2"], tags_on(1, 6, 50)
load = Stream(cluster, 600, lambda number: ("/v1/read", {"keys": ["{%s}" % tags[number % 50]]}), nodes=watched)
end = time.time() + 240
while not all(any("too many epochs" in note for note in status(cluster, it).get("notes", [])) for it in watched):
    assert time.time() < end, "set-up: the share for epochs did not fill"
    time.sleep(1)
load.stop()


def committed():
    """By each sequencer so far, once several of its reads have been due."""
    time.sleep(8)
    return [counter(cluster, it, "committed") for it in watched]


first, idle = committed(), committed()
answer = word(cluster.send("DELETE", "/v1/tokens/stolen", node="seq-0-1"))
told, last = committed(), committed()
tried = [word(cluster.send("GET", "/v1/tokens", node=it, token=stolen)) for it in watched]
print(f"committed: {first}, then {idle}; after the revocation {told}, then {last}")
faults = ["the reads went on"] * (first != idle or told != last)
faults += ["a sequencer did not read the revocation"] * any(old == new for old, new in zip(idle, told))
faults += [f"revoking gave {answer}, and the token then {tried}"] * (answer != "done" or set(tried) != {"refused:unauthenticated"})
conclude(faults != [], "; ".join(faults) or "the reads stopped, except after a revocation")
