"""A packed process forgets a replica that has failed, once the lanes change.

Two replicas share a process, and one finds its port busy for a moment, so it stops. Later the lanes
change. The deployment guide says that all the process's replicas then restart, and that a process
with a failed replica exits with 1 in the end. The replica stays out, and SIGTERM gives 0.
With CONTROL=1 the lanes do not change.
"""

import os
import socket

from common import CONTROL, conclude, until
from hosts import Hosts, group

cluster = Hosts(2, 1, "memory_mb = 512")
first, second = "rep-0-1", "rep-1-1"
cluster.kill(first, second)
os.rename(cluster.folder(second), f"{cluster.homes[first]}/{second}")
with socket.create_server(("127.0.0.1", cluster.ports[second])):
    cluster.spawn(first, "node", "--name", first, "--name", second)
    assert until(lambda: "is in use" in cluster.log(first, 20), 20) and cluster.ready(first)
if not CONTROL:
    cluster.resize("--lanes", 2, joining=group("seq", 1))
is_back = bool(cluster.ready(second, seconds=10))
process = cluster.processes[first]
process.terminate()
code = process.wait()
conclude(
    not is_back and code == 0, f"{second} serves again: {is_back}. The process exits with {code}"
)
