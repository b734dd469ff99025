"""A server that speaks S3 refuses a deletion, and its error leaves the key empty. The replicas of
partition 0 die in turn.

The S3 library looks that key up among those that it sent, and unwraps. A panic on the backup's
thread ends the replica, and the sibling that takes over prunes next. The retention is 4 s, so that
pruning comes soon. With CONTROL=1 the deletion is refused too, but the error names the key.
"""

import glob
import os
import re
import time

from bucket import Bucket, Handler
from common import CONTROL, PORT
from local import DIR, ENV, main, run, up

refused, started = [], []


class Refusing(Handler):
    def do_POST(self):
        key = re.search(
            "<Key>(.*?)</Key>", self.rfile.read(int(self.headers["content-length"])).decode()
        )[1]
        self.refuse(
            200,
            f"<DeleteResult><Error><Key>{key * CONTROL}</Key><Code>AccessDenied</Code><Message>"
            f"no</Message></Error></DeleteResult>",
        )

    def do_DELETE(self):
        if not started:
            return self.answer()
        self.refuse(403, "<Error><Code>AccessDenied</Code></Error>")

    def refuse(self, status, text):
        refused.append(time.time())
        self.send_response(status)
        self.send_header("content-length", len(text))
        self.end_headers()
        self.wfile.write(text.encode())


def story():
    bucket = Bucket(PORT + 90)
    bucket.RequestHandlerClass = Refusing
    ENV.update(bucket.env)
    up("shop", "--partitions", 1, "--lanes", 1)
    run("put", "coins", 100)
    run("backup", "--to", "s3://b/shop", "--retention", "4s")
    started.append(True)
    time.sleep(30)
    assert refused, "nothing was pruned"
    panics = {
        os.path.basename(log): re.findall(r"panicked at \S*/([^/]+/src/\S+)", open(log).read())
        for log in sorted(glob.glob(f"{DIR}/shop/logs/rep-*"))
    }
    ended = [
        line
        for line in open(f"{DIR}/shop.log")
        if re.search(r"rep-0-\d.*(SIGABRT|signal|exit)", line)
    ]
    print(*ended[:3], sep="", end="")
    if ended:
        return (
            f"replicas died {len(ended)} times in 30 s: "
            f"{ {name: sorted(set(it)) for name, it in panics.items() if it} }"
        )


main(story)
