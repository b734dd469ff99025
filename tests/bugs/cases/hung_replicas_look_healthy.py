"""With the disks of all three replicas of a partition hung, `status` says healthy with no note, no
alert is pending, and `verify` waits in silence.

fsync hangs in the replicas' processes, through LD_PRELOAD. They serve from memory, and store
nothing for a minute and a half, which is nine times the longest time between checkpoints. Needs a C
compiler and Prometheus.
CONTROL=1 hangs no disk.
"""

import json
import subprocess
import time

from alerts import Prometheus
from common import CONTROL, conclude, say
from site3 import Site

SHIM = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stall(void) { while (access(getenv("STALL_FILE"), F_OK) == 0) usleep(5000); }
int fsync(int file) { stall(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { stall(); return syscall(SYS_fdatasync, file); }
"""


def shim(site):
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", site.top + "/stall.so"],
        input=SHIM.encode(),
        check=True,
    )
    site.env_of = {
        n: {"LD_PRELOAD": site.top + "/stall.so", "STALL_FILE": site.top + "/hung"}
        for n in site.names
        if n.startswith("rep")
    }


site = Site(before=shim)
prometheus, link = Prometheus(site), site.link("seq-0-0")
CONTROL or open(site.top + "/hung", "w")
end = time.time() + 90
while time.time() < end:
    site.ask("seq-0-0", "/v1/update", {"mutations": [{"key": "{a}/n", "add": 1}]}, link=link)
time.sleep(2)
status = json.loads(site.must("status", "--json"))
replicas = [node for node in status["nodes"] if node["role"] == "replica"]
for node in replicas:
    say(
        node["name"],
        "epoch",
        node["epoch"],
        "stored",
        node["durable_epoch"],
        "restartable",
        node["counters"].get("restartable"),
        "notes",
        node["notes"],
    )
health, alerts, verify = (
    status["overview"]["health"],
    prometheus.alerts(),
    site.run("verify", "--timeout", 5, seconds=25),
)
say(
    "verify --timeout 5:",
    "has not ended after 25 s" if verify.returncode == 124 else verify.returncode,
    repr(verify.stderr[-200:]),
)
conclude(
    not CONTROL
    and (health == "healthy" and not any(node["notes"] for node in replicas) or not alerts),
    f"status says {health}, and the alerts that fire or are pending are {alerts}",
)
