"""One token's calls that declare a range, and many keys that sort before it, hold the executor so
long that a healthy partition is called unavailable.

Each declared key is put in its place by moving all of the page's rows. No fuel pays for that. With
CONTROL=1 the keys sort after the page. The token may call only one procedure, which does nothing.
Another token's small writes are timed meanwhile.
"""

import json
import os
import threading
import time

from common import CONTROL, Cluster, conclude, word
from harness import RETURNS_NOTHING

cluster = Cluster(secure=True)
assert word(cluster.send("PUT", "/v1/modules/m", RETURNS_NOTHING)) == "committed"
for first in range(0, 12000, 1000):
    rows = [{"key": f"{{m}}/{number:05}", "put": "1"} for number in range(first, first + 1000)]
    assert word(cluster.send("POST", "/v1/update", {"mutations": rows})) == "committed"
token = cluster.grant("game", "application", ["m.run"])
body = json.dumps(
    {
        "procedure": "m.run",
        "ranges": [{"prefix": "{m}/", "limit": 12000}],
        "reads": [("{m}/~%d" if CONTROL else "{m}/!%d") % number for number in range(4090)],
    }
)
answers, waits, end = [], [], time.time() + 20


def call():
    while time.time() < end:
        answers.append(word(cluster.send("POST", "/v1/call", body, token=token)))
        if answers[-1] != "committed":
            time.sleep(0.1)


began = time.time()
cluster.send("POST", "/v1/call", body, token=token)
print(f"one call takes {time.time() - began:.3f} s")
callers = [threading.Thread(target=call) for _ in range(int(os.environ.get("CALLERS", 16)))]
[it.start() for it in callers]
while time.time() < end:
    began = time.time()
    waits.append((cluster.pay("checkout"), time.time() - began))
    time.sleep(0.005)
[it.join() for it in callers]
times, failed = sorted(it[1] for it in waits), sum(it[0] != "committed" for it in waits)
print({it: answers.count(it) for it in set(answers)})
median = times[len(times) // 2]
# 100 ms is the limit of `make hostile`, which holds the p99 to it.
conclude(
    median > 0.1 or "refused:partition_unavailable" in answers,
    f"{answers.count('refused:partition_unavailable')} calls got `partition_unavailable`, and "
    f"the other token's writes took {median * 1000:.0f} ms at the median and "
    f"{times[-1] * 1000:.0f} ms at worst, and {failed} of {len(waits)} failed",
)
