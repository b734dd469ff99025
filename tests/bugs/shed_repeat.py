"""A repeat that is shed at every try, for an id's whole life, runs again.

A payment's answer is lost, and its caller asks again every second, each time just behind a burst with the same token, and
with too little time to wait for it. `request_ttl_s` is 10 to keep this short: by default it must go on for over 10 minutes.
"""
from disk_mishaps import *
from raw_pipeline import *

cluster = Tuned({"request_ttl_s": 10, "memory_mb": 512})
pay_times(cluster, "bob", 3)
pipeline = Pipeline(cluster, leader(cluster))
pay = options(id="{ann}order-1") + update(add("{ann}/coins", 1))
hasty = options(timeout_ms=1, id="{ann}order-1") + update(add("{ann}/coins", 1))
pipeline.send("first", pay)
require(pipeline.drain().tally("first").failed == 0, "the payment failed")


def send_together(requests):
    parts = []
    for label, request in requests:
        pipeline.sequence += 1
        pipeline.open[pipeline.sequence] = (label, time.time())
        parts.append(field(1, field(1, pipeline.sequence) + request))
    pipeline.send_message(b"".join(parts))


end, bursts = time.time() + 36, 0
while time.time() < end:
    bursts += 1
    burst = [options(id=f"{{ann}}{bursts}-{number}") + update(add("{ann}/coins", 0)) for number in range(15_000)]
    send_together([("burst", it) for it in burst] + [("repeat", hasty)])
    pipeline.drain()
    time.sleep(1)
repeats = pipeline.tally("repeat").answers
print("bursts:", dict(pipeline.tally("burst").answers), "\nrepeats:", dict(repeats))
require("committed" not in repeats, "a repeat was not shed")

pipeline.send("last", pay)
require(pipeline.drain().tally("last").failed == 0, "the last repeat failed")
found = coins(cluster, "ann")
require(found is not None, "no read committed")
conclude(found != 1, f"after {bursts} refusals, there are {found} payments under one id")
