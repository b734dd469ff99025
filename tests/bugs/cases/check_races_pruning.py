"""`backup --check` runs beside the live cluster, as the runbook asks, over a slow link. The cluster
prunes meanwhile, and the check reports a sound backup as incomplete. CONTROL=1 has a long
retention, so that nothing is pruned.
"""

import threading
import time

from bucket import Bucket
from common import CONTROL, PORT
from local import ENV, main, run, send, up

TARGET = "s3://backups/shop"


class Slow(Bucket):
    def around(self, method, key, perform):
        time.sleep(0.1)
        return perform()


def write():
    while True:
        send(
            "POST",
            "/v1/update",
            {"mutations": [{"key": f"{{p{it}}}/coins", "add": 1} for it in range(8)]},
        )
        time.sleep(0.1)


def story():
    bucket, slow = Bucket(PORT + 99), Slow(PORT + 98)
    slow.objects = bucket.objects
    ENV.update(bucket.env)
    up("shop", "--partitions", 2, "--lanes", 1)
    threading.Thread(target=write, daemon=True).start()
    run("backup", "--to", TARGET, "--retention", "7d" if CONTROL else "12s")
    ENV.update(slow.env)
    checks, end = [], time.time() + 100
    while time.time() < end:
        checks.append(run("backup", "--check", TARGET, check=False))
    failed = [it.stderr.splitlines()[-1] for it in checks if it.returncode]
    print(*failed, sep="\n")
    run("backup", "--stop")
    run("backup", "--check", TARGET)
    return (
        failed
        and f"{len(failed)} of {len(checks)} checks of a sound backup failed, as with: {failed[0]}"
    )


main(story)
