"""`resize --dir` is killed while it removes lanes. Adding them again then waits a minute and fails.

The command is killed at three different moments. CONTROL=1 lets it finish.
"""

import subprocess
import time

from common import BINARY, CONTROL, conclude, until
from upped import Up

c = Up("--partitions", 3, "--lanes", 3)
for delay_s in 0.2, 0.6, 1.5:
    shrink = subprocess.Popen([BINARY, "resize", "--lanes", "1", "--dir", c.dir])
    c.others.append(shrink)
    if not CONTROL:
        time.sleep(delay_s)
        shrink.kill()
    shrink.wait()
    until(lambda: "[0,0,0]" in c.run("config", "--json").stdout or time.sleep(1), 10)
    grown = c.run("resize", "--lanes", 3, seconds=90)
    if grown.returncode:
        conclude(True, f"after a kill at {delay_s} s: {grown.stdout.strip()[-200:]}")
    assert c.run("status", "--wait", 30).returncode == 0
conclude(False, "the lanes were added again after each kill")
