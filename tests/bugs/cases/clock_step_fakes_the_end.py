"""One replica's clock is an hour ahead for a few seconds, and is set right. The backup is stopped,
and 50 rows are written. `restore --at` a time after them should be refused. It exits 0 without
them. It needs `cc`.
CONTROL=1 leaves the clock alone.
"""

import datetime
import json
import os
import subprocess
import time

from common import CONTROL, Cluster
from local import DIR, main, run


def story():
    source, target = (
        os.path.join(os.path.dirname(os.path.abspath(__file__)), "shifted_clock.c"),
        f"{DIR}/backup",
    )
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{DIR}/clock.so", source], check=True)
    cluster = Cluster()
    cluster.kill("rep-0-0")
    os.environ.update(LD_PRELOAD=f"{DIR}/clock.so", AHEAD=f"{DIR}/ahead")
    cluster.start("rep-0-0")
    assert cluster.ready("rep-0-0")
    run("put", "{a}/old", "v")
    run("backup", "--to", target)
    if not CONTROL:
        open(f"{DIR}/ahead", "w").close()
        time.sleep(3)
        os.remove(f"{DIR}/ahead")
    time.sleep(3)
    run("backup", "--stop")
    for number in range(50):
        run("put", f"{{p{number}}}/new", "v")
    at = datetime.datetime.now(datetime.UTC).isoformat()
    print(run("backup", "--check", target).stdout)
    restored = run(
        "restore", "--from", target, "--dir", f"{DIR}/new", "--at", at, "--json", check=False
    )
    if not restored.returncode and (count := json.loads(restored.stdout)["rows"]) != 51:
        return f"`restore --at {at}` exits 0 with {count} of the 51 rows of that time"


main(story)
