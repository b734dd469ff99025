"""When a token has no room on the sequencers, the clients do not report the overload.

Idle connections fill its share, and HTTP answers `overloaded` with advice. clients/README.md says
that overload is reported, with the wait, and not retried. The clients take RESOURCE_EXHAUSTED for
a lost connection, retry until their timeout, and answer unknown. CONTROL=1 opens few connections.
"""

import http.client
import time

from client_drivers import COMMANDS, CONTROL, Driver, EditedCluster, brief
from common import conclude

cluster = EditedCluster(settings="memory_mb = 512")
clients = {language: Driver(language) for language in COMMANDS}
assert all(brief(it.pay("{ann}/coins")) == "committed" for it in clients.values())
time.sleep(1)
held = []
for name in cluster.sequencers:
    held.append(links := [])
    for _ in range(10 if CONTROL else 2000):
        links.append(link := http.client.HTTPConnection("127.0.0.1", cluster.ports[name]))
        link.request("GET", "/v1/cluster")
        reply = link.getresponse()
        reply.read()
        if reply.status == 429:
            break
    # Slow uploads take what is left.
    for link in links[:-1]:
        link.sock.sendall(b"PUT /v1/keys/k HTTP/1.1\r\ncontent-length: 9\r\n\r\n")
time.sleep(0.3)
for client in clients.values():
    client.post({"op": "update", "mutations": [["add", "{ann}/coins", 1]], "timeout_ms": 3000})
answers = {language: brief(it.answers()[0]) for language, it in clients.items()}
conclude(not set(answers.values()) <= {"committed", "refused:overloaded"}, str(answers))
