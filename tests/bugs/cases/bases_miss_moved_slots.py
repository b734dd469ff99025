"""A backup is started while a resize moves slots. If a slot moves after its new owner's base and
before its old owner's, no base has it. Status says that the backup is a second behind, but nothing
can be restored, for up to a day.

By default the target refuses one partition's pages during the resize, which is sure to hit the
moment. CASE=gap does that to a backup that was stopped and started, whose restore then exits 0 with
the rows from before the stop.
CASE=slow has the resize end only after 20 s, which `backup --to` must wait out.
CASE=plain has no fault, and tries up to 12 resizes. CONTROL=1 lets the resize end first.
"""

import json
import os
import shutil
import time

from bucket import Bucket
from common import CONTROL, PORT
from local import DIR, ENV, main, run, spawn, up

CASE = os.environ.get("CASE")


class Refusing(Bucket):
    refused = ()

    def around(self, method, key, perform):
        return (
            (503, b"<Error><Code>SlowDown</Code></Error>")
            if method == "PUT" and key.startswith(self.refused)
            else perform()
        )


def judge(target):
    for number in range(50):
        run("put", f"{{p{number}}}/new", "v")
    for _ in range(15):
        time.sleep(2)
        shutil.rmtree(f"{DIR}/new", ignore_errors=True)
        restored = run("restore", "--from", target, "--dir", f"{DIR}/new", "--json", check=False)
        if not restored.returncode and json.loads(restored.stdout)["rows"] == 51:
            return None
    status = [
        " ".join(it.split())
        for at, it in enumerate(run("status", check=False).stdout.splitlines())
        if not at or it.startswith("backup")
    ]
    result = (
        restored.stderr.splitlines()[-1]
        if restored.returncode
        else f"exit 0 and {json.loads(restored.stdout)['rows']} of 51 rows"
    )
    return f"30 s after the last write, status says {status}, and the restore gives: {result}"


def story():
    bucket = Refusing(PORT + 99)
    ENV.update(bucket.env)
    up("shop", "--partitions", 2, "--lanes", 1)
    run("put", "{a}/old", "v")

    def resize(count, **more):
        return spawn("resize", "--dir", f"{DIR}/shop", "--partitions", count, **more)

    if CASE != "plain":
        target = "s3://backups/shop"
        if CASE == "gap":
            run("backup", "--to", target)
            run("backup", "--stop")
        assert not CONTROL or resize(1).wait() == 0
        bucket.refused = "shop/pages/1/"
        spawn("backup", "--to", target)
        time.sleep(20 if CASE == "slow" else 2)
        assert CONTROL or resize(1).wait() == 0
        bucket.refused = ()
        return judge(target)
    for attempt, count in enumerate([6, 2] * 6):

        def version():
            return json.loads(run("config", "--json").stdout)["version"]

        target, before, resizing = f"{DIR}/backup{attempt}", version(), resize(count)
        while resizing.poll() is None and (CONTROL or version() < before + 6):
            time.sleep(0.02)
        command = spawn("backup", "--to", target)
        assert resizing.wait() == 0
        if text := judge(target):
            return f"in resize {attempt + 1}, {text}"
        command.wait()
        if CONTROL and attempt == 3:
            return None


main(story)
