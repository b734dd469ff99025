"""An operator changes the number of lanes. Just as transactions begin to wait, one zone's machines
are shut down: their nodes get SIGTERM.

Each of those nodes must stop. CONTROL=1 sends the signal once the change is over.
"""

import signal
import time

from common import CONTROL, conclude, say, until
from hosts import Hosts, group

c, lanes, deaf = Hosts(1, 1), 1, []
for delay in [0, 0.01, 0.03, 0.06, 0.1, 0.2]:
    command = c.begin("resize", "--lanes", lanes + 1)
    assert until(lambda command=command: "waiting for" in command.said(), 30), command.said()
    c.join(*group("seq", lanes))
    end = time.time() + 30
    while "transactions wait" not in command.said() and command.poll() is None:
        assert time.time() < end, command.said()
        time.sleep(0.002)
    if CONTROL:
        assert command.wait(60) == 0, command.said()
    time.sleep(delay)
    lanes += 1
    zone = ["rep-0-2"] + [f"seq-{lane}-2" for lane in range(lanes)]
    c.signal(signal.SIGTERM, *zone)
    until(lambda zone=zone: not any(map(c.runs, zone)), 20)
    deaf = list(filter(c.runs, zone))
    say(f"SIGTERM {delay} s into the change to {lanes} lanes; still running:", deaf)
    if deaf:
        print(c.log(deaf[0], 9))
        break
    c.start(*zone)
    until(lambda command=command: command.poll() is not None, 30)
    assert command.returncode == 0 or c.resize("--lanes", lanes), command.said()
    assert c.run("status", "--wait", 30).returncode == 0
conclude(
    bool(deaf),
    f"20 s after SIGTERM, these nodes run on: "
    f"{[(n, 'serving' if c.status(n).get('serving') else 'not serving') for n in deaf]}",
)
