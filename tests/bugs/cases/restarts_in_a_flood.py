"""Nodes that come back under a heavy load get more trades refused than their absence did.

Four partitions take 100,000 trades a second, or RATE. In turn one sequencer, a lane's majority and
a whole partition are killed for three seconds. Trades that name that partition are not judged.
The control leaves them all running.
"""

import os

from common import CONTROL, conclude
from fleet import Up, share_failed, show

cluster = Up("--partitions", 4, "--lanes", 3)
bench = cluster.bench(
    f"--players 1000000 --rate {os.environ.get('RATE', 100000)} --apart 3 --seconds 26 --threads 4"
)
outages = {2: ["seq-1-0"], 10: ["seq-2-1", "seq-2-2"], 18: cluster.named("rep-3-")}
for second, names in outages.items():
    bench.until(second)
    if not CONTROL:
        cluster.kill(*names)
        bench.until(second + 3)
        for name in names:
            cluster.start(name)
show(result := bench.result())
down = [round(share_failed(result, "trade", at + 1, at + 2), 4) for at in outages]
back = [round(share_failed(result, "trade", at + 3, at + 5), 4) for at in outages]
conclude(
    any(after > before + 0.001 for before, after in zip(down, back, strict=True)),
    f"these shares failed while the nodes were down: {down}, and in 3 s from their start: {back}",
)
