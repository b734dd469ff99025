"""A `backup --to` that fails and goes back cuts the earlier target's retention from 30 days to 7.

A target has 30 days. Its backup is stopped, and started again by the command of 0.2.0, which gives
no retention, so the plan leaves it to the target. Then `--to` names a bucket that the replicas
cannot use. It goes back to the first target, with the 7 days that the configuration shows as a
chosen retention. Pruning follows that. CONTROL=1 leaves the failed move out.
"""

import json
import subprocess

from bucket import Bucket
from common import CONTROL, PORT, old
from local import DIR, ENV, main, run, up

TARGET = f"{DIR}/backup"


def story():
    bucket = Bucket(PORT + 90)
    ENV.update(bucket.env, AWS_ENDPOINT_URL=f"http://127.0.0.1:{PORT + 91}")
    Bucket(PORT + 91).around = lambda *_: (403, b"<Error><Code>AccessDenied</Code></Error>")
    up("shop", "--partitions", 1, "--lanes", 1)
    ENV.update(bucket.env)
    run("put", "a", 1)
    run("backup", "--to", TARGET, "--retention", "30d")
    run("backup", "--stop")
    subprocess.run([old("40f6e8df"), "backup", "--to", TARGET], env=ENV, check=True, timeout=60)
    if not CONTROL:
        failed = run("backup", "--to", "s3://b/shop", check=False)
        assert "the backup was not started" in failed.stderr, failed.stderr
    run("backup", "--stop")
    days = json.loads(run("backup", "--to", TARGET, "--json").stdout)["retention_s"] / 86400
    return days != 30 and f"the target's retention of 30 days has become {days:g}"


main(story)
