"""After a shrink and one lost object, `backup --to` and `--stop` wait for a partition that is gone.

The object is the removed partition's progress. Its three marks and the promise each have a copy,
and a restore reaches the present. With CONTROL=1 nothing is lost.
"""

import json
import os
import time

from bucket import Bucket
from common import CONTROL, PORT, conclude, lockstep, say, scratch
from hosts import Hosts, ask

TARGET = "s3://backups/shop"

bucket = Bucket(PORT + 90)
os.environ.update(bucket.env)
c = Hosts(2, 1, "memory_mb = 512")
for n in range(20):
    assert c.write(key=f"k{n}") == "committed"
assert not c.run("backup", "--to", TARGET).returncode
c.resize("--partitions", 1)
time.sleep(5)
if not CONTROL:
    del bucket.objects["shop/progress/1"]
paid = ask(PORT, "/v1/update", {"mutations": [{"key": "{ann}/coins", "put": "100"}]})
paid = paid["position"]["epoch"]
again = c.run("backup", "--to", TARGET, seconds=30)
say(c.run("status").stdout.splitlines()[0])
stopped = c.run("backup", "--stop")


def end(*words):
    done = lockstep(*words, "--json", env=bucket.env, check=False)
    found = json.loads(done.stdout) if not done.returncode else {}
    return found.get("last_epoch") or found.get("epoch") or done.stderr.strip()[-90:]


checked = end("backup", "--check", TARGET)
restored = end("restore", "--from", TARGET, "--dir", scratch() + "/shop")
conclude(
    again.returncode or stopped.returncode or isinstance(checked, int) and checked < paid,
    f"Ann was paid in epoch {paid}. The check ends at {checked!r}, and a restore at {restored!r}. "
    f"--to exits {again.returncode}: {again.stdout[-200:]!r}. "
    f"--stop exits {stopped.returncode}: {stopped.stdout[-200:]!r}",
)
