"""Two clusters are given one new target at about the same time, as by a deployment script that was
copied.

Each looks for a label and then writes its own, with no condition. S3 is slow with one put. So the
first cluster is told that all can be restored, and then the second one's label lands on its backup.
Neither can be restored. CONTROL=1 starts the second command only when the first has ended. The mock
honours `If-None-Match: *`, as S3 does. With CASE=unconditional it ignores that header.
"""

import json
import os
import threading
import time

from bucket import Bucket, Handler
from common import CONTROL, PORT
from local import DIR, ENV, main, run, spawn, up

TARGET, OTHER = "s3://b/shop", f"127.0.0.1:{PORT + 40}"
HAS_CONDITIONS = os.environ.get("CASE") != "unconditional"
request = threading.local()


class Conditional(Handler):
    def do_PUT(self):
        request.is_create = self.headers.get("if-none-match") == "*" and HAS_CONDITIONS
        self.answer()


def story():
    bucket = Bucket(PORT + 90)
    ENV.update(bucket.env)
    up("shop", "--partitions", 1, "--lanes", 1)
    up("staging", "--partitions", 1, "--lanes", 1, port=PORT + 40)
    run("put", "coins", 100)
    is_held, may_land = threading.Event(), threading.Event()
    uploaders = set()

    def around(method, key, perform):
        if method == "PUT" and not CONTROL and not is_held.is_set():
            is_held.set()
            may_land.wait(8)
        if method == "PUT" and not (HAS_CONDITIONS or CONTROL or key.endswith("label")):
            # The late label lands just before the first upload.
            may_land.set()
            time.sleep(1)
        if method == "PUT" and request.is_create and key in bucket.objects:
            return 412, b"<Error><Code>PreconditionFailed</Code></Error>"
        answer = perform()
        if method == "PUT" and not key.endswith("label"):
            # Each object begins with its founding.
            uploaders.add(bucket.objects[key][:8])
        return answer

    bucket.around, bucket.RequestHandlerClass = around, Conditional

    def second():
        return spawn("backup", "--to", TARGET, "--endpoint", OTHER, out=None)

    if not CONTROL:
        staging = second()
        assert is_held.wait(20)
    first = run("backup", "--to", TARGET, check=CONTROL)
    print("shop:", first.stdout.strip(), first.stderr.strip(), flush=True)
    may_land.set()
    (second() if CONTROL else staging).wait(140)
    restored = run("restore", "--from", TARGET, "--dir", f"{DIR}/again", "--json", check=False)
    if len(uploaders) > 1:
        return "both clusters have uploaded to one target"
    if first.returncode == 0 and (restored.returncode or json.loads(restored.stdout)["rows"] != 1):
        print("shop, again:", run("backup", "--to", TARGET, check=False).stderr.strip())
        return (
            f"a confirmed backup cannot be restored: "
            f"{restored.stderr.strip() or restored.stdout.strip()}"
        )


main(story)
