"""A backup gets a gap after its bucket refused writes, though two replicas have all the changes.

Zone 1 keeps a shorter change log than the others, as it would on smaller disks. The bucket refuses
writes for 35 s, and still answers reads. When it takes them again, a replica of zone 1 declares a
gap at once, without giving its siblings their turn. No epoch of the outage can then be restored,
though the feed still gives every one. With CONTROL=1 the bucket refuses reads as well.
"""

import json
import os
import signal
import time

from bucket import Bucket
from common import CONTROL, PORT, conclude, noise, until
from hosts import Hosts, ask

TARGET, PARTITIONS = "s3://backups/shop", 4


class Refusing(Bucket):
    is_refusing = False

    def around(self, method, key, perform):
        if self.is_refusing and (method == "PUT" or CONTROL):
            return 403, b"<Error><Code>QuotaExceeded</Code></Error>"
        return perform()


bucket = Refusing(PORT + 90)
os.environ.update(bucket.env)
c = Hosts(PARTITIONS, 1)
small = [f"rep-{partition}-1" for partition in range(PARTITIONS)]
c.kill(*small, how=signal.SIGTERM)
c.file = c.file.replace("[settings]\n", "[settings]\nchange_log_mb = 1\n")
for name in small:
    c.give_file(name)
c.start(*small)
assert not c.run("status", "--wait").returncode
assert not c.run("backup", "--to", TARGET).returncode

bucket.is_refusing, epochs = True, []
time.sleep(1)
for n in range(250):
    body = {"mutations": [{"key": f"k{n}", "put": noise(60_000)}]}
    epochs.append(ask(PORT, "/v1/update", body, patience=20)["position"]["epoch"])
time.sleep(35)
bucket.is_refusing = False
time.sleep(5)
assert until(lambda: not c.run("backup", "--to", TARGET).returncode, 60)

feed = c.run("changes", "--json", "--from", f"{epochs[0]}.0", "--to", f"{epochs[-1] + 1}.0")
assert feed.stdout.count('"after"') == len(epochs), feed.stdout[-300:]
check = c.run("backup", "--check", TARGET, "--json").stdout
found = json.loads(next(it for it in check.splitlines() if it.startswith("{")))
spans = [(it["first_epoch"], it["last_epoch"]) for it in found["spans"]]
lost = [it for it in epochs if not any(first <= it <= last for first, last in spans)]
conclude(lost, f"{len(lost)} of {len(epochs)} writes' epochs cannot be restored: spans {spans}")
