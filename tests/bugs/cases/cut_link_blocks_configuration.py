"""One cut link, between the epoch leader and a sequencer, fails changes of the configuration.

That sequencer still serves, and its writes commit. But a reader cannot begin the feed there, and
`backup --to` ends unknown whenever that sequencer answers first, whatever its `--endpoint`.
CONTROL=1 cuts that sequencer from one that does not lead.
"""

import collections
import time

from common import CONTROL, conclude, lockstep, scratch, word
from stalls import Faulty

cluster = Faulty(proxied=lambda a, b: a[:3] == b[:3] == "seq", partitions=3, lanes=3)
time.sleep(3)
states = {it: cluster.send("GET", "/v1/status", node=it) for it in cluster.sequencers}
leader = next(it for it in states if states[it]["epoch_leader"])
others = [it for it in states if it != leader]
victim = next(it for it in others if states[it]["lane_leader"])
cluster.cut([victim], [others[-1] if CONTROL else leader])
time.sleep(3)
assert cluster.ready(victim, seconds=5) and cluster.pay("ann", victim) == "committed"

pages = [cluster.send("GET", "/v1/changes", node=victim) for _ in range(3)]
feed = collections.Counter(word(it) if "status" in it else "a page" for it in pages)
flags = ["--to", scratch() + "/backup", f"--endpoint=127.0.0.1:{cluster.ports[leader]}"]
codes = collections.Counter(lockstep("backup", *flags, check=False).returncode for _ in range(4))
assert cluster.pay("ann", victim) == "committed"
conclude(
    feed["a page"] < 3 or codes[0] < 4,
    f"with one link of {victim} cut, its feed gave {dict(feed)}, and `backup --to` through "
    f"{leader} had the exit codes {dict(codes)}",
)
