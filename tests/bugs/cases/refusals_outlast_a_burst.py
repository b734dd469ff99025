"""Trades are still refused seconds after a burst has ended.

Four partitions take 5,000 trades a second, and twice, for two seconds, 200 times as many. The
control has bursts that the cluster can take.
"""

from common import CONTROL, conclude
from fleet import Up, share_failed, show

cluster = Up("--partitions", 4, "--lanes", 3)
bench = cluster.bench(
    f"--players 200000 --rate 5000 --burst {2 if CONTROL else 200} --burst-at 2,12 --seconds 22 "
    f"--threads 8"
)
show(result := bench.result())
during = [round(share_failed(result, "trade", at, at + 1), 3) for at in (2, 12)]
after = [round(share_failed(result, "trade", at + 3, at + 9), 4) for at in (2, 12)]
conclude(
    max(after) > 0,
    f"these shares of the trades failed in the bursts: {during}, and from 1 s after them: {after}",
)
