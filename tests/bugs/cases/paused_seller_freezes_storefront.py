"""A seller lists a dear item just as the seller's partition pauses, and nobody can browse.

The storefront is an index under one tag, on a healthy partition. Its first page does not have the
new row. Reads of bounded age must get that page throughout, from every node that serves them.
"""

import threading
import time
from collections import Counter

from common import conclude, word
from harness import tag_on
from stalls import Faulty

cluster = Faulty(partitions=2)
shop, seller = (f"{{{tag_on(partition, 2)}}}/" for partition in range(2))
rows = [{"key": f"{shop}{price:03}", "put": "ann"} for price in range(100)]
rows.append({"key": seller + "axe", "put": "axe"})
assert word(cluster.send("POST", "/v1/update", {"mutations": rows})) == "committed"
listing = {
    "checks": [{"key": seller + "axe", "exists": True}],
    "mutations": [{"key": seller + "axe", "delete": True}, {"key": shop + "999", "put": "bob"}],
    "timeout_ms": 30_000,
}
cluster.pause(*cluster.partition(1))
lister = threading.Thread(target=cluster.send, args=("POST", "/v1/update", listing))
lister.start()
time.sleep(0.1)

page = {"ranges": [{"prefix": shop, "limit": 20}], "max_age_ms": 1000}
answers, end = Counter(), time.time() + 3
while time.time() < end:
    for node in cluster.sequencers + cluster.partition(0):
        answers[word(cluster.send("POST", "/v1/read", page, node))] += 1
assert lister.is_alive(), "the listing is not stuck"
cluster.resume(*cluster.partition(1))
lister.join()
conclude(set(answers) != {"committed"}, f"the pages beside the pause were {dict(answers)}")
