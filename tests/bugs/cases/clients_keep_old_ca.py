"""A change of the CA by the guide, which promises no outage, shuts every running client out for
good once the sequencers have restarted.

A game server trades through the Python client. The operator follows docs/security.md: the new
ca.pem is copied "to every host and client" in steps 1 and 3, and the nodes are then restarted one
at a time. No client reads the file again, and no document says to restart them. If the guide comes
to say so, this script restarts the client too.
CONTROL=1 renews the certificates under the same CA.
"""

import os
import re
import shutil
import time

from common import CONTROL, SRC, conclude, say, until
from site3 import HOSTS, Site

import lockstep

site = Site()
site.must("deploy", SRC + "/examples/marketplace/marketplace.wasm")
for player in "ann", "bob":
    site.must("call", "marketplace.create_player", player, 1000000)
token = site.must(
    "token", "create", "checkout", "--role", "application", "--allow", "marketplace.transfer"
)
own_ca = shutil.copy(site.desk + "/certs/ca.pem", site.top + "/game-server-ca.pem")


def connect():
    return lockstep.connect_blocking(site.endpoint, ca=own_ca, token=token)


client, errors = connect(), []


def trades():
    try:
        return client.execute(
            lockstep.Call(
                "marketplace.transfer", ["ann", "bob", 1], writes=["{ann}/coins", "{bob}/coins"]
            )
        )
    except Exception as error:
        errors.append(error)


def step(files):
    for host in HOSTS:
        site.copy(host, *files(host))
    shutil.copy(site.desk + "/certs/ca.pem", own_ca)
    time.sleep(6)
    assert until(trades, 10), errors


assert until(trades, 10), errors
site.must("certs", *([] if CONTROL else ["--new-ca"]))
step(lambda host: ["certs/ca.pem"])
guide = (
    open(SRC + "/docs/security.md")
    .read()
    .split("To change the CA")[1]
    .split("To use an outside CA")[0]
)
if re.search(
    r"(?i)(restart|reconnect)[^.]*\b(client|game server)|\b(client|game "
    r"server)[^.]*\b(restart|reconnect)",
    guide,
):
    client.close()
    client = connect()
step(lambda host: [f"certs/{name}.pem" for name in site.on(host)])
CONTROL or os.rename(site.desk + "/certs/ca-new.pem", site.desk + "/certs/ca.pem")
step(lambda host: ["certs/ca.pem"])
for name in site.names:
    site.stop(name)
    site.start(name)
    site.must("status", "--wait", 30)

served = until(trades, 40)
say("lockstep status:", site.must("status").splitlines()[0])
client.close()
client = connect()
assert until(trades, 10), "a new client fails too"
client.close()
conclude(
    not served,
    "the running client trades again"
    if served
    else f"for 40 s the running client made no trade, and a new one does: {str(errors[-1])[:330]}",
)
