"""S3 answers "503 SlowDown" for eight seconds while the operator stops the backup, before giving
the cluster up.

`--stop` is to wait up to 20 s for the last changes. It ends at the first call that fails, after
about a second, and stops the replicas' uploads too. So the last confirmed writes never reach the
backup. CONTROL=1 has no errors.
"""

import time

from bucket import Bucket
from common import CONTROL, PORT
from local import DIR, ENV, main, rows, run, stop, up

TARGET, SPAN = "s3://b/shop", 8


def story():
    bucket = Bucket(PORT + 90)
    ENV.update(bucket.env)
    shop = up("shop", "--partitions", 1, "--lanes", 1)
    run("put", "early", 1)
    run("backup", "--to", TARGET)
    until = time.time() + SPAN * (not CONTROL)
    bucket.around = lambda method, key, perform: (
        (503, b"<Error><Code>SlowDown</Code></Error>") if time.time() < until else perform()
    )
    run("put", "last", 1)
    began = time.time()
    stopped = run("backup", "--stop", check=False)
    took = time.time() - began
    print(
        f"--stop exits {stopped.returncode} after {took:.1f} s:",
        stopped.stdout.strip(),
        stopped.stderr.strip(),
    )
    time.sleep(max(0, until - time.time()) + 3)
    stop(shop)
    run("restore", "--from", TARGET, "--dir", f"{DIR}/again")
    up("again")
    if "last" not in rows():
        return (
            f"--stop waited {took:.1f} s of its 20 through {SPAN} s of errors, exited "
            f"{stopped.returncode}, and the backup lacks a confirmed write"
        )


main(story)
