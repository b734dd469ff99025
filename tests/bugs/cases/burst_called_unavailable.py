"""In a burst on a drop with cold rows, requests get `partition_unavailable` though no node fails.

Three partitions on four cores, with players that do not fit in the caches. For three seconds every
rate is fifteen times as high. That code is promised never to mean busy.
CONTROL=1 leaves out the burst.
"""

from common import CONTROL, conclude
from fleet import Up, show

cluster = Up(
    *["--partitions", "3", "--lanes", "3", "--epoch-ms", "10", "--delay-ms", "3", "--cache-mb", "2"]
)
bench = cluster.bench(
    "--players 10000 --items 8 --item-bytes 1000 --rate 1000 --drop-rate 3000 --drop-bots 0.3 "
    "--fee 0.3 --double-clicks 0.05 --bot-reads 100 --seconds 10 --unthrottled "
    + ("" if CONTROL else "--burst-at 2 --burst 15 --burst-seconds 3")
)
show(result := bench.result())
classes = result["classes"].values()
count = sum(it["reasons"].get("refused: partition_unavailable", 0) for it in classes)
conclude(count, f"{count} requests got partition_unavailable, and no node failed")
