"""A bucket loses two objects, and a restore exits 0 without a row that `--check` had vouched for.

The cluster is lost just after a round of the upload has stored its segment and the copy of its
progress, and before it has overwritten the progress itself. `backup --check` vouches for that
round. The bucket then loses those two objects. The restore should fail, and ends early instead.
With CONTROL=1 only the segment is lost.
"""

import json
import os
import time

from bucket import Bucket
from common import CONTROL, PORT, Cluster, conclude, lockstep, scratch, until

TARGET = "s3://backups/shop"


class Closing(Bucket):
    """Once it is armed, the round with the next segment is the last of which anything arrives."""

    is_armed, is_closed, last = False, False, ()

    def around(self, method, key, perform):
        if method == "GET":
            return perform()
        if self.is_closed or self.last and key.endswith("progress/0"):
            self.is_closed = True
            return None
        if method == "PUT" and self.is_armed and (self.last or "/changes/" in key):
            if "/promises/" in key:
                return None
            self.last += (key,)
        return perform()


bucket = Closing(PORT + 90)
os.environ.update(bucket.env)
cluster = Cluster(settings="memory_mb = 512")
assert not cluster.command("backup", "--to", TARGET).returncode
time.sleep(3)
bucket.is_armed = True
paid = cluster.update([{"key": "{ann}/coins", "put": "100"}])["position"]["epoch"]
assert until(lambda: bucket.is_closed, 20), list(bucket.objects)
cluster.kill(*cluster.names)
checked = json.loads(lockstep("backup", "--check", TARGET, "--json", env=bucket.env).stdout)
assert checked["last_epoch"] >= paid and len(bucket.last) == 2, (checked, bucket.last)
for key in bucket.last[: 1 if CONTROL else 2]:
    del bucket.objects[key]
words = ["restore", "--from", TARGET, "--dir", scratch() + "/shop", "--json"]
done = lockstep(*words, env=bucket.env, check=False)
restored = not done.returncode and json.loads(done.stdout)
conclude(
    restored and restored["epoch"] < paid,
    f"the check gave epoch {checked['last_epoch']} and {checked['rows']} row. The restore exits "
    f"{done.returncode}: {done.stdout.strip() or done.stderr.strip()}",
)
