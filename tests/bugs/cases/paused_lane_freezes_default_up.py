"""In the cluster that `lockstep up --partitions 12` makes, a pause of one lane freezes the
partitions of the other lane too.

Each lane is paused for two seconds in turn. The other lanes' partitions should go on. The control
asks for three lanes.
"""

from common import CONTROL, conclude
from fleet import Up, show, total

cluster = Up("--partitions", 12, *(["--lanes", 3] if CONTROL else []))
lanes = range(len(cluster.named("seq-")) // 3)
bench = cluster.bench(f"--players 100000 --rate 4000 --seconds {3 + 5 * len(lanes)}")
for lane in lanes:
    bench.until(2.5 + 5 * lane)
    cluster.pause(2, *cluster.named(f"seq-{lane}-"))
show(result := bench.result())
commits = [total(result, "trade", "completed", 3 + 5 * lane, 3 + 5 * lane) for lane in lanes]
conclude(
    min(commits) < 400,
    f"of 4,000 trades a second, so many committed in the middle second of each lane's pause: "
    f"{commits}",
)
