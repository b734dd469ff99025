"""A sequencer that is cut off during a revocation serves that token until it hears.

The token lists the tokens there. A read that it sends just before the links are mended can even
give a row that was written after the revocation. CONTROL=1 cuts no link.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, conclude, word
from stalls import Faulty

cluster = Faulty(proxied=lambda a, b: True, secure=True)
node = next(it for it in cluster.sequencers[1:] if not cluster.status(it)["lane_leader"])
token = cluster.grant("leaked", "admin")
if not CONTROL:
    cluster.cut([node], [it for it in cluster.names if it != node])
assert len(cluster.send("DELETE", "/v1/tokens/leaked")["tokens"]) == 1
assert word(cluster.send("PUT", "/v1/keys/secret", b"later")) == "committed"
time.sleep(4)
listed = "tokens" in cluster.send("GET", "/v1/tokens", node=node, token=token)
with ThreadPoolExecutor() as pool:
    read = pool.submit(cluster.send, "POST", "/v1/read", {"keys": ["secret"]}, node, token)
    time.sleep(0.05)
    cluster.heal()
answer = word(read.result())
conclude(listed or answer == "committed", f"it listed the tokens: {listed}; its read got {answer}")
