"""After a roll-back, clients and feed readers whose token was lost with it are never told.

A secure cluster's folders are copied. A token is then made, and its clients commit and follow the
feed. The cluster goes back to the copies, and is healthy. It takes the token for one that it has
yet to hear of, for ever: requests get the retryable `unreachable`, and the feed waits.

CONTROL=1 makes the token before the copies.
"""

import os
import shutil
import subprocess
import time

from client_drivers import COMMANDS, CONTROL, Driver, brief
from common import BINARY, PORT, Cluster, conclude

cluster = Cluster(secure=True)
token = cluster.grant("shop", "admin") if CONTROL else None
cluster.signal(15, *cluster.names)
for name in cluster.names:
    cluster.processes.pop(name).wait()
    shutil.copytree(f"{cluster.dir}/{name}", f"{cluster.dir}/{name}.copy")
cluster.start(*cluster.names)
assert cluster.ready(*cluster.names)

env = {
    "LOCKSTEP_CA": f"{cluster.dir}/certs/ca.pem",
    "LOCKSTEP_TOKEN": token or cluster.grant("shop", "admin"),
}
reader = subprocess.Popen(
    [BINARY, "changes", "--endpoint", f"127.0.0.1:{PORT}"],
    env=env,
    stdout=subprocess.PIPE,
    stderr=subprocess.PIPE,
)
cluster.processes["reader"] = reader
assert b"following" in reader.stderr.readline()
clients = {language: Driver(language, **env) for language in COMMANDS}


def pay():
    return {language: brief(it.pay("{ann}/coins")) for language, it in clients.items()}


assert set(pay().values()) == {"committed"} and reader.stdout.readline()
time.sleep(1)
cluster.kill(*cluster.names)
cluster.forget_notes("*")
for name in cluster.names:
    shutil.rmtree(f"{cluster.dir}/{name}")
    os.rename(f"{cluster.dir}/{name}.copy", f"{cluster.dir}/{name}")
cluster.start(*cluster.names)
assert cluster.ready(*cluster.names) and cluster.pay("bob") == "committed"
assert "value" not in cluster.send("GET", "/v1/keys/{ann}/coins")
time.sleep(10)
answers = pay()
conclude(
    "refused:unreachable" in answers.values() or reader.poll() is None,
    f"the cluster serves, its clients get {answers}, and the feed's exit code is {reader.poll()}",
)
