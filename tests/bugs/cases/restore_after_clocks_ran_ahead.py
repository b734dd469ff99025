"""All clocks are an hour ahead for a few seconds, and are set right. The cluster's time stays ahead.
50 rows are written and backed up. `restore --at` a time after them exits 0 without them.
It needs `cc`. CASE=later restores an hour later. CONTROL=1 leaves the clocks alone.
"""

import datetime
import json
import os
import subprocess
import time

from common import CONTROL
from local import DIR, ENV, main, run, up


def story():
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "shifted_clock.c")
    target, ahead = f"{DIR}/backup", f"{DIR}/ahead"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{DIR}/clock.so", source], check=True)
    ENV.update(LD_PRELOAD=f"{DIR}/clock.so", AHEAD=ahead)
    up("shop")
    run("put", "{a}/old", "v")
    run("backup", "--to", target)
    if not CONTROL:
        open(ahead, "w").close()
        time.sleep(3)
        os.remove(ahead)
    for number in range(50):
        run("put", f"{{p{number}}}/new", "v")
    time.sleep(1)
    at = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(1)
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
