"""A write of an idle partition's progress is delayed, and lands after a later one. Epochs that
`--check` had listed then cannot be restored until the next upload. They hold no changes.
CONTROL=1 has no late write.
"""

import json

from bucket import Bucket
from common import CONTROL, PORT, until
from local import ENV, main, run, up

TARGET, PROGRESS = "s3://backups/shop", "shop/progress/0"


class Freezing(Bucket):
    """Once it watches, it takes no writes after the second progress since a promise."""

    versions = None

    def around(self, method, key, perform):
        if method != "PUT" or self.versions is None:
            return perform()
        if len(self.versions) == 2:
            return 403, b"<Error><Code>AccessDenied</Code></Error>"
        answer = perform()
        if key == PROGRESS:
            self.versions = [*self.versions, self.objects[key]]
        elif not key.startswith("shop/reached/"):
            self.versions = []
        return answer


def last_epoch():
    return json.loads(run("backup", "--check", TARGET, "--json").stdout)["last_epoch"]


def story():
    bucket = Freezing(PORT + 99)
    ENV.update(bucket.env)
    up("shop", "--partitions", 1, "--lanes", 1)
    run("backup", "--to", TARGET)
    bucket.versions = []
    assert until(lambda: len(bucket.versions) == 2, 60)
    listed = last_epoch()
    bucket.objects[PROGRESS] = bucket.versions[CONTROL]
    return last_epoch() < listed and f"the backup ended at epoch {listed}, then at {last_epoch()}"


main(story)
