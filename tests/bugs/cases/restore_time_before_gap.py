"""A backup is stopped, and a time shortly before the stop can be restored. Once the backup has been
started again, the same time is refused, although it lies before the gap. CONTROL=1 does not start
it again.
"""

import datetime
import json
import time

from common import CONTROL
from local import DIR, main, run, up


def story():
    up("shop", "--partitions", 2, "--lanes", 1)
    target = f"{DIR}/backup"
    run("backup", "--to", target)
    run("put", "{a}/1", "v")
    time.sleep(1)
    at = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(3)
    run("backup", "--stop")
    run("restore", "--from", target, "--dir", f"{DIR}/first", "--at", at)
    run("put", "{a}/2", "v")
    if not CONTROL:
        run("backup", "--to", target)
    done = run(
        "restore", "--from", target, "--dir", f"{DIR}/second", "--at", at, "--json", check=False
    )
    if done.returncode or json.loads(done.stdout)["rows"] != 1:
        return (
            f"a time 3 s before the stop, restorable earlier, now gives: "
            f"{done.stdout}{done.stderr.strip()}"
        )


main(story)
