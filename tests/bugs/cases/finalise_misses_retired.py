"""A cluster has shrunk from 3 partitions to 1. Its six retired replicas keep running, since they
are registrars.

The operator upgrades every node that `lockstep status` lists, until it shows one build, and
finalises. That must change nothing if a node still has the old build. Later one sequencer dies, and
another's process restarts. The cluster must serve by itself.
CONTROL=1 leaves out the shrink.
"""

import json
import signal
import time

from common import BINARY, CONTROL, conclude, say, until
from hosts import PREVIOUS, Hosts

c = Hosts(3, 1, program=PREVIOUS)
if not CONTROL:
    say(c.resize("--partitions", 1).splitlines()[-1])
listed = [n["name"] for n in json.loads(c.run("status", "--json").stdout)["nodes"]]
say("status lists", listed)
for name in listed:
    c.kill(name, how=signal.SIGTERM)
    c.programs[name] = BINARY
    c.start(name)
    assert c.run("status", "--wait", 60).returncode == 0
c.program = BINARY
old = [name for name in c.processes if name not in c.programs]
done = c.run("upgrade", "finalise")
say("finalise ->", done.returncode, done.stdout.strip(), "; on the old build:", old)
if done.returncode:
    assert old, done.stdout
    conclude(False, "finalise refused")
time.sleep(3)
say("status:", c.run("status").stdout.splitlines()[0])
c.kill("seq-0-1")
assert until(lambda: c.write() == "committed", 20)
c.kill("seq-0-2")
c.start("seq-0-2")
serves = until(lambda: c.write() == "committed", 40)
if not serves:
    print(c.run("status").stdout, c.log("seq-0-2", 4))
conclude(
    not serves,
    f"finalise succeeded while {old} ran the old build; after a sequencer's restart beside a "
    f"dead one, a write gets {c.write()}",
)
