"""A shrink has moved all slots, but the retiring partition cannot upload its last changes. The
other partition takes 50 more writes, and uploads them. `--check` says that the backup reaches the
present, and `restore --at TIME` exits 0 without those writes. CONTROL=1 has the same fault and no
shrink: that time is then rightly refused.
"""

import datetime
import json
import time

from bucket import Bucket
from common import CONTROL, PORT
from local import DIR, ENV, main, run, spawn, up

TARGET = "s3://backups/shop"


class Refusing(Bucket):
    refused = ()

    def around(self, method, key, perform):
        return (
            (403, b"<Error><Code>AccessDenied</Code></Error>")
            if method == "PUT" and key.startswith(self.refused)
            else perform()
        )


def story():
    bucket = Refusing(PORT + 99)
    ENV.update(bucket.env)
    up("shop", "--partitions", 2, "--lanes", 1)
    run("put", "{a}/old", "v")
    run("backup", "--to", TARGET)
    bucket.refused = ("shop/progress/1", "shop/changes/1/")
    if not CONTROL:
        spawn("resize", "--dir", f"{DIR}/shop", "--partitions", 1)
        end = time.time() + 100
        while set(json.loads(run("config", "--json").stdout)["slot_owners"]) != {0}:
            assert time.time() < end
            time.sleep(0.5)
    time.sleep(8)
    for number in range(50):
        run("put", f"{{p{number}}}/new", "v")
    at = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(4)
    print(
        run("status", check=False).stdout.partition("\n")[0],
        run("backup", "--check", TARGET, check=False).stdout,
        sep="\n",
    )
    restored = run(
        "restore", "--from", TARGET, "--dir", f"{DIR}/new", "--at", at, "--json", check=False
    )
    print(restored.stdout, restored.stderr)
    if not restored.returncode and (count := json.loads(restored.stdout)["rows"]) != 51:
        return f"`restore --at {at}` exits 0 with {count} of the 51 rows of that time"


main(story)
