"""A call is refused for a key that it only guesses, if it needs another key of that partition.

The procedure reads a bag of 5 KB and a price, then returns a profile if there is one, and
otherwise counts a new player. The profile exists, so the call never touches the counter. Price and
counter lie on partition 1, under different tags.

By default the counter is stuck: partition 2 is paused while they share a transaction.
CASE=full: the disks of partition 1 are full. The call writes nothing.
CASE=deposit: partition 1 is dead, and the call deposits a fee there in place of reading the price.
CONTROL=1 puts the counter on partition 0, and harms another key in its place.
"""

import collections
import os
import signal
import time

CASE = os.environ.get("CASE", "stuck")
if CASE == "full":
    from volumes import Volumes

from common import CONTROL, Cluster, conclude, noise, word  # noqa: E402
from harness import tag_on  # noqa: E402
from script_module import SCRIPT_MODULE, arguments  # noqa: E402

BAG_BYTES = 3 if CASE == "deposit" else 5000


def key(partition, stem):
    return f"{{{tag_on(partition, 4, stem)}}}/row"


cluster = Volumes(96, 4, on=("rep-1",)) if CASE == "full" else Cluster(4)
assert word(cluster.send("PUT", "/v1/modules/m", SCRIPT_MODULE)) == "committed"
bag, profile, price, harmed = key(0, "c"), key(3, "p"), key(1, "b"), key(1, "a")
counter = key(0, "a") if CONTROL else harmed
rows = [{"key": bag, "put": "x" * BAG_BYTES}, {"key": profile, "put": "Ann"}]
assert word(cluster.update(rows)) == "committed"
first = ("deposit", price, "1") if CASE == "deposit" else ("get", price)
needed = {"reads": [bag, profile], "deposits": []}
needed["deposits" if CASE == "deposit" else "reads"].append(price)


def call(**keys):
    args = arguments([("get", bag), first, ("return_if_exists", profile), ("add", counter, "1")])
    body = {"procedure": "m.run", "args": args, "timeout_ms": 3000, **keys}
    return word(cluster.send("POST", "/v1/call", body | {"id": cluster.dated_ids()(bag[:7])}))


assert call(discover=True) == "committed"
time.sleep(1)
if CASE == "full":
    for row in range(3000):
        answer = cluster.update([{"key": f"{key(1, 'z')}{row}", "put": noise(100000)}])
        if word(answer) == "refused:disk_full":
            time.sleep(3)
            if word(cluster.update([{"key": harmed, "add": 1}])) == "refused:disk_full":
                break
elif CASE == "deposit":
    cluster.kill(*[f"rep-1-{zone}" for zone in range(3)])
else:
    cluster.signal(signal.SIGSTOP, *[f"rep-2-{zone}" for zone in range(3)])
    cluster.update([{"key": harmed, "add": 1}, {"key": key(2, "f"), "put": "Bob"}], timeout_ms=1000)
time.sleep(3)
assert word(cluster.update([{"key": harmed, "add": 1}])).startswith("refused"), "it is not harmed"
assert call(**needed) == "committed", "the call runs if it declares its keys"
answers = collections.Counter()
for _ in range(20):
    answers[call(discover=True)] += 1
    time.sleep(0.1)
conclude(answers["committed"] < 10, f"calls that never touch the counter got {dict(answers)}")
