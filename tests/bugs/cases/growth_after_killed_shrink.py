"""After a killed shrink that was run again, `resize --dir` can never add those nodes again.

`resize --dir --lanes 1` is killed once it has taken lane 1 out of the cluster file, while it waits
for those sequencers to stop. Run again, it says "done", but leaves their folders. A new partition
then gets their ports, and every `resize --lanes 2` fails on the old folders, with advice to
`replace` a node that the cluster does not have.
CONTROL=1 lets the first command finish.
"""

import subprocess
import time

from common import BINARY, CONTROL, conclude
from upped import Up

c = Up("--partitions", 1, "--lanes", 2)
resize = subprocess.Popen([BINARY, "resize", "--yes", "--dir", c.dir, "--lanes", "1"])
c.others.append(resize)
while "seq-1-0" in c.ports():
    assert resize.poll() is None
    time.sleep(0.001)
resize.wait() if CONTROL else resize.kill()
time.sleep(6)  # `up` stops the sequencers
assert c.run("resize", "--lanes", 1).returncode == 0
assert c.run("resize", "--partitions", 2).returncode == 0
growth = [c.run("resize", "--lanes", 2) for _ in range(2)][-1]
conclude(growth.returncode, f"the growth says: {growth.stdout.splitlines()[-1][:90]}")
