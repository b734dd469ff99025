"""A slow `backup --stop` stops a later backup to the same target, and exits 0.

The command hangs, so the operator stops the backup from another shell. Later they start it again,
on the same target. The first command then goes on, and stops that backup too: it compares only the
target's name. CONTROL=1 lets the first command end before the others.
"""

import json
import signal
import time

from bucket import Bucket
from common import CONTROL, PORT, until
from local import ENV, main, run, spawn, up

TARGET = "s3://backups/shop"


class Slow(Bucket):
    delay = 0

    def around(self, method, key, perform):
        time.sleep(self.delay)
        return perform()


def config():
    return json.loads(run("config", "--json").stdout)


def story():
    bucket = Slow(PORT + 99)
    ENV.update(bucket.env)
    up("shop", "--partitions", 1, "--lanes", 1)
    run("backup", "--to", TARGET)
    version = config()["version"]
    bucket.delay = 0 if CONTROL else 2
    first = spawn("backup", "--stop")
    assert until(lambda: config()["version"] > version, 30)
    if CONTROL:
        first.wait()
    try:
        first.send_signal(signal.SIGSTOP)
        bucket.delay = 0
        run("backup", "--stop")
        run("backup", "--to", TARGET)
    finally:
        first.send_signal(signal.SIGCONT)
    first.wait(90)
    return not config()["backup"] and f"no backup runs, and `--stop` exits {first.returncode}"


main(story)
