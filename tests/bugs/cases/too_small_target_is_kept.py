"""A running backup is moved to a target whose quota is too small for a base. `--to` should say why
and go back to the earlier target. It waits in silence for ever, and neither target can restore what
is committed from then on.
CONTROL=1 has a quota that takes only the label, which `--to` does notice.
"""

import threading
import time

from bucket import Bucket
from common import CONTROL, PORT
from local import DIR, ENV, main, run, send, spawn, up

OLD, NEW = "s3://backups/old", "s3://backups/new"


class Small(Bucket):
    def around(self, method, key, perform):
        is_full = key.startswith("new/") and key != "new/label" and (CONTROL or "/pages/" in key)
        return (
            (403, b"<Error><Code>QuotaExceeded</Code></Error>")
            if method == "PUT" and is_full
            else perform()
        )


def write():
    while True:
        send("POST", "/v1/update", {"mutations": [{"key": "{a}/n", "add": 1}]})
        time.sleep(0.2)


def story():
    ENV.update(Small(PORT + 99).env)
    up("shop")
    threading.Thread(target=write, daemon=True).start()
    run("backup", "--to", OLD)
    command, end = spawn("backup", "--to", NEW, out=open(f"{DIR}/said", "w")), time.time() + 150
    while command.poll() is None and time.time() < end:
        time.sleep(1)
    print(command.poll(), open(f"{DIR}/said").readlines()[-1])
    if OLD not in run("config").stdout:
        return (
            f"after 150 s, `--to` has {'ended' if command.poll() else 'not ended'}, and the "
            f"earlier target gets no uploads"
        )


main(story)
