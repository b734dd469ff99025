"""S3 answers with errors after which its documents say to try again, some of them with a status
that otherwise means a refusal. Every third call of the commands and the replicas gets the next of
those, and a conditional write first gets a conflict. No command may fail.

Nor may a name's second write within a second, which Google's store refuses, or an outage of 20 s
that only the replicas meet as they begin. With CONTROL=1, the server gives no errors.
"""

import itertools
import time

from bucket import Bucket
from common import CONTROL, PORT
from local import DIR, ENV, main, rows, run, stop, up

TARGET, CUT = "s3://backups/shop", None


def error(status, code):
    return status, f"<Error><Code>{code}</Code><Message>again</Message></Error>".encode()


ERRORS = [
    error(400, "RequestTimeout"),
    error(409, "OperationAborted"),
    error(429, "TooManyRequests"),
    error(503, "SlowDown"),
    error(400, "IncompleteBody"),
    error(500, "InternalError"),
    error(400, "KMS.ThrottlingException"),
    (502, b"<html>Bad Gateway</html>"),
    CUT,
]


class Fickle(Bucket):
    def __init__(self, port):
        super().__init__(port)
        self.faults = itertools.cycle(it for fault in ERRORS for it in (fault, False, False))
        self.written_at, self.down_until = {}, None

    def around(self, method, key, perform):
        now = time.time()
        if CONTROL:
            return perform()
        if "/progress/" in key and method == "PUT":
            self.down_until = self.down_until or now + 20
            if now < self.down_until:
                return error(503, "SlowDown")
        if method == "PUT" and key == "shop/label":
            if key not in self.written_at:
                self.written_at[key] = 0
                return error(409, "ConditionalRequestConflict")
            if now < self.written_at[key] + 1:
                return error(429, "SlowDown")
            self.written_at[key] = now
            return perform()
        fault = next(self.faults)
        return perform() if fault is False else fault


def story():
    bucket = Fickle(PORT + 90)
    ENV.update(bucket.env)
    shop = up("shop", "--partitions", 1, "--lanes", 1)
    for words in (
        ["put", "early", 1],
        ["backup", "--to", TARGET],
        ["put", "late", 2],
        ["backup", "--stop"],
        ["backup", "--check", TARGET],
        ["restore", "--from", TARGET, "--dir", f"{DIR}/again"],
    ):
        if (done := run(*words, check=False)).returncode:
            return f"{words} failed: {done.stderr.strip()}"
    stop(shop)
    up("again")
    assert rows() == {"early": "1", "late": "2"}


main(story)
