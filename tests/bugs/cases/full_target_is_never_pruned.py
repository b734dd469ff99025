"""A bucket reaches its quota, and refuses writes until something is deleted. Most of what it holds
soon passes the retention. 0.2.0 deletes that, and the backup catches up by itself. Now nothing is
deleted until a promise has been stored, which the full bucket refuses: the backup stays stopped for
good. CONTROL=1 lets the promises through, and nothing else.
"""

import json
import os
import time

from bucket import Bucket
from common import CONTROL, PORT, say
from local import ENV, main, run, send, up

TARGET = "s3://backups/shop"


class Small(Bucket):
    quota = 1 << 40

    def used(self):
        return sum(map(len, list(self.objects.values())))

    def around(self, method, key, perform):
        if method == "PUT" and self.used() >= self.quota and not (CONTROL and "promises" in key):
            return 403, b"<Error><Code>QuotaExceeded</Code></Error>"
        return perform()


def story():
    bucket = Small(PORT + 99)
    ENV.update(bucket.env)
    up("shop", "--partitions", 1, "--lanes", 1)
    run("backup", "--to", TARGET, "--retention", "20s")
    for _ in range(50):
        assert send("PUT", "/v1/keys/big", os.urandom(100_000))["status"] == "committed"
    while len([it for it in list(bucket.objects) if "/bases/" in it]) < 2:
        time.sleep(0.5)
    time.sleep(3)
    bucket.quota = bucket.used() + 50_000
    for name in ("fills", "waits"):
        assert send("PUT", f"/v1/keys/{name}", os.urandom(100_000))["status"] == "committed"
        time.sleep(3)
    assert bucket.used() >= bucket.quota
    for _ in range(16):
        time.sleep(5)
        rows = json.loads(run("backup", "--check", TARGET, "--json").stdout)["rows"]
        say(f"{bucket.used()} of {bucket.quota} bytes, {rows} of 3 rows")
        if rows == 3:
            return None
    print(run("status", check=False).stdout)
    print(run("backup", "--to", TARGET, "--retention", "5s", check=False).stderr)
    return "four retentions later, the full target has not been pruned and the backup stands still"


main(story)
