"""With two of three machines down, the status and the console say that there is no backup.

The backup is sound, and the surviving replica knows of it. But `lockstep status` drops its `backup`
line, and the overview has a null there, which the console shows as "Backup: None".
CONTROL=1 kills only one machine.
"""

import json
import os
import re
import signal
import time

from common import CONTROL, PORT, conclude, until
from local import DIR, run, up

up("shop", "--memory-mb", 512)
run("put", "{ann}/coins", 100)
run("backup", "--to", DIR + "/backup")
for node in json.loads(run("status", "--json").stdout)["nodes"]:
    if node["name"][-1] in ("2" if CONTROL else "12"):
        os.kill(node["pid"], signal.SIGKILL)


def status(*flags):
    return run("status", *flags, "--endpoint", f"127.0.0.1:{PORT + 1}").stdout


assert until(lambda: status().startswith("DEGRADED" if CONTROL else "UNAVAILABLE"), 20)
time.sleep(5)
lines = re.findall(r"(?m)^backup .*", status())
overview = json.loads(status("--json"))["overview"].get("backup")
assert "sound" in run("backup", "--check", DIR + "/backup").stdout
conclude(
    not (lines and overview),
    f"of a sound backup, `status` says {lines}, and the console's overview has {overview}",
)
