"""A bucket takes half a second for each request, and never fails. `backup --stop` exits with 1,
asks whether partition 0 is down, and says that changes may be missing, although none are. 0.2.0
confirms in about 14 s. CONTROL=1 has no delay.
"""

import time

from bucket import Bucket
from common import CONTROL, PORT
from local import ENV, main, run, up


class Distant(Bucket):
    delay = 0

    def around(self, method, key, perform):
        time.sleep(self.delay)
        return perform()


def story():
    bucket = Distant(PORT + 99)
    ENV.update(bucket.env)
    up("shop", "--partitions", 2, "--lanes", 1)
    run("backup", "--to", "s3://backups/shop")
    bucket.delay = 0 if CONTROL else 0.5
    run("put", "a", "v")
    time.sleep(8)
    stopped = run("backup", "--stop", check=False)
    return "can be restored" not in stopped.stdout and stopped.stderr.splitlines()[-1]


main(story)
