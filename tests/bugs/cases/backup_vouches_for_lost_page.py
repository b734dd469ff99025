"""`lockstep backup --to` says that all can be restored, although a page of the only base is gone
and nothing can.

A backup runs. One file under pages/ is lost, as by a clean-up job or a faulty store. The operator
runs the command again, as one does before risky work. If it exits 0, a restore should succeed.

CASE=damaged leaves the file there, with other contents.
CONTROL=1 removes no file.
"""

import glob
import os
import time

from common import CONTROL
from local import DIR, main, run, up


def story():
    up("cluster")
    run("put", "{a}/coins", 100)
    run("backup", "--to", f"{DIR}/backup")
    page = max(glob.glob(f"{DIR}/backup/pages/*/*/*"), key=os.path.getsize)
    if os.environ.get("CASE") == "damaged" and not CONTROL:
        with open(page, "r+b") as file:
            file.write(b"rot")
    elif not CONTROL:
        os.remove(page)
    run("put", "{b}/coins", 100)
    time.sleep(20)
    told = run("backup", "--to", f"{DIR}/backup", check=False)
    print(*(line for line in run("status", check=False).stdout.splitlines() if "backup" in line))
    restored = run("restore", "--from", f"{DIR}/backup", "--dir", f"{DIR}/copy", check=False)
    if told.returncode == 0 and restored.returncode:
        return f"{told.stdout.strip()!r}, and then {restored.stderr.strip().splitlines()[-1]!r}"


main(story)
