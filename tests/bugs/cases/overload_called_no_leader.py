"""Soon after a change of lanes, a real overload is refused as `no_leader`, which clients retry.

CONTROL=1 leaves the lanes as they are.
"""

from common import CONTROL, conclude, lockstep
from fleet import Up, set_up_failed, show

cluster = Up("--partitions", 1, "--lanes", 1)
if not CONTROL:
    lockstep("resize", "--dir", cluster.dir + "/c", "--lanes", "2")
bench = cluster.bench(
    "--players 20000 --rate 500000 --warmup 0 --seconds 3 --unthrottled --timeout-ms 500"
)
show(result := bench.result())
reasons = result["classes"]["trade"]["reasons"]
if not reasons:
    set_up_failed("the cluster took the whole load")
conclude(any("no_leader" in it for it in reasons), f"the trades failed with {reasons}")
