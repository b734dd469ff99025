"""A partition's last replica answers no reads while its disk is full and `statfs` hangs.

One replica has no room, and holds itself back. Its calls to `statfs` then hang, and its siblings
die. With CASE=list the listing of its folder hangs instead. With CONTROL=1 nothing hangs.
It needs `unshare` and `strace`.
"""

import atexit
import os
import subprocess
import time
from pathlib import Path

from common import CONTROL, conclude, noise, until, word
from volumes import Volumes

CALL = "getdents64" if os.environ.get("CASE") == "list" else "statfs"
cluster = Volumes(128, settings="checkpoint_interval_s = 2")
last, *siblings = cluster.replicas
disk = os.statvfs(f"{cluster.dir}/{last}")
Path(f"{cluster.dir}/{last}/ballast").write_bytes(bytes(disk.f_bavail * disk.f_frsize - (6 << 20)))
assert until(lambda: cluster.pay("ann") and "no room" in str(cluster.notes(last)), 20)
hang = [] if CONTROL else ["-e", f"inject={CALL}:delay_enter=25s"]
pid = str(cluster.processes[last].pid)
strace = ["strace", "-f", "-qq", "-o", f"{cluster.dir}/calls", "-p", pid, "-e", f"trace={CALL}"]
atexit.register(subprocess.Popen(strace + hang).kill)
time.sleep(1.5)
for player in range(10):
    rows = [{"key": f"{{p{player}}}/{n}", "put": noise(100_000)} for n in range(10)]
    assert word(cluster.update(rows)) == "committed"
cluster.kill(*siblings)
read = {"keys": ["{p9}/9"], "timeout_ms": 1000}
answers = until(lambda: word(cluster.send("POST", "/v1/read", read)) == "committed", 12)
conclude(not answers, f"it answers a read: {answers}. {cluster.notes(last)}")
