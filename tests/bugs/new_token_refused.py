"""A token that `POST /v1/tokens` has just given is refused for good by a sequencer that has not heard of it yet.

Links between nodes take 20 ms. `lockstep token create` waits for the nodes, but the route does not.
"""
from stalls import *

cluster = Tuned({"link_delay_us": 20000}, partitions=1, lanes=2, secure=True)
use = lambda token: word(cluster.send("PUT", "/v1/keys/k", b"1", node=cluster.sequencers[-1], token=token))
first = Counter()
for number in range(10):
    token = cluster.send("POST", "/v1/tokens", {"name": f"t{number}", "role": "admin"})["secret"]
    first[use(token)] += 1
time.sleep(2)
assert use(token) == "committed", "the control failed"
conclude(first["refused:unauthenticated"] > 0, f"the first uses of ten new tokens ended {dict(first)}")
