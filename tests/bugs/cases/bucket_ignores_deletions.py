"""A bucket begins to answer deletions with success, and to keep the objects.

`backup --to` refuses such a bucket at the start. Once the backup runs, nothing notices: status
stays healthy, while the bucket grows by several objects a second and keeps what is past the
retention, such as a deleted row. With CONTROL=1 the bucket goes on deleting.
"""

import json
import time

from bucket import Bucket
from common import CONTROL, PORT, until
from local import ENV, main, run, up


class Keeping(Bucket):
    is_keeping = False

    def around(self, method, key, perform):
        return (204, b"") if self.is_keeping and method == "DELETE" else perform()


def is_failing():
    return json.loads(run("status", "--json", check=False).stdout)["overview"]["backup"]["failing"]


def story():
    bucket = Keeping(PORT + 90)
    ENV.update(bucket.env)
    up("shop", "--partitions", 1, "--memory-mb", 512)
    run("put", "{ann}/note", "to be erased")
    run("backup", "--to", "s3://backups/shop", "--retention", "5s")
    first = {it for it in list(bucket.objects) if "/pages/" in it}
    assert first
    bucket.is_keeping, count = not CONTROL, len(bucket.objects)
    run("delete", "{ann}/note")
    began = time.time()
    if until(lambda: time.sleep(1) or is_failing() or not first & set(bucket.objects), 60):
        return None
    return (
        f"{time.time() - began:.0f} s into a retention of 5 s, the first base is still there, the "
        f"bucket has grown from {count} objects to {len(bucket.objects)}, and status says: "
        + run("status").stdout.splitlines()[0]
    )


main(story)
