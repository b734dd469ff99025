"""A skewed market collapses, with no fault, at a load that 0.2.1 serves on the same cores.

Six "machines" of one core each hold a sequencer and three replicas, with links of 1 ms. Two more
cores send trades. With even traffic they commit, and at Zipf 0.99 a third or more are refused.
It needs eight idle cores. RATE suits the load to slower or quicker ones: choose a rate that 0.2.1
just serves. CONTROL=1 leaves the skew out.
"""

import atexit
import json
import os

from common import CONTROL, Cluster, conclude, lockstep, say
from fleet import show

CORES = sorted(os.sched_getaffinity(0))
RATES = [int(os.environ["RATE"])] if "RATE" in os.environ else [45_000, 60_000]
MACHINES = 6


class Pinned(Cluster):
    """A process inherits this one's cores, and sizes its threads by them."""

    def spawn(self, name, *arguments):
        machine = self.names.index(name) % MACHINES
        if name in self.replicas[MACHINES:]:
            return
        mates = self.replicas[machine::MACHINES][1:] if name in self.replicas else []
        os.sched_setaffinity(0, [CORES[machine % len(CORES)]])
        super().spawn(name, *arguments, *(f"--name={it}" for it in mates))
        os.sched_setaffinity(0, CORES[-2:])


def failed_share(rate, zipf, seconds):
    cluster = Pinned(partitions=6, lanes=2, settings="link_delay_us = 1000")
    endpoint = ",".join(f"127.0.0.1:{cluster.ports[it]}" for it in cluster.sequencers[1:3])
    load = f"--players 200000 --rate {rate} --zipf {zipf} --seconds {seconds}"
    say(load)
    done = lockstep(
        "bench", "--json", "--endpoint", endpoint, *load.split(), check=False, seconds=400
    )
    result = json.loads(done.stdout)
    show(result)
    assert result["checked"] and not cluster.exited(), "the final check failed: another bug"
    lockstep("verify", "--endpoint", endpoint)
    atexit.unregister(cluster.close)
    cluster.close()
    return result["classes"]["trade"]["failed"] / result["classes"]["trade"]["sent"]


for rate in RATES:
    assert failed_share(rate, 0, 5) <= 0.02, f"these cores cannot carry {rate} even trades a second"
    if (share := failed_share(rate, 0 if CONTROL else 0.99, 15)) > 0.1:
        break
conclude(share > 0.1, f"{share:.1%} of {rate} trades a second failed, with no fault")
