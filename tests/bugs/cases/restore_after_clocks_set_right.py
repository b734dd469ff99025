"""After slow clocks have been set right, `restore --at TIME` has writes from after that time.

The clocks are 30 s behind, and NTP steps them forward. From then on every clock is right. A row is
deleted by mistake, and the operator restores to a time ten seconds before. The restore exits 0
without the row. A refusal must name an epoch that has the row.
CONTROL=1 has right clocks throughout.
"""

import datetime
import json
import mmap
import re
import struct
import subprocess
import time

from common import CONTROL, SRC
from local import DIR, ENV, main, run, up

BEHIND_S = 30


def story():
    source = f"{SRC}/tests/promises/clock/shift.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{DIR}/shift.so", source], check=True)
    with open(f"{DIR}/shift", "w+b", buffering=0) as file:
        file.write(struct.pack("q", 0 if CONTROL else -BEHIND_S))
        shift = mmap.mmap(file.fileno(), 8)
    ENV.update(LD_PRELOAD=f"{DIR}/shift.so", CLOCK_SHIFT=f"{DIR}/shift")
    up("shop", "--partitions", 1, "--lanes", 1)
    run("backup", "--to", f"{DIR}/backup")
    run("put", "{ann}/sword", 1)
    shift[:] = bytes(8)
    time.sleep(3)
    at = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(10)
    run("delete", "{ann}/sword")
    time.sleep(BEHIND_S - 5)
    run("backup", "--to", f"{DIR}/backup")
    restore = "restore", "--from", f"{DIR}/backup", "--dir", f"{DIR}/new", "--json", "--at"
    if (done := run(*restore, at, check=CONTROL)).returncode:
        done = run(*restore, re.search(r"clocks for about `--at (\d+)`", done.stderr)[1])
    if json.loads(done.stdout)["rows"] != 1:
        return f"`restore --at {at}` exits 0 without a row that was deleted 10 s after that time"


main(story)
