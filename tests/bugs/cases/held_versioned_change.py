"""A change to a module that names its `version` ignores its deadline.

An operator sends "disable m.run, as version 2" with `sent_after_ms` and a timeout of 1 s. A queue
holds it for 25 s. By then the operator has listed the modules, over 20 s after the date, and so
knows that the change can never run. It runs. CONTROL=1 leaves the version out.
"""

import http.client
import time

from common import CONTROL, PORT, conclude, word
from harness import RETURNS_NOTHING, Cluster


def log_time():
    link = http.client.HTTPConnection("127.0.0.1", PORT)
    link.request("GET", "/readyz")
    return int(link.getresponse().getheader("lockstep-log-time-ms"))


cluster = Cluster()
assert word(cluster.send("PUT", "/v1/modules/m", RETURNS_NOTHING)) == "committed"
date, version = log_time(), 0 if CONTROL else 2
held = f"/v1/procedures/m.run/disable?version={version}&sent_after_ms={date}&timeout_ms=1000"
while log_time() < date + 25_000:
    time.sleep(0.5)
answer = word(cluster.send("POST", held))
call = word(cluster.send("POST", "/v1/call", {"procedure": "m.run"}))
conclude(call != "committed", f"25 s after its date the change was {answer}, and a call is {call}")
