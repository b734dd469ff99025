"""The folders that a resize keeps for a migration's sake stop a later resize from adding a lane.

A migrated cluster drops a lane, whose folders stay. It then starts on other ports. `resize --dir`
starts the lane's new sequencers on those folders, which have missed the move, so it fails, and the
only cure is to delete the way back. CONTROL=1 keeps the ports.
"""

from common import BINARY, CONTROL, PORT, conclude, lockstep, old
from upped import Up

OLD = old("a27f4ec4")
c = Up("--partitions", 2, "--lanes", 2, program=OLD)
c.stop()
lockstep("migrate", "--dir", c.dir, "--old", OLD)
c.program = BINARY
assert c.up(), c.said()
assert c.run("resize", "--lanes", 1).returncode == 0
c.stop()
assert c.up("--port", PORT if CONTROL else PORT + 50), c.said()
growth = c.run("resize", "--lanes", 2, "--join-timeout", 15)
conclude(growth.returncode, f"the growth says: {growth.stdout.splitlines()[-1]}")
