"""Behind a slow link, all three replicas upload a base, and `backup --to` waits for them.

The partition has 45 MB of rows, and the link takes 2 MB a second. The base slows its taker's
changes, so the turn moves on. CONTROL=1 has a fast link.
"""

import os
import threading
import time

from bucket import Bucket
from common import CONTROL, PORT, noise
from local import ENV, main, post, run, up


class Slow(Bucket):
    link = threading.Lock()

    def around(self, method, key, perform):
        answer = perform()
        if method == "PUT" and not CONTROL:
            with self.link:
                time.sleep(len(self.objects.get(key, b"")) / 2e6)
        return answer


def story():
    bucket = Slow(PORT + 90)
    ENV.update(bucket.env)
    up("shop", "--partitions", 1)
    for player in range(450):
        rows = [{"key": f"{{p{player}}}/{n}", "put": noise(10_000)} for n in range(10)]
        post("update", {"mutations": rows})
    began = time.time()
    run("backup", "--to", "s3://b/shop")
    bases = {os.path.dirname(key) for key in list(bucket.objects) if "/pages/" in key}
    print(text := f"{len(bases)} bases were begun, and `--to` took {time.time() - began:.0f} s")
    return len(bases) > 1 and text


main(story)
