"""All sequencers are down for a while, and another open cluster gets two of their addresses.

Clients that have connected, and have yet to write, take it for their cluster's successor. It
confirms their payments, which are missing once their own cluster is back.
CONTROL=1 gives the other cluster only one of the addresses.
"""

import time

import common
from client_drivers import COMMANDS, CONTROL, Driver, EditedCluster, brief
from common import PORT, Cluster, conclude

shop = Cluster()
clients = {language: Driver(language) for language in COMMANDS}
used = {f"used {language}": Driver(language) for language in COMMANDS}
assert all(brief(it.pay("{old}", timeout_ms=30_000)) == "committed" for it in used.values())
clients |= used
time.sleep(2)
shop.kill(*shop.sequencers)

common.harness.PORT = PORT + 100
staging = EditedCluster(moved={it: shop.ports[it] for it in shop.sequencers[1 + CONTROL :]})
for name, client in clients.items():
    client.post({"op": "update", "mutations": [["add", name, 1]], "timeout_ms": 10_000})
answers = {name: brief(client.answers()[0]) for name, client in clients.items()}
staging.kill(*staging.names)
shop.start(*shop.sequencers)
assert shop.ready(*shop.names)
assert common.until(lambda: shop.pay("probe") == "committed", 30)
read = shop.send("POST", "/v1/read", {"keys": list(clients)})
assert read["status"] == "committed", read
kept = {row["key"] for row in read.get("rows", [])}
lost = [name for name, answer in answers.items() if answer == "committed" and name not in kept]
print(answers)
conclude(lost, f"clients whose confirmed payment is missing: {lost}")
