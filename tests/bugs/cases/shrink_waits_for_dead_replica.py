"""A shrink of an idle cluster waits for minutes beside one dead replica of a partition that stays.

The leaving partition keeps what it has sent until the dead replica is 4,000 epochs behind. The
shrink must end within a minute. CONTROL=1 kills nothing.
"""

import subprocess

from common import CONTROL, conclude, lockstep, say
from fleet import Up

cluster = Up("--partitions", 2, "--lanes", 1, "--memory-mb", 512)
for number in range(20):
    cluster.command("put", f"{{p{number}}}/coins", 100, check=True)
if not CONTROL:
    cluster.kill("rep-0-2")
try:
    said = lockstep("resize", "--dir", cluster.dir + "/c", "--partitions", "1", seconds=60).stdout
    has_ended = True
except subprocess.TimeoutExpired as late:
    said, has_ended = ((late.stdout or b"") + (late.stderr or b"")).decode(), False
say(said, cluster.command("status").stdout)
for number in range(20):
    assert cluster.command("get", f"{{p{number}}}/coins").stdout.strip() == "100"
conclude(not has_ended, f"the shrink has {'ended' if has_ended else 'not ended after 60 s'}")
