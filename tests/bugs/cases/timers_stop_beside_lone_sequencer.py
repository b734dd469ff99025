"""A partition that serves runs none of its timers, while its lane has one sequencer left.

Of three lanes, lane 1 keeps only its sequencer in zone 0, and partition 1 loses its replica in that
zone. The partition goes on committing, as promised. But its due timers never run, and none is
listed as failing. CONTROL=1 leaves that replica running.
"""

import time

from common import CONTROL
from harness import RETURNS_NOTHING, conclude, tag_on, word
from shaped import Shaped

TIMERS, QUEUES = 60, [f"{{lockstep/timers/{queue}}}/" for queue in range(16)]
cluster = Shaped({"epoch_interval_ms": 10}, partitions=3, lanes=3)
assert word(cluster.send("PUT", "/v1/modules/m", RETURNS_NOTHING)) == "committed"
cluster.kill("seq-1-1", "seq-1-2", *([] if CONTROL else ["rep-1-0"]))
time.sleep(4)

# A name is a timer in one queue, and a plain row in the others.
puts = [{"key": f"{it}call/m.run/{name}", "put": 1} for it in QUEUES for name in range(TIMERS)]
assert word(cluster.send("POST", "/v1/update", {"mutations": puts})) == "committed"
end, waiting, writes = time.time() + 30, TIMERS, []
while waiting and time.time() < end:
    time.sleep(0.5)
    writes.append(cluster.pay(tag_on(1, 3)))
    entries = cluster.send("POST", "/v1/read", {"prefixes": [f"{it}due/" for it in QUEUES]})
    waiting = len(entries.get("rows", [])) if word(entries) == "committed" else waiting
assert "committed" in writes, "the partition does not serve"
print("timers --failing:", cluster.run("timers", "--failing")[1].strip())
conclude(
    waiting > 0,
    f"{waiting} of {TIMERS} due timers have not run, while partition 1 committed "
    f"{writes.count('committed')} of {len(writes)} writes",
)
