"""A slow `lockstep backup` undoes a later one that has exited 0, and does not say so.

`--stop` waits for target A, for up to 20 s. Meanwhile `--to B` succeeds. The first then stops the
backup to B, and prints "Stopped backing up to A". A pause of the first command stands for its slow
target. CONTROL=1 runs them one after the other.
"""

import json
import signal
import time

from bucket import Bucket
from common import CONTROL, PORT, until
from local import DIR, ENV, main, run, spawn, up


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
    run("backup", "--to", "s3://backups/A")
    version = config()["version"] + 1
    bucket.delay = 0 if CONTROL else 2
    first = spawn("backup", "--stop")
    assert until(lambda: config()["version"] >= version, 30)
    if CONTROL:
        first.wait()
    try:
        first.send_signal(signal.SIGSTOP)
        assert CONTROL or config()["version"] == version, "the pause came too late"
        bucket.delay = 0
        run("backup", "--to", f"{DIR}/B")
    finally:
        first.send_signal(signal.SIGCONT)
    first.wait(90)
    plan = config()["backup"]
    if not (plan and plan["target"].endswith("B")):
        return f"the backup is {plan} after the first command has exited {first.returncode}"


main(story)
