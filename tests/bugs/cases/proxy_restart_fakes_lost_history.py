"""After a sequencer's replacement, a restart of the proxy tells its running clients that
acknowledged writes may be gone.

A client pays through the proxy. One sequencer of lane 0 dies and is replaced at another address.
Later the proxy restarts. Nothing is lost, so the client must go on. CASE is go, python, typescript
or rust. CONTROL=1 restarts the sequencer in place.
"""

import os
import time

from client_drivers import Driver, brief
from common import CONTROL, PORT, Cluster, conclude, until
from proxying import PROXY_PORT, proxy


def pay(client):
    return brief(client.pay("{ann}/coins", timeout_ms=10000))


case, cluster = os.environ.get("CASE", "python"), Cluster()
first = proxy(cluster)
client = Driver(case, PROXY_PORT)
assert pay(client) == "committed"

cluster.kill("seq-0-2")
if CONTROL:
    cluster.start("seq-0-2")
else:
    cluster.ports["seq-0-2"] = PORT + 40
    cluster.spawn("seq-0-2", "replace", "seq-0-2", "--host", "127.0.0.1", "--port", str(PORT + 40))
assert cluster.ready(*cluster.names), cluster.log("seq-0-2")
assert until(lambda: pay(client) == "committed", 20)

first.terminate()
first.wait()
proxy(cluster)
time.sleep(5)
answers = [pay(client) for _ in range(3)]
assert pay(Driver(case, PROXY_PORT)) == "committed"
conclude(set(answers) != {"committed"}, f"after the proxy's restart, its client got {answers}")
