"""One stranger at a dead sequencer's address makes a Java or C# client say `history_changed`.

The client was given `localhost:PORT`, and the cluster lists `127.0.0.1:PORT`, so it counts the one
stranger twice. The other two sequencers pause for 3 s, and nothing is lost. CONTROL=1 gives the
client the listed address.
"""

import signal
import sys
import threading
import time

from common import CONTROL, PORT, SRC, Cluster, conclude, harness

# isort: split
import client_drivers

sys.path.append(f"{SRC}/tests/end-to-end")
from relay import Relay  # noqa: E402

cluster = Cluster()
harness.PORT += 20
other = Cluster()
clients = {}
for name in client_drivers.THIN:
    clients[name] = client_drivers.Driver(name, host="127.0.0.1" if CONTROL else "localhost")
    assert clients[name].pay("{ann}/coins")["status"] == "committed"

cluster.kill("seq-0-0")
Relay(lambda: f"127.0.0.1:{other.ports['seq-0-0']}", PORT)
time.sleep(2)
cluster.signal(signal.SIGSTOP, "seq-0-1", "seq-0-2")
threading.Timer(3, cluster.signal, (signal.SIGCONT, "seq-0-1", "seq-0-2")).start()
for it in clients.values():
    it.post({"op": "update", "mutations": [["add", "{ann}/coins", 1]], "timeout_ms": 10000})
answers = {name: client_drivers.brief(it.answers()[0]) for name, it in clients.items()}
time.sleep(3)
assert all(it.pay("{ann}/coins")["status"] == "committed" for it in clients.values())
conclude("history_changed" in str(answers), f"beside a pause of 3 s, a payment is {answers}")
