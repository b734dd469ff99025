"""A running client goes on with a restored cluster, and then does not follow its replacements.

The cluster is lost, and is restored at the same addresses from a backup that has all its writes.
The four clients keep running, and commit there. Two sequencers are then moved with `lockstep
replace`, one after the other. The clients' endpoint stays, and every node serves.

CONTROL=1 restarts the cluster in place of restoring it. With CASE=replaced, the two have been
replaced once before the disaster too.
"""

import os
import shutil
import time

from client_drivers import COMMANDS, CONTROL, Driver, brief
from common import PORT, Cluster, conclude, lockstep, scratch, until

cluster, target = Cluster(), scratch()
cluster.command("backup", "--to", f"{target}/backup", check=True)


def pay(clients):
    return {language: brief(it.pay("{ann}", timeout_ms=10_000)) for language, it in clients.items()}


def votes(name):
    status = cluster.send("GET", "/v1/status", node=name)
    return status.get("lane_voter") and status.get("epoch_voter")


def move(offset):
    for at, name in enumerate(cluster.sequencers[1:]):
        cluster.kill(name)
        shutil.rmtree(f"{cluster.dir}/{name}")
        cluster.ports[name] = port = PORT + offset + 2 * at
        cluster.spawn(name, "replace", name, "--host", "127.0.0.1", "--port", str(port))
        assert cluster.ready(name) and until(lambda: all(map(votes, cluster.sequencers)), 60)
        time.sleep(3)


if os.environ.get("CASE") == "replaced":
    move(50)
clients = {language: Driver(language) for language in COMMANDS}
assert set(pay(clients).values()) == {"committed"}
time.sleep(1)
assert cluster.pay("bob") == "committed"
cluster.command("backup", "--stop", check=True)
cluster.kill(*cluster.names)
if not CONTROL:
    cluster.forget_notes("*")
    cluster.id = cluster.id[::-1]
    with open(f"{target}/cluster.toml", "w") as file:
        file.write(f'id = "{cluster.id}"\npartitions = 1\nlanes = 1\n')
        for name, port in cluster.ports.items():
            file.write(f'[[node]]\nname = "{name}"\napi = "127.0.0.1:{port}"\n')
            file.write(f'peer = "127.0.0.1:{port + 1}"\n')
    shutil.rmtree(cluster.dir)
    where = ["--cluster", f"{target}/cluster.toml", "--host", "127.0.0.1", "--dir", cluster.dir]
    lockstep("restore", "--from", f"{target}/backup", *where)
    if not os.path.exists(f"{cluster.dir}/cluster.toml"):
        shutil.copy(f"{target}/cluster.toml", cluster.dir)
cluster.start(*cluster.names)
assert cluster.ready(*cluster.names)
assert set((answers := pay(clients)).values()) == {"committed"}, answers

move(100)
# Any lost connection will do.
cluster.kill("seq-0-0")
cluster.start("seq-0-0")
assert cluster.ready("seq-0-0")
time.sleep(5)
assert set(pay({it: Driver(it) for it in COMMANDS}).values()) == {"committed"}, "new clients fail"
answers = pay(clients)
conclude(set(answers.values()) != {"committed"}, f"new clients commit, and running ones: {answers}")
