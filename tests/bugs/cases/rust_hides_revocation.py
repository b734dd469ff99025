"""After lanes were removed, a running Rust client calls a revoked token `unreachable`.

It waits for most of its routes to refuse the token, and counts those of the removed lanes. So each
request takes its whole timeout, and is called retryable. CONTROL=1 keeps the lanes.
"""

import time

from client_drivers import COMMANDS, CONTROL, Driver, brief
from common import PORT, conclude, scratch
from secure_up import Up

cluster = Up(f"{scratch()}/shop", PORT, "--secure", "--partitions", "1", "--lanes", "3")
token = cluster.run("token", "create", "shop", "--role", "admin").stdout.strip()
env = cluster.env() | {"LOCKSTEP_TOKEN": token}
clients = {language: Driver(language, **env) for language in COMMANDS}


def pay():
    return {language: brief(it.pay("{ann}/coins")) for language, it in clients.items()}


if not CONTROL:
    cluster.run("resize", "--dir", cluster.dir, "--lanes", "1", "--yes")
assert set(pay().values()) == {"committed"}
cluster.run("token", "revoke", "shop")
time.sleep(5)
answers = pay()
conclude(set(answers.values()) != {"refused:unauthenticated"}, str(answers))
