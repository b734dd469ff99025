"""A timer never runs on a healthy, idle cluster, although its procedure commits when a client calls
it.

The procedure takes a coin from each of 1,500 wallets, and checks each balance. Discovering those
keys takes one run for each, and so some seconds. A client's call commits. A timer's attempt is
given up after 3 s, and the next starts from nothing.
CONTROL=1 has 50 wallets.
"""

import os
import subprocess
import time

from common import CONTROL, deploy
from harness import BINARY, PORT, Cluster, conclude, word

WALLETS = 50 if CONTROL else int(os.environ.get("WALLETS", 1500))
cluster = Cluster(partitions=2)
deploy(cluster, "dues")
rows = [{"key": f"{{p{n + 1}}}", "put": "10"} for n in range(WALLETS)]
assert word(cluster.send("POST", "/v1/update", {"mutations": rows})) == "committed"


def balance():
    return cluster.send("POST", "/v1/read", {"keys": ["{p1}"]}).get("rows", [{}])[0].get("value")


began = time.time()
answer = cluster.send(
    "POST", "/v1/call", {"procedure": "dues.collect", "args": [WALLETS], "timeout_ms": 60000}
)
took = time.time() - began
assert word(answer) == "committed" and balance() == "9", answer

assert (
    word(cluster.send("POST", "/v1/call", {"procedure": "dues.set", "args": ["collect", WALLETS]}))
    == "committed"
)
began = time.time()
while balance() != "8" and time.time() - began < 90:
    time.sleep(1)
listing = subprocess.run(
    [BINARY, "timers", "--json", "--endpoint", f"127.0.0.1:{PORT}"], capture_output=True, text=True
)
print(listing.stdout.strip())
left = balance()
assert left, "the wallet cannot be read"
conclude(
    left != "8",
    f"a call committed in {took:.1f} s. {time.time() - began:.0f} s after the timer was due, "
    f"the wallet holds {left}, and should hold 8",
)
