"""An import over a slow uplink stalls after a quarter of its rows, and fails two minutes later.

It keeps 2 MB in flight for each partition. If the link takes over 10 s for that, every batch times
out before it arrives, and is sent again behind the others. The file has 5 MB, which 2 Mbit/s carry
in 20 s. CONTROL=1 has 10 Mbit/s. It needs root, for a network namespace of its own.
"""

import time

import slow_link
from common import CONTROL, Cluster, conclude, noise, scratch

slow_link.enter_namespace()
cluster, path = Cluster(2), f"{scratch()}/rows.csv"
with open(path, "w") as file:
    file.writelines(f"{{p{n}}}/inventory,{noise(1000)}\n" for n in range(5000))
slow_link.limit(
    [cluster.ports[it] for it in cluster.sequencers], 10_000 if CONTROL else 2000, "dport"
)

began = time.time()
done = cluster.command("import", path, text=True, timeout=280)
said = done.stderr.splitlines()[-2:]
conclude(done.returncode, f"exit {done.returncode} after {time.time() - began:.0f} s: {said}")
