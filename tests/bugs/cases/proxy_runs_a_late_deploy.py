"""A tool sends a deploy, a change of a token's weight and a payment to a frozen proxy, and gives
up. The admin sees that none has run, and makes newer changes. The proxy then wakes.

A sequencer refuses what has lain unread past its timeout as `late`. The proxy must too, and so must
a sequencer that was to forward the calls (CASE=forwarded). CONTROL=1 freezes the sequencer that the
calls are for.
"""

import http.client
import json
import os
import signal
import time

from common import CONTROL, SRC, Cluster, conclude, word
from proxying import connect, proxy

cluster, headers = Cluster(secure=True), {}
cluster.grant("shop", "read-only")
frozen = "seq-0-2" if CONTROL or os.environ.get("CASE") == "forwarded" else "proxy"
if frozen == "proxy":
    proxy(cluster)
else:
    headers["authorization"] = f"Bearer {cluster.token}"
    if not CONTROL:
        headers |= {"lockstep-node": f"seq-0-0@{cluster.id.encode().hex()}", "lockstep-forward": 1}


def module(name):
    return open(f"{SRC}/examples/{name}/{name}.wasm", "rb").read()


def send(method, path, body):
    link = connect()
    if frozen != "proxy":
        link = http.client.HTTPSConnection("127.0.0.1", cluster.ports[frozen], context=cluster.tls)
    link.request("GET", "/v1/cluster", headers=headers)
    link.getresponse().read()
    return link, lambda: link.request(method, path, body, headers)


payment = {"id": "order", "mutations": [{"key": "coins", "add": 1}]}
calls = [
    send("PUT", "/v1/modules/shop", module("exchange")),
    send("PATCH", "/v1/tokens/shop", json.dumps({"weight": 2})),
    send("POST", "/v1/update", json.dumps(payment)),
]
cluster.signal(signal.SIGSTOP, frozen)
time.sleep(0.2)
for _, request in calls:
    request()
time.sleep(17)
[newer] = cluster.send("PUT", "/v1/modules/shop", module("marketplace"))["modules"]
assert "tokens" in cluster.send("PATCH", "/v1/tokens/shop", {"weight": 3})
cluster.signal(signal.SIGCONT, frozen)
answers = [json.load(link.getresponse()) for link, _ in calls]

ran = [it for it in answers if it.get("status", "committed") == "committed"]
[now] = cluster.send("GET", "/v1/modules")["modules"]
[weight] = [
    it["weight"] for it in cluster.send("GET", "/v1/tokens")["tokens"] if it["name"] == "shop"
]
conclude(
    ran or now["digest"] != newer["digest"] or weight != 3,
    f"the late calls got {[word(it) if 'status' in it else it for it in answers]}",
)
