"""One partition that pauses for two seconds stops a whole drop that lives on another partition.

Twelve partitions, even trades, and a drop whose buyers are everywhere. A twelfth of the claims name
the paused partition and may fail. The others name only healthy partitions. The control pauses one
replica of that partition, and not all three.
"""

from common import CONTROL, conclude
from fleet import Up, drop_host, set_up_failed, share_failed, show, total

cluster = Up("--partitions", 12, "--lanes", 3)
bench = cluster.bench("--players 200000 --rate 4000 --drop-rate 10000 --drop-bots 0.3 --seconds 9")
host = drop_host(cluster)
paused = cluster.named(f"rep-{(host + 1) % 12}-")[: 1 if CONTROL else 3]
bench.until(4)
cluster.pause(2, *paused)
print(f"  the drop is on partition {host}; {paused} paused in seconds 4 and 5")
show(result := bench.result())
if share_failed(result, "claim", 1, 2) > 0.02:
    set_up_failed("claims failed before the pause")
served = total(result, "claim", "completed", 5, 5) / total(result, "claim", "sent", 5, 5)
conclude(
    served < 0.5,
    f"in the pause's last second the drop served {served:.0%} of its claims, though 92% named "
    f"no paused partition; "
    f"{share_failed(result, 'claim', 4, 5):.0%} of the pause's claims failed",
)
