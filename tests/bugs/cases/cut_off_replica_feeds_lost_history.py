"""A cluster's machines are rolled back to snapshots, all but one replica. That one keeps running,
cut off from its peers, though its API can be reached. A new reader, with a cursor of the new
history, gets the lost history's transactions from it, and misses the committed ones.
CONTROL=1 rolls that replica back too, and leaves it cut off.
"""

import contextlib
import signal
import socket
import threading
import time

from common import CONTROL, conclude, say
from hosts import Hosts
from reader import follow, now, page, place, put, reboot, roll_back, snapshot

links, is_cut = [], False


def relay(port, target):
    def pump(source, sink):
        try:
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def serve(server):
        while near := server.accept()[0]:
            try:
                if is_cut:
                    raise OSError
                far = socket.create_connection(("127.0.0.1", target))
            except OSError:
                near.close()
                continue
            links.extend([near, far])
            for ends in [(near, far), (far, near)]:
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(
        target=serve, args=[socket.create_server(("127.0.0.1", port))], daemon=True
    ).start()


def reroute():
    for name in names:
        relay(c.ports[name] + 51, c.ports[name] + 1)
        text = c.file
        for other in [it for it in names if (it == "rep-0-0") != (name == "rep-0-0")]:
            text = text.replace(f':{c.ports[other] + 1}"', f':{c.ports[other] + 51}"')
        open(c.homes[name] + "/cluster.toml", "w").write(text)


c = Hosts(1, 1)
names, port = list(c.ports), c.ports["seq-0-0"]
reboot(c, names, reroute)
assert not c.run("config", "--recording", "on").returncode
put(port, "{ann}/coins", "100")
c.signal(signal.SIGSTOP, *names)
time.sleep(0.1)
snapshot(c, names)
c.signal(signal.SIGCONT, *names)
for number in range(100):
    put(port, "{ann}/coins", f"lost-{number}")
    time.sleep(0.1)
time.sleep(2)
is_cut = True
for link in links:
    with contextlib.suppress(OSError):
        link.shutdown(socket.SHUT_RDWR)
rolled = [it for it in names if it != "rep-0-0"]
if CONTROL:
    c.kill("rep-0-0")
    roll_back(c, ["rep-0-0"])
    c.start("rep-0-0")
reboot(c, rolled, lambda: roll_back(c, rolled))

cursor = now(port)
told = [put(port, "{ann}/coins", f"new-{number}") for number in range(10)]
fed, last, error = follow(port, cursor, told[-1])
values = [it["writes"][0]["after"] for it in fed]
say("from", cursor, "to", last, "the feed gave", values, error)
say("another sequencer answers that cursor with", page(c.ports["seq-0-1"], last)[0])
lost, missed = (
    [it for it in values if it.startswith("lost")],
    []
    if error
    else set(told) - {place(it) for it in fed if it["writes"][0]["after"].startswith("new")},
)
conclude(
    bool(lost or missed),
    f"the feed gave {len(lost)} transactions of the lost history, and missed {len(missed)} of "
    f"10 committed ones",
)
