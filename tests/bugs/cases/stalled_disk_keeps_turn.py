"""One replica's disk stalls, and its partition's backup gets no more bases.

The replica goes on running in memory, and its change log needs no sync. So it keeps uploading
changes, and keeps the turn. Only the holder of the turn takes a base, and this one can store no
checkpoint. Its two sound siblings never try. A move of the backup to a new target then fails.
With CONTROL=1 the disk that stalls is that of a replica which does not have the turn.
"""

import os
import subprocess
import threading
import time

from bucket import Bucket
from common import CONTROL, HERE, PORT, Cluster, conclude, say, scratch, word

TOP, VICTIM = scratch(), "rep-0-2" if CONTROL else "rep-0-0"
subprocess.run(
    ["cc", "-shared", "-fPIC", "-o", f"{TOP}/slow.so", f"{HERE}/slow_syncs.c"], check=True
)


class Slowed(Cluster):
    def spawn(self, name, *arguments):
        if name == VICTIM:
            os.environ.update(LD_PRELOAD=f"{TOP}/slow.so", SLOW_SYNCS=f"{TOP}/slow")
            os.environ.update(SLOW_SYNC_MS="600000")
        super().spawn(name, *arguments)
        os.environ.pop("LD_PRELOAD", None)


def trade():
    while True:
        answers.append(word(cluster.update([{"key": "{ann}/coins", "add": 1}])))
        time.sleep(0.05)


os.environ.update(Bucket(PORT + 90).env)
cluster, answers = Slowed(settings="memory_mb = 512"), []
threading.Thread(target=trade, daemon=True).start()
assert not cluster.command("backup", "--to", "s3://backups/old").returncode
open(f"{TOP}/slow", "w").close()
time.sleep(2)
began = time.time()
try:
    moved = cluster.command("backup", "--to", "s3://backups/new", text=True, timeout=90)
    code, said = moved.returncode, (moved.stderr + moved.stdout).splitlines()[-1]
except subprocess.TimeoutExpired:
    code, said = "nothing", "it still waits"
say(cluster.command("status", text=True).stdout)
assert set(answers) == {"committed"}, set(answers)
conclude(code, f"after {time.time() - began:.0f} s, `backup --to` has given {code}: {said}")
