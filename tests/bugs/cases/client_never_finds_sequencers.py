"""A client that connects while the cluster restarts never works, though the cluster soon does.

The sequencers have been moved to new machines with `lockstep replace`. After a restart, a replica
lists them as 0.0.0.0:0 until they have accepted it. A client that asks it then connects without an
error, and asks only sequencers for newer addresses, never its endpoint.
CONTROL=1 leaves out the replacements. FROZEN=1 instead pauses the clients during them.
"""

import os
import shutil
import signal
import time

from client_drivers import COMMANDS, CONTROL, Driver, brief
from common import PORT, Cluster, conclude
from disk_mishaps import require, status

FROZEN = os.environ.get("FROZEN") == "1"
cluster = Cluster()


def connect():
    return {language: Driver(language, cluster.ports["rep-0-0"]) for language in COMMANDS}


clients = connect() if FROZEN else {}
for client in clients.values():
    client.process.send_signal(signal.SIGSTOP)
for at, name in enumerate([] if CONTROL else cluster.sequencers):
    cluster.kill(name)
    shutil.rmtree(f"{cluster.dir}/{name}")
    cluster.ports[name] = port = PORT + 100 + 2 * at
    cluster.spawn(name, "replace", name, "--host", "127.0.0.1", "--port", str(port))
    require(cluster.ready(name), "a replacement does not serve")
    while not all(status(cluster, name).get(it) for it in ("lane_voter", "epoch_voter")):
        time.sleep(0.1)
for client in clients.values():
    client.process.send_signal(signal.SIGCONT)

if not FROZEN:
    cluster.kill(*cluster.names)
    cluster.start(*cluster.replicas)
    while "serving" not in status(cluster, "rep-0-0"):
        time.sleep(0.1)
    clients = connect()
    cluster.start(*cluster.sequencers)
require(cluster.ready(*cluster.names), "the cluster does not serve")
time.sleep(15)
require(all(brief(it.pay("{a}")) == "committed" for it in connect().values()), "new clients fail")
answers = {language: brief(it.pay("{a}", timeout_ms=2000)) for language, it in clients.items()}
conclude(set(answers.values()) != {"committed"}, f"15 s after every node serves: {answers}")
