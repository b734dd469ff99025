"""A twin that ends before it has stored a progress takes the target, and nothing is disputed.

A copy with the same addresses starts first. It stores a segment and that round's `reached/` object,
and is killed before `progress/0` arrives. The original then fails for good, but stores no dispute,
so `--check` passes and a restore exits 0 with the copy's rows.
CASE=segment ends the copy one write earlier. The original goes on, and `--to` exits 0, but a
restore fails. CONTROL=1 lets the copy finish its round.
"""

import os
import shutil
import time

from bucket import Bucket
from common import CONTROL, PORT, Cluster, until
from local import DIR, ENV, main, rows, run, up

TARGET = "s3://b/shop"
LAST = "progress" if CONTROL else "changes" if os.environ.get("CASE") else "reached"


class Gate(Bucket):
    is_open, closes_after = True, None

    def around(self, method, key, perform):
        if method == "PUT":
            if not self.is_open:
                return 403, b"<Error><Code>AccessDenied</Code></Error>"
            self.is_open = key.split("/")[1] != self.closes_after
        return perform()


def story():
    bucket = Gate(PORT + 90)
    for env in ENV, os.environ:
        env.update(bucket.env)
    cluster = Cluster()

    def reboot(meanwhile):
        cluster.kill(*cluster.names)
        cluster.forget_notes(*cluster.names)
        meanwhile()
        cluster.start(*cluster.names)
        assert cluster.ready(*cluster.names)

    def copy():
        shutil.copytree(cluster.dir, f"{DIR}/original")
        bucket.is_open = False

    def put_back():
        shutil.rmtree(cluster.dir)
        shutil.copytree(f"{DIR}/original", cluster.dir)
        bucket.closes_after, bucket.is_open = None, True

    run("put", "price", "real")
    run("backup", "--to", TARGET)
    reboot(copy)
    run("put", "price", "drill")
    for _ in range(600):
        cluster.update([{"key": "count", "add": 1}])
    bucket.closes_after, bucket.is_open = LAST, True
    assert until(lambda: not bucket.is_open, 20)
    reboot(put_back)
    time.sleep(6)
    print(run("status", check=False).stdout.splitlines()[0])
    code = run("backup", "--to", TARGET, check=False).returncode
    restored = run("restore", "--from", TARGET, "--dir", f"{DIR}/new", check=False)
    if restored.returncode:
        return not code and f"`--to` exits 0, and the restore says: {restored.stderr.strip()}"
    cluster.kill(*cluster.names)
    up("new")
    return rows()["price"] != "real" and f"the original's backup restores to {rows()}"


main(story)
