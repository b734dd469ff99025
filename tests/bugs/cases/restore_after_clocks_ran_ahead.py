"""All machines boot with clocks an hour ahead, which are soon set right. The cluster's time stays
ahead. 50 rows are written and backed up. `restore --at` a time after them exits 0 without them.
It needs `cc`. CASE=later restores an hour later, and with CASE=again the clocks go wrong again
while the backup runs. CONTROL=1 leaves the clocks alone.
"""

import datetime
import glob
import json
import os
import subprocess
import time

from common import CONTROL
from local import DIR, ENV, main, run, stop, up


def story():
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "shifted_clock.c")
    target, ahead = f"{DIR}/backup", f"{DIR}/ahead"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{DIR}/clock.so", source], check=True)
    ENV.update(LD_PRELOAD=f"{DIR}/clock.so", AHEAD=ahead)
    cluster = up("shop")
    run("put", "{a}/old", "v")
    run("backup", "--to", target)
    if not CONTROL:
        stop(cluster)
        # They count only until a reboot.
        for boot_time in glob.glob(f"{DIR}/shop/seq-*/clock"):
            os.remove(boot_time)
        open(ahead, "w").close()
        up("shop")
        os.remove(ahead)
    for number in range(50):
        run("put", f"{{p{number}}}/new", "v")
    time.sleep(1)
    at = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(1)
    if os.environ.get("CASE") == "again" and not CONTROL:
        open(ahead, "w").close()
        time.sleep(3)
    run("backup", "--stop")
    if os.environ.get("CASE") == "later":
        open(ahead, "w").close()
    restored = run(
        "restore", "--from", target, "--dir", f"{DIR}/new", "--at", at, "--json", check=CONTROL
    )
    if restored.returncode:
        assert "is ahead of this machine's clock" in restored.stderr, restored.stderr
    elif (count := json.loads(restored.stdout)["rows"]) != 51:
        return f"`restore --at {at}` exits 0 with {count} of the 51 rows of that time"


main(story)
