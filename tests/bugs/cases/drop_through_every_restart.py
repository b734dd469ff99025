"""On links of 7 ms, a drop with bots is refused while nodes restart in turn, or long after a pause.

First each partition is paused for two seconds in turn, or PAUSES of them, beginning with the drop's
own. Nothing may be refused in the third second after. Then every node is stopped cleanly and
started, and nothing may be refused at all. PARTITIONS and RATE give other sizes. The control has no
fault.
"""

import os
import time

from common import CONTROL, conclude
from fleet import Up, drop_host, set_up_failed, show, total

partitions = int(os.environ.get("PARTITIONS", 12))
pauses = range(2, 2 + 5 * int(os.environ.get("PAUSES", partitions)), 5)
cluster = Up("--partitions", partitions, "--lanes", 3, "--epoch-ms", 10, "--delay-ms", 7)
end = pauses.stop + 2 * len(cluster.pids)
bench = cluster.bench(
    f"--players 200000 --rate 2000 --drop-rate {os.environ.get('RATE', 15000)} --drop-bots 0.3 "
    f"--seconds {end}"
)
host = drop_host(cluster)
for step, second in enumerate([] if CONTROL else pauses):
    # Claims that are on their way when a pause begins must not count for the second before.
    bench.until(second + 0.3)
    cluster.pause(2, *cluster.named(f"rep-{(host + step) % partitions}-"))
bench.until(pauses.stop)
for name in [] if CONTROL else cluster.named(""):
    cluster.restart(name)
took = time.time() - bench.zero
show(result := bench.result())
late = [total(result, "claim", "failed", second + 4, second + 4) for second in pauses]
rolling = total(result, "claim", "failed", pauses.stop, end)
summary = f"{rolling} claims failed during the restarts, and 1.7 to 2.7 s after each pause {late}"
if took > end:
    set_up_failed(f"the restarts outlasted the load by {took - end:.0f} s: {summary}")
conclude(rolling or any(late) or not result["checked"], summary)
