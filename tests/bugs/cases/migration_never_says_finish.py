"""A host that missed a migration's last message spins for ever, and is never told of `--finish`.

The third host's command is killed just before it would switch. The others finish, and their nodes
are started. On the third, the command is run again, as the guide says. It must end within its
timeout, and advise `--finish`. Instead it takes the running sequencer for a host that leaves the
meeting, and begins again without a pause. The cluster is down meanwhile, for want of its founders.

A proxy holds back the last message. CONTROL=1 starts no nodes on the other hosts.
"""

import contextlib
import os
import socket
import threading

from common import BINARY, CONTROL, PORT, conclude, old, until
from site3 import HOSTS, Site

OLD = old("a27f4ec4")
site = Site("--partitions", 1, "--lanes", 1, program=OLD)
site.must("put", "{ann}/coins", 7)
site.stop(*site.names)
TIMEOUT_S = 5


def is_ready():
    return os.path.exists(site.folder("rep-0-2") + "/migration/ready")


def carry(source, sink, is_cut):
    with contextlib.suppress(OSError):
        while (data := source.recv(65536)) and not is_cut():
            sink.sendall(data)


link = socket.create_server((HOSTS[0], PORT + 20))
site.edit(HOSTS[2], lambda text: text.replace(site.api["seq-0-0"], f"{HOSTS[0]}:{PORT + 20}"))
*others, third = [site.begin_migration(host, OLD, 600) for host in HOSTS]
near, far = link.accept()[0], socket.socket()
assert until(lambda: far.connect_ex((HOSTS[0], PORT)) == 0, 10)
for ends in (near, far, bool), (far, near, is_ready):
    threading.Thread(target=carry, args=ends, daemon=True).start()
assert all(command.wait(60) == 0 for command in others)
third.kill()
assert third.wait() < 0
site.copy(HOSTS[2], "cluster.toml")

site.program = BINARY
if not CONTROL:
    site.start(*site.on(HOSTS[0]), *site.on(HOSTS[1]))
again = site.begin_migration(HOSTS[2], OLD, TIMEOUT_S)
has_ended = until(lambda: again.poll() is not None, 3 * TIMEOUT_S)
again.kill()
again.wait()
lines = again.said().splitlines()

assert site.begin_migration(HOSTS[2], OLD, 600, "--finish").wait(30) == 0
site.start(*set(site.names) - set(site.processes))
assert site.value("{ann}/coins") == "7"
conclude(
    not has_ended or "--finish" not in lines[-1],
    f"the command printed {len(lines)} lines, and last: {lines[-1]}",
)
