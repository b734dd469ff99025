"""A power cut on one host hangs a migration on all others for ever, whatever its --timeout.

The guide says: "the power failed: run it again. The other hosts wait, and begin again with it". But
a machine without power closes no connection. The others wait on theirs, and no longer listen, so
the host that comes back cannot join them.

A proxy stands for the third host's link, and passes on no close. CONTROL=1 passes it on.
"""

import contextlib
import socket
import threading

from common import CONTROL, PORT, conclude, old, until
from site3 import HOSTS, Site

OLD = old("a27f4ec4")
site = Site("--partitions", 1, "--lanes", 1, program=OLD)
site.must("put", "{ann}/coins", 7)
site.stop(*site.names)
TIMEOUT_S = 8


def carry(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
    if CONTROL:
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def forward(server):
    held = []
    while True:
        near = server.accept()[0]
        try:
            far = socket.create_connection((HOSTS[0], PORT))
        except OSError:
            near.close()
            continue
        held += [near, far]
        for ends in (near, far), (far, near):
            threading.Thread(target=carry, args=ends, daemon=True).start()


def migrate(host):
    return site.begin_migration(host, OLD, TIMEOUT_S)


link = socket.create_server((HOSTS[0], PORT + 20))
threading.Thread(target=forward, args=[link], daemon=True).start()
site.edit(HOSTS[2], lambda text: text.replace(site.api["seq-0-0"], f"{HOSTS[0]}:{PORT + 20}"))

others = [migrate(host) for host in HOSTS[:2]]
assert until(lambda: "meeting" in others[0].said(), 10)
third = migrate(HOSTS[2])
while "converting" not in third.said():
    assert third.poll() is None, third.said()
third.kill()
third.wait()
again = migrate(HOSTS[2])
until(lambda: all(it.poll() is not None for it in [*others, again]), 4 * TIMEOUT_S)
lines = [f"exit code {it.poll()}: {it.said().splitlines()[-1]}" for it in [*others, again]]
conclude(
    any(it.poll() != 0 for it in [*others, again]),
    "\n  ".join(["after four times the timeout, at most:", *lines]),
)
