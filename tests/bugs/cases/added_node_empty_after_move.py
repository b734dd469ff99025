"""A cluster of `lockstep up` grows by a partition and a lane, and is later moved to other ports
with `up --port`. One added replica and one added sequencer then lose their folders. Like any other
node, each must catch up at the next start.

CONTROL=1 leaves out the move.
"""

import shutil

from common import CONTROL, PORT, conclude, say, until
from hosts import ask
from upped import Up

c = Up("--partitions", 1, "--lanes", 1)
assert c.run("resize", "--partitions", 2, "--lanes", 2).returncode == 0
c.stop()
assert c.up(*[] if CONTROL else ["--port", PORT + 50]), c.said()
c.stop()
names = ["rep-1-0", "seq-1-0"]
for name in names:
    shutil.rmtree(f"{c.dir}/{name}")
is_up = c.up()


def down():
    return [n for n in names if not ask(c.ports()[n], "/v1/status").get("serving")]


until(lambda: not down(), 20)
say(c.said()[-600:])
conclude(bool(down()), f"`up` is ready: {is_up}; these do not serve: {down()}")
