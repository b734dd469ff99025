"""`backup --check` prints the times that can be restored. With one busy and one quiet partition, a
time well inside them is refused. The quiet partition's first base is delayed, as it would be if it
were larger. CONTROL=1 keeps both busy.
"""

import datetime
import json
import threading
import time

from bucket import Bucket
from common import CONTROL, PORT
from harness import tag_on
from local import DIR, ENV, main, run, send, up

TARGET = "s3://backups/shop"


class Late(Bucket):
    until = 0

    def around(self, method, key, perform):
        return (
            (503, b"")
            if key.startswith("shop/pages/1/") and time.time() < self.until
            else perform()
        )


def write():
    while True:
        for partition in (0, 1) if CONTROL else (0,):
            send(
                "POST",
                "/v1/update",
                {"mutations": [{"key": f"{{{tag_on(partition, 2)}}}/n", "add": 1}]},
            )
        time.sleep(0.02)


def story():
    bucket = Late(PORT + 99)
    ENV.update(bucket.env)
    up("shop", "--partitions", 2, "--lanes", 1)
    threading.Thread(target=write, daemon=True).start()
    bucket.until = time.time() + 6
    run("backup", "--to", TARGET)
    span = json.loads(run("backup", "--check", TARGET, "--json").stdout)
    at = (
        datetime.datetime.fromisoformat(span["first_time"].replace("Z", "+00:00"))
        + datetime.timedelta(seconds=1)
    ).isoformat()
    time.sleep(3)
    restored = run("restore", "--from", TARGET, "--dir", f"{DIR}/new", "--at", at, check=False)
    return restored.returncode and f"--at {at} gives: {restored.stderr.splitlines()[-1]}"


main(story)
