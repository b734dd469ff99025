"""A few seconds of wrong clocks make `restore --at TIME` refuse times at which all was right.

The clocks jump a year ahead for five seconds, which the cluster's time ignores. Half a minute
later, a row is written and then deleted. A restore to the time between is refused, as every time of
the next year will be. With CASE=back the clocks jump back, after the deletion, and every earlier
time is refused. CASE=apart does that to one replica, and later to another, so that most clocks are
always right. CASE=reboot sets the replicas' clocks right while they are down, and CASE=reboot_back
does so after a jump back. With CASE=outage they jump back 10 s, some time after a longer outage.
It needs `cc`. CONTROL=1 leaves the clocks alone.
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

CASE, YEAR_S = os.environ.get("CASE"), 365 * 86400
SHIFTS = {}


class Shifted(Cluster):
    def start(self, *names):
        for name in names:
            with open(f"{DIR}/{name}", "w+b", buffering=0) as file:
                file.write(bytes(8))
                SHIFTS[name] = mmap.mmap(file.fileno(), 8)
            os.environ.update(LD_PRELOAD=f"{DIR}/shift.so", CLOCK_SHIFT=file.name)
            super().start(name)


def glitch(names, by_s):
    for shift_s in 0 if CONTROL else by_s, 0:
        for name in names:
            SHIFTS[name][:] = struct.pack("q", shift_s)
        time.sleep(5)


def glitch_until_reboot(cluster: Cluster, by_s: int) -> None:
    replicas = [name for name in SHIFTS if name.startswith("rep-")]
    for name in replicas:
        SHIFTS[name][:] = struct.pack("q", 0 if CONTROL else by_s)
    time.sleep(6)
    cluster.kill(*replicas)
    cluster.start(*replicas)


def story():
    source = f"{SRC}/tests/promises/clock/shift.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{DIR}/shift.so", source], check=True)
    cluster = Shifted()
    run("backup", "--to", f"{DIR}/backup")
    if not CASE:
        glitch(SHIFTS, YEAR_S)
        time.sleep(22)
    if CASE == "outage":
        cluster.kill(*SHIFTS)
        time.sleep(20)
        cluster.start(*SHIFTS)
        assert cluster.ready(*SHIFTS)
        run("backup", "--to", f"{DIR}/backup")
    if CASE == "reboot":
        glitch_until_reboot(cluster, YEAR_S)
        time.sleep(30)
    run("put", "{ann}/sword", 1)
    time.sleep(1)
    at = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(1)
    run("delete", "{ann}/sword")
    time.sleep(3)
    for names in {"back": [SHIFTS], "apart": [["rep-0-0"], ["rep-0-1"]]}.get(CASE, []):
        glitch(names, -YEAR_S)
    if CASE == "outage":
        time.sleep(15)
        glitch(SHIFTS, -10)
    if CASE == "reboot_back":
        glitch_until_reboot(cluster, -YEAR_S)
    run("backup", "--to", f"{DIR}/backup")
    restore = "restore", "--from", f"{DIR}/backup", "--dir", f"{DIR}/new", "--json", "--at", at
    if (done := run(*restore, check=False)).returncode:
        return f"every clock was right at {at}, but: {done.stderr.strip()}"
    assert json.loads(done.stdout)["rows"] == 1, done.stdout


main(story)
