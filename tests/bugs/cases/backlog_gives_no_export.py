"""An export gets no snapshot while an overload keeps all three replicas of a partition behind.

The replicas share one core, and the callers ignore the cluster's request to slow down.
CONTROL=1 sends little.
"""

import os

from common import CONTROL, conclude, say
from fleet import Up

cluster = Up("--partitions", 1, "--lanes", 1)
rate = 500 if CONTROL else 300_000
bench = cluster.bench(f"--players 2000 --drop-rate {rate} --warmup 0 --seconds 150 --unthrottled")
core = {max(os.sched_getaffinity(0))}
for name in cluster.named("rep"):
    for thread in os.listdir(f"/proc/{cluster.pids[name]}/task"):
        os.sched_setaffinity(int(thread), core)
bench.until(5)
done = cluster.command("export", timeout=140)
say([cluster.status(it).get("notes") for it in cluster.named("rep")])
# It says this at once, and again every few seconds.
waits = done.stderr.count("taking snapshots") - 1
conclude(done.returncode or waits > 2, f"exit {done.returncode}, after {waits} reports of its wait")
