"""While partition 0 is down, status says that the backup is about a second behind, though a restore
would lose all that the other partitions have committed since.

Only partition 0 reports the lag of a restore, and one without a serving replica is left out.
CONTROL=1 takes partition 1 down instead, and status then gives the true lag.
"""

import json
import signal
import time
from datetime import datetime

from common import CONTROL, conclude, scratch, word
from site3 import Site

site, backup = Site("--partitions", 2, "--lanes", 1), scratch()
site.must("backup", "--to", backup)
site.stop(*(f"rep-{int(CONTROL)}-{zone}" for zone in range(3)), how=signal.SIGKILL)
committed, end = 0, time.time() + 35
while time.time() < end:
    put = {"mutations": [{"key": f"{{{time.time()}}}", "put": "1"}], "timeout_ms": 500}
    committed += word(site.ask("seq-0-0", "/v1/update", put)) == "committed"
    time.sleep(0.2)
assert committed > 10
shown = json.loads(site.must("status", "--json"))["overview"]["backup"]
last = json.loads(site.must("backup", "--check", backup, "--json"))["last_time"]
lag_s = time.time() - datetime.fromisoformat(last).timestamp()
conclude(
    shown["lag_ms"] / 1000 < lag_s / 2
    or shown["slowest_partition"] != CONTROL
    or not shown["failing"],
    f"status gives {shown}, and a restore would lose {lag_s:.0f} s, with {committed} commits",
)
