"""After clocks were behind for a minute, `restore --at TIME` has a deletion from after that time.

While they are behind, the cluster's time does not keep its pace. So that time was wrong,
though the clocks take their step back. It needs `cc`.
CONTROL=1 leaves the clocks alone. CASE=stay never sets them right, and the time is refused.
"""

import datetime
import json
import mmap
import os
import struct
import subprocess
import time

from common import CONTROL, SRC, Cluster
from local import DIR, main, run


def story() -> str | None:
    source = f"{SRC}/tests/promises/clock/shift.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{DIR}/shift.so", source], check=True)
    with open(f"{DIR}/shift", "w+b", buffering=0) as file:
        file.write(bytes(8))
        shift = mmap.mmap(file.fileno(), 8)
    os.environ.update(LD_PRELOAD=f"{DIR}/shift.so", CLOCK_SHIFT=file.name)
    Cluster()
    run("backup", "--to", f"{DIR}/backup")
    run("put", "{ann}/sword", 1)
    shift[:] = struct.pack("q", 0 if CONTROL else -3600)
    time.sleep(55)
    at = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(4.5)
    run("delete", "{ann}/sword")
    time.sleep(3)
    if os.environ.get("CASE") != "stay":
        shift[:] = bytes(8)
    time.sleep(3)
    run("backup", "--to", f"{DIR}/backup")
    restore = "restore", "--from", f"{DIR}/backup", "--dir", f"{DIR}/new", "--json", "--at", at
    if (done := run(*restore, check=CONTROL)).returncode:
        assert "differed from its replicas' clocks" in done.stderr, done.stderr
        print("refused")
    elif json.loads(done.stdout)["rows"] != 1:
        return f"`restore --at {at}` exits 0 without a row that was deleted 4.5 s after that time"
    return None


main(story)
