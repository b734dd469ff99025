"""A checkpoint looks through 1 MiB of receipts, and not "at least 10,000", so a retention frees the
disk far more slowly than promised.

`receipt_retention_s` is 10. Clients make 9,000 requests with chosen ids, each with a result of 4
KB, and then stop. By the runbook, the first checkpoint that finds them old removes them all. The
script waits for 65 s. With CONTROL=1 the results are 4 bytes long.
"""

import asyncio
import re
import time
import urllib.request

from common import BEGAN, CONTROL, Cluster, conclude, noise, say, word

COUNT, cluster = 9000, Cluster(settings="receipt_retention_s = 10\nrequest_ttl_s = 6")
assert any(
    word(cluster.update([{"key": "{ann}/bag", "put": noise(4 if CONTROL else 4000)}]))
    == "committed"
    for _ in range(20)
)


async def client(number):
    link = await cluster.connect()
    for order in range(COUNT // 50):
        while (
            word(
                await cluster.post(
                    link, "/v1/read", {"id": f"{{ann}}{number}-{order}", "keys": ["{ann}/bag"]}
                )
            )
            != "committed"
        ):
            assert time.time() - BEGAN < 90, "the requests did not commit"


async def load():
    await asyncio.gather(*map(client, range(50)))


def receipts(name):
    metrics = (
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open(f"http://127.0.0.1:{cluster.ports[name]}/metrics")
        .read()
    )
    return int(re.search(rb"^lockstep_receipts(?:{.*})? (\d+)", metrics, re.M)[1])


asyncio.run(load())
time.sleep(10)
for _ in range(5):
    time.sleep(11)
    say("receipts:", left := [receipts(name) for name in cluster.replicas])
conclude(min(left) > 0, f"{min(left)} of {COUNT} receipts are left, 65 s after the last was made")
