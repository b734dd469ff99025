"""A cluster shrinks from 2 partitions to 1, takes 50 writes that `backup --to` confirms, and grows
to 2 again. The target refuses the new replicas' writes, as if they lacked the credentials or the
mount. A restore should end at the growth. It ends at the old shrink instead, with exit 0, and
`--check` calls that sound.
CASE=pruned lets the retention pass the shrink first: the restore and `--check` then fail outright.
CONTROL=1 leaves the earlier second partition out, and has the same fault.
"""

import json
import os
import time

from bucket import Bucket
from common import CONTROL, PORT
from local import DIR, ENV, main, run, stop, up

TARGET, PRUNED = "s3://backups/shop", os.environ.get("CASE") == "pruned"


class Refusing(Bucket):
    refused = ()

    def around(self, method, key, perform):
        return (
            (403, b"<Error><Code>AccessDenied</Code></Error>")
            if method == "PUT" and key.startswith(self.refused)
            else perform()
        )


def story():
    bucket = Refusing(PORT + 99)
    ENV.update(bucket.env)
    cluster = up("shop", "--partitions", 1)

    def resize(count):
        return run("resize", "--dir", f"{DIR}/shop", "--partitions", count)

    run("backup", "--to", TARGET, *["--retention", "8s"] * PRUNED)
    run("put", "{a}/old", "v")
    if not CONTROL:
        resize(2)
        resize(1)
    time.sleep(25 if PRUNED else 5)
    for number in range(50):
        run("put", f"{{p{number}}}/new", "v")
    print(run("backup", "--to", TARGET, "--retention", "7d").stdout)
    bucket.refused = tuple(
        f"shop/{folder}/1" for folder in ("progress", "changes", "bases", "pages", "gaps")
    )
    resize(2)
    time.sleep(3)
    stop(cluster)
    checked = run("backup", "--check", TARGET, check=False)
    restored = run("restore", "--from", TARGET, "--dir", f"{DIR}/new", "--json", check=False)
    print(checked.stdout, checked.stderr, restored.stdout)
    if restored.returncode:
        return (
            f"`--check` exits {checked.returncode}, and the restore says: "
            f"{restored.stderr.splitlines()[-1]}"
        )
    if (count := json.loads(restored.stdout)["rows"]) != 51:
        return (
            f"`--check` exits {checked.returncode}, and the restore exits 0 with {count} of "
            f"the 51 rows that the backup had confirmed"
        )


main(story)
