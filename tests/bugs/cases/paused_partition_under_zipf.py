"""With skewed players, one partition that pauses for two seconds gets a third of the other
partitions' trades refused.

Twelve partitions, 200,000 players at Zipf 0.99, 8,000 trades a second of which 15% cross
partitions. Only trades that name no player of the paused partition are judged. The control has the
same pause with even players.
"""

import os

from common import CONTROL, conclude
from fleet import Up, set_up_failed, share_failed, show

cluster = Up("--partitions", 12, "--lanes", 3)
bench = cluster.bench(
    f"--players 200000 --rate {os.environ.get('RATE', 8000)} --zipf {0 if CONTROL else 0.99} "
    f"--apart 5 --seconds 18"
)
for second in 4, 9, 14:
    bench.until(second)
    cluster.pause(2, *cluster.named("rep-5-"))
show(result := bench.result())
if share_failed(result, "trade", 1, 2) > 0.02:
    set_up_failed("trades failed before the pause")
failed = [round(share_failed(result, "trade", second, second + 1), 3) for second in (4, 9, 14)]
conclude(
    max(failed) > 0.1,
    f"in three pauses, these shares of the trades that did not name the paused partition "
    f"failed: {failed}",
)
