"""Timers whose procedure loops for ever are not listed as failing, long after they were due.

A call sets 300 such timers on an idle cluster. Each should abort for lack of fuel, and then be
listed by `lockstep timers --failing`. The script waits for 45 s. CONTROL=1 sets 5.
"""

import json
import time

from common import CONTROL, Cluster, conclude, say, word
from steps_module import STEPS_MODULE, arguments

TIMERS = 5 if CONTROL else 300
cluster = Cluster()
assert word(cluster.send("PUT", "/v1/modules/m", STEPS_MODULE)) == "committed"
steps = arguments(("timer", "spin", str(number), "1") for number in range(TIMERS))
assert word(cluster.send("POST", "/v1/call", {"procedure": "m.run", "args": steps})) == "committed"
end, listed = time.time() + 45, 0
while listed < TIMERS and time.time() < end:
    time.sleep(5)
    done = cluster.command("timers", "--failing", "--json", "--limit", str(TIMERS), check=True)
    say("listed as failing:", listed := len(json.loads(done.stdout)["timers"]))
conclude(listed < TIMERS, f"{TIMERS - listed} of {TIMERS} timers show no failure")
