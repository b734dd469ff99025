"""A drop with bots collapses after three buyers' replicas restart, and stays collapsed on a cluster
that is whole again.

Twelve partitions, 7 ms between nodes, and 15,000 claims a second of which 30% come from 100
wallets. One replica of each of three buyers' partitions is stopped cleanly and started at once. No
partition loses its majority, and the drop's own is not touched. The claims are judged from 8 to 18
s after the last restart. The control restarts nothing.

For other variants: DELAY_MS, BOTS, RATE, GAP (seconds between the restarts), and FAULT=pause (one
buyers' partition pauses for 2 s).
"""

import os
import signal
import time

from common import CONTROL, conclude
from fleet import Up, drop_host, set_up_failed, share_failed, show

setting = os.environ.get
gap = int(setting("GAP", 0))
last = 4 + 2 * gap
cluster = Up(
    "--partitions", 12, "--lanes", 3, "--epoch-ms", 10, "--delay-ms", setting("DELAY_MS", 7)
)
bench = cluster.bench(
    f"--players 200000 --rate 2000 --drop-rate {setting('RATE', 15000)} --drop-bots "
    f"{setting('BOTS', 0.3)} --seconds {last + 18}"
)
host = drop_host(cluster)
# One lane feeds all three, so their zones are three different pipelines, whoever leads.
victims = [f"rep-{(host + 1 + 3 * zone) % 12}-{zone}" for zone in range(3)]
if setting("FAULT") == "pause" and not CONTROL:
    bench.until(3)
    cluster.pause(2, *cluster.named(victims[0][:-1]))
elif not CONTROL:
    for step, names in enumerate([[it] for it in victims] if gap else [victims]):
        bench.until(4 + step * gap)
        cluster.signal(signal.SIGTERM, *names)
        while any(cluster.proc(name, "VmRSS") for name in names):
            time.sleep(0.05)
        time.sleep(0.05)
        for name in names:
            cluster.start(name)
bench.until(last + 16)
lags = [int(cluster.metrics(name).get("lag_epochs", -1)) for name in cluster.named(f"rep-{host}-")]
asked = [
    cluster.status(name)["counters"].get("row_sets_wanted")
    for name in cluster.named(f"rep-{host}-")
]
print(
    f"  the drop is on partition {host}. Near the end its replicas are {lags} epochs behind, "
    f"and have asked for {asked} row sets"
)
if not all(cluster.proc(name, "VmRSS") for name in cluster.pids):
    set_up_failed("a node is not running")
show(result := bench.result())
if share_failed(result, "claim", 0, 1) > 0.02:
    set_up_failed("claims failed before the fault")
failed = share_failed(result, "claim", last + 8, last + 17)
conclude(
    failed > 0.05,
    f"{failed:.0%} of the claims failed from 8 to 18 s after the fault, with every node running",
)
