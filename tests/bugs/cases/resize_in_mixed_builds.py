"""A rolling upgrade has reached zone 0's host, and rests there for a while, as the guide allows.
The operator then shrinks the cluster.

Until it is finalised, a new build behaves as the old one does, so that must work with one of the
two programs. CONTROL=1 restarts the host with the old program.
"""

import signal

from common import BINARY, CONTROL, conclude, say
from hosts import PREVIOUS, Hosts

c = Hosts(3, 3, program=PREVIOUS)
for name in [name for name in c.processes if name.endswith("-0")]:
    c.kill(name, how=signal.SIGTERM)
    c.programs[name] = PREVIOUS if CONTROL else BINARY
    c.start(name)
    assert c.run("status", "--wait", 60).returncode == 0
for c.program in [PREVIOUS, BINARY]:
    done = c.run("resize", "--partitions", 2, seconds=60)
    say(
        "old" if c.program == PREVIOUS else "new",
        "program ->",
        done.returncode,
        done.stdout.splitlines()[-1:],
    )
    if not done.returncode:
        conclude(False, "the resize is done")
conclude(True, "neither program can resize the cluster: " + done.stdout.splitlines()[-1])
