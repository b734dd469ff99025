"""A shop has had no writes for ten seconds. `backup --check` says that the backup reaches an
epoch of just now. A restore to the backup's end, a later epoch, then gives that epoch a time from
before the quiet spell, in its text and in `--json`. So on a quiet cluster a drill seems to show
that the backup is hours or days behind.

CONTROL=1 writes just before the check.
"""

import json
import time
from datetime import datetime

from common import CONTROL
from local import DIR, main, run, up


def story():
    up("shop", "--memory-mb", 512)
    run("backup", "--to", DIR + "/backup")
    run("put", "{ann}/coins", 100)
    time.sleep(10)
    CONTROL and run("put", "{ann}/coins", 101)
    run("backup", "--stop")
    span = json.loads(run("backup", "--check", DIR + "/backup", "--json").stdout)["spans"][-1]
    done = json.loads(
        run("restore", "--from", DIR + "/backup", "--dir", DIR + "/drill", "--json").stdout
    )
    print("check:", span, "\nrestore:", done)
    assert done["epoch"] >= span["last_epoch"]
    early = (
        datetime.fromisoformat(span["last_time"]) - datetime.fromisoformat(done["time"])
    ).total_seconds()
    if early > 7:
        return f"`--check` ends at {span['last_time']}, and `restore` at {done['time']}"


main(story)
