"""`lockstep resize --dir --lanes 1` is killed during the stop, and the cluster finishes the change
by itself. `up` is then stopped, and started again. It must get ready. CONTROL=1 lets the command
finish.
"""

import subprocess

from common import BINARY, CONTROL, conclude, until
from hosts import ask
from upped import Up

c = Up("--partitions", 1, "--lanes", 2)
resize = subprocess.Popen(
    [BINARY, "resize", "--dir", c.dir, "--lanes", "1"], stderr=subprocess.PIPE, text=True
)
c.others.append(resize)
assert any("transactions wait" in line for line in resize.stderr)
resize.wait() if CONTROL else resize.kill()
assert until(lambda: ask(c.ports()["seq-0-0"], "/v1/cluster").get("lanes") == 1, 20)
c.stop()
is_ready = c.up()
conclude(not is_ready, f"`up` says: {c.said().splitlines()[-1][:60]}")
