"""A reader of the feed makes an idle proxy refuse all its callers for good, as `history_changed`.

A drill runs a copy of the folders, and a dead sequencer's address leads to the copy's. The reader
names that sequencer, the proxy passes the call on, and takes the copy's mark from the response.
The cluster has lost nothing. CONTROL=1 leaves the address unused. It needs root, for namespaces.
"""

import atexit
import os
import socket
import subprocess
import sys
import time

from common import BINARY, CONTROL, HERE, PORT, Cluster, conclude, scratch, word
from proxying import PROXY_PORT, proxy

cluster, folder, dead = Cluster(), scratch(), "seq-0-0"
# A reader begins at a random sequencer, so there are several tries.
proxies = [f"proxy-{number}" for number in range(10)]
for number, name in enumerate(proxies):
    proxy(cluster, name, PROXY_PORT + number, endpoint=f"127.0.0.1:{cluster.ports['seq-0-1']}")
cluster.kill(*cluster.names)
subprocess.run(["cp", "-a", f"{cluster.dir}/.", folder], check=True)
cluster.start(*cluster.names)
channel, theirs = socket.socketpair()
copy = subprocess.Popen(
    ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    + [sys.executable, f"{HERE}/feed_reads_unchanged_copy.py", BINARY],
    cwd=folder,
    env={**os.environ, "COPY": " ".join([str(theirs.fileno()), *cluster.names])},
    pass_fds=[theirs.fileno()],
)
theirs.close()
atexit.register(lambda: (channel.close(), copy.wait()))
channel.send(f"127.0.0.1:{PORT}".encode())
assert channel.recv(5), "the copy did not start"
assert not cluster.command("status", "--wait", "60").returncode

cluster.kill(dead)
if not CONTROL:
    server = socket.create_server(("127.0.0.1", cluster.ports[dead]))
    socket.send_fds(channel, [b"."], [server.fileno()])
time.sleep(3)
readers = [
    subprocess.Popen([BINARY, "changes", "--endpoint", f"127.0.0.1:{cluster.ports[name]}"], env={})
    for name in proxies
]
time.sleep(6)
for reader in readers:
    reader.kill()
    reader.wait()
assert cluster.pay("ann", "seq-0-1") == "committed"
payment = {"mutations": [{"key": "{ann}/coins", "add": 1}], "timeout_ms": 5000}
answers = [word(cluster.send("POST", "/v1/update", payment, node=it)) for it in proxies]
conclude("history_changed" in str(answers), f"a payment through each proxy: {answers}")
