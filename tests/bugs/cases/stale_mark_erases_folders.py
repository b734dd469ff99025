"""A restore that is run again deletes node folders that no restore has made.

The operator has moved the old folders away, and begins a restore. While it reads the backup, they
change their mind, press Ctrl-C, and put the folders back. The cluster now refuses to start, and
says to run the restore again. That deletes every folder, with the rows that only they held.
CONTROL=1 leaves out the first restore: the second then refuses the folders.
"""

import os
import signal
import subprocess
import threading

from bucket import Bucket
from common import BINARY, CONTROL, PORT, say
from local import DIR, ENV, main, rows, run, stop, up

SHOP, AWAY = f"{DIR}/shop", f"{DIR}/away"
RESTORE = ["restore", "--from", "s3://backups/shop", "--dir", SHOP]


class Slow(Bucket):
    asked, fast = threading.Event(), threading.Event()

    def around(self, method, key, perform):
        if not self.fast.is_set() and "/changes/" in key and os.listdir(SHOP):
            self.asked.set()
            self.fast.wait()
        return perform()


def story():
    bucket = Slow(PORT + 50)
    bucket.fast.set()
    ENV.update(bucket.env)
    cluster = up("shop", "--partitions", 1, "--lanes", 1)
    run("backup", "--to", "s3://backups/shop")
    run("put", "early", 1)
    run("backup", "--stop")
    run("put", "late", 1)
    stop(cluster)

    os.rename(SHOP, AWAY)
    os.mkdir(SHOP)
    if not CONTROL:
        bucket.fast.clear()
        # A shell's background job ignores SIGINT, and so would its children.
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        restore = subprocess.Popen([BINARY, *RESTORE], env=ENV)
        assert bucket.asked.wait(30)
        restore.send_signal(signal.SIGINT)
        assert restore.wait(30)
        bucket.fast.set()
    say("the folder holds", os.listdir(SHOP))
    for name in os.listdir(AWAY):
        os.rename(f"{AWAY}/{name}", f"{SHOP}/{name}")
    if not CONTROL:
        try:
            start = [BINARY, "node", "--dir", SHOP, "--name", "rep-0-0"]
            say(subprocess.run(start, capture_output=True, text=True, timeout=3).stderr.strip())
        except subprocess.TimeoutExpired:
            say("the node starts")
    again = run(*RESTORE, check=False)
    say(again.returncode, again.stdout + again.stderr)
    if again.returncode:
        return None if os.listdir(f"{SHOP}/rep-0-0/data") else "the folders are empty"
    up("shop")
    if "late" not in (found := rows()):
        return f"the restore exits 0, and has deleted the cluster's own folders: {found}"


main(story)
