"""A bucket takes writes but no deletions, so each partition leaves more objects every second.

`backup --to` must refuse it, also if only the replicas lack the right. If deletions fail later,
status must say so, and the backup must restore beside the names that 200 partitions would leave in
70 minutes. The server has no multi-object delete. With CONTROL=1, it takes all deletions.
"""

import json

from bucket import Bucket
from common import CONTROL, PORT, until
from local import DIR, ENV, main, rows, run, stop, up

TARGET, FOLDER, LEFT = "s3://backups/shop", "shop/reached/", 200 * 70 * 60
ENTRY = (
    f"<Contents><Key>{FOLDER}0-0-0-0-0-{{:035}}</Key>"
    "<LastModified>2027-01-01T00:00:00.000Z</LastModified>"
    "<ETag>&quot;0123456789abcdef0123456789abcdef&quot;</ETag>"
    "<ChecksumAlgorithm>CRC64NVME</ChecksumAlgorithm><ChecksumType>FULL_OBJECT</ChecksumType>"
    "<Size>300</Size><StorageClass>STANDARD</StorageClass></Contents>"
)
DENIED = 403, b"<Error><Code>AccessDenied</Code></Error>"


class Keeping(Bucket):
    """It answers so when it is asked to delete a key that has `kept` in it."""

    kept, answer, is_old = None, DENIED, False

    def around(self, method, key, perform):
        if CONTROL or method not in ("POST", "DELETE"):
            return perform()
        if method == "POST":
            return 501, b"<Error><Code>NotImplemented</Code></Error>"
        return self.answer if self.kept and self.kept in key else perform()

    def listing(self, prefix, after):
        if not self.is_old or prefix != FOLDER or after.startswith(FOLDER):
            return super().listing(prefix, after)
        first = int(after or 0)
        return (
            f"<ListBucketResult>{''.join(map(ENTRY.format, range(first, first + 1000)))}"
            "<IsTruncated>true</IsTruncated><NextContinuationToken>"
            f"{first + 1000 if first + 1000 < LEFT else FOLDER}"
            "</NextContinuationToken></ListBucketResult>"
        ).encode()


def backup():
    return json.loads(run("status", "--json", check=False).stdout)["overview"]["backup"]


def story():
    bucket = Keeping(PORT + 90)
    ENV.update(bucket.env)
    shop = up("shop", "--partitions", 1, "--lanes", 1)
    run("put", "coins", 100)
    for refusal in [("shop/", DENIED), ("shop/", (204, b"")), (FOLDER, DENIED)] * (not CONTROL):
        bucket.kept, bucket.answer = refusal
        started = run("backup", "--to", TARGET, check=False)
        if not started.returncode or "cannot delete" not in started.stderr:
            return f"with {refusal}, `--to` exits {started.returncode}: {started.stderr}"
        assert until(lambda: not backup(), 20)

    bucket.kept = None
    run("backup", "--to", TARGET)
    for answer in [DENIED, (503, b"")] * (not CONTROL):
        bucket.kept, bucket.answer = "shop/", answer
        if not until(lambda: backup()["failing"], 30):
            return f"while deletions get {answer}, status gives {backup()}"
        bucket.kept = None
        assert until(lambda: not backup()["failing"], 30)
    stop(shop)

    bucket.is_old = not CONTROL
    run("restore", "--from", TARGET, "--dir", f"{DIR}/again")
    up("again")
    assert rows() == {"coins": "100"}


main(story)
