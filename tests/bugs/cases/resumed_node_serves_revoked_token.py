"""A sequencer that was paused, and wakes cut off, takes the old epochs in its sockets for a lease.

A token that was revoked meanwhile, long after those epochs, then lists the tokens there.
CONTROL=1 cuts the node off without the pause.
"""

import signal
import time

from common import CONTROL, conclude
from stalls import Faulty

cluster = Faulty(proxied=lambda a, b: True, secure=True)
node = next(it for it in cluster.sequencers[1:] if not cluster.status(it)["lane_leader"])
token = cluster.grant("leaked", "admin")
if not CONTROL:
    cluster.processes[node].send_signal(signal.SIGSTOP)
time.sleep(0.5)
cluster.cut([node], [it for it in cluster.names if it != node])
time.sleep(2)
assert len(cluster.send("DELETE", "/v1/tokens/leaked")["tokens"]) == 1
answered = time.time()
time.sleep(5)
cluster.processes[node].send_signal(signal.SIGCONT)
served = []
while time.time() < answered + 10:
    if "tokens" in cluster.send("GET", "/v1/tokens", node=node, token=token):
        served.append(round(time.time() - answered, 1))
    time.sleep(0.1)
conclude(served, f"it listed the tokens so many seconds after its revocation's answer: {served}")
