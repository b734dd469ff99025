"""One request to S3 gets no answer, and the whole restore is thrown away. The same request would
succeed at once.

The client may retry for 10 s from a call's start, but notices silence only after 30 s, so no
timeout is ever retried.
CASE=busy answers "503 SlowDown" for four seconds in the middle. CASE=slow has no fault: it reads a
backup with one segment of about 16 MB over a link of 400 kB/s, which no repetition can mend.
CONTROL=1 leaves each of these out.
"""

import base64
import json
import os
import threading
import time

from bucket import Bucket, Handler
from common import CONTROL, PORT
from local import DIR, ENV, main, run, stop, up

TARGET, CASE = "s3://b/shop", os.environ.get("CASE", "silent")
BUSY, RATE = (503, b"<Error><Code>SlowDown</Code></Error>"), 400_000


class SlowLink(Handler):
    link = threading.Lock()

    def setup(self):
        super().setup()
        write = self.wfile.write

        def slowly(data):
            for at in range(0, len(data), 20_000):
                with self.link:
                    time.sleep(len(data[at : at + 20_000]) / RATE)
                write(data[at : at + 20_000])

        self.wfile.write = slowly


def story():
    bucket = Bucket(PORT + 90)
    ENV.update(bucket.env)
    shop = up("shop", "--partitions", 1, "--lanes", 1)
    run("put", "early", 1)
    run("backup", "--to", TARGET)
    if CASE == "slow":
        with open(f"{DIR}/rows.jsonl", "w") as file:
            file.writelines(
                json.dumps({"key": f"k{n}", "value": base64.b64encode(os.urandom(7500)).decode()})
                + "\n"
                for n in range(2000)
            )
        # A short outage, so that the changes go up in full segments.
        bucket.around = lambda *_: BUSY
        run("import", f"{DIR}/rows.jsonl")
        del bucket.around
        run("backup", "--to", TARGET)
        print(
            "the largest object has",
            max(map(len, bucket.objects.values())),
            "bytes of",
            sum(map(len, bucket.objects.values())),
        )
    stop(shop)
    asked = []

    def around(method, key, perform):
        if "/pages/" in key:
            asked.append((time.time(), key))
            if CASE == "silent" and len(asked) == 1:
                return time.sleep(140)
        return BUSY if CASE == "busy" and asked and time.time() < asked[0][0] + 4 else perform()

    if not CONTROL:
        bucket.around, bucket.RequestHandlerClass = around, SlowLink if CASE == "slow" else Handler
    began = time.time()
    restored = run("restore", "--from", TARGET, "--dir", f"{DIR}/again", check=CONTROL)
    if restored.returncode:
        return (
            f"the restore of a sound backup failed after {time.time() - began:.1f} s: "
            f"{restored.stderr.strip()}"
        )


main(story)
