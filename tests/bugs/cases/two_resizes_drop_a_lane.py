"""A cluster of `lockstep up` has shrunk from two partitions to one. Two operators then resize it at
the same moment: one asks for two partitions, and the other for two lanes. Either may be refused,
but the cluster must go on serving, and at least after `up` is started again.

CONTROL=1 runs the two commands in turn.
"""

import threading
import time

from common import CONTROL, conclude, say, until, word
from hosts import ask
from upped import Up

c = Up("--partitions", 2, "--lanes", 1)
assert c.run("resize", "--partitions", 1).returncode == 0


def write():
    return word(
        ask(
            c.ports()["seq-0-0"],
            "/v1/update",
            {"mutations": [{"key": "{a}/n", "add": 1}], "timeout_ms": 1000},
        )
    )


assert until(lambda: write() == "committed", 10)
grow = threading.Thread(target=lambda: c.run("resize", "--partitions", 2, seconds=30))
if not CONTROL:
    grow.start()
    time.sleep(0.2)
c.run("resize", "--lanes", 2)
if CONTROL:
    grow.start()
grow.join()
serves = until(lambda: write() == "committed", 10)
say("a write gets", write(), "and the cluster file lists", *c.ports())
say(c.said())
if not serves:
    c.stop()
    say("a new `up` is ready:", c.up(), c.said()[-400:])
conclude(not serves, f"a write now gets {write()}")
