"""A target does not remember its retention. `--to A --retention 30d`, `--stop`, `--to A` goes on
with 7 days.
CASE=move shows the deletion in seconds: the backup visits a target B with a retention of 5 s, and
comes back with `--to A`. A's older epochs are then deleted. CONTROL=1 repeats `--retention 30d`.
"""

import json
import os
import time

from common import CONTROL
from local import DIR, main, run, up


def story():
    up("shop")
    target, is_move = f"{DIR}/a", os.environ.get("CASE") == "move"
    run("put", "{a}/old", "v")
    epoch = json.loads(run("backup", "--to", target, "--retention", "30d", "--json").stdout)[
        "epoch"
    ]
    run("backup", *(["--to", f"{DIR}/b", "--retention", "5s"] if is_move else ["--stop"]))
    again = run("backup", "--to", target, "--json", *["--retention", "30d"] * CONTROL, check=False)
    if again.returncode:
        return None
    retention_s = json.loads(again.stdout)["retention_s"]
    if not is_move:
        return (
            retention_s < 30 * 86400
            and f"a backup that was kept for 30 days goes on with {retention_s / 86400:g}"
        )
    time.sleep(15)
    restored = run("restore", "--from", target, "--dir", f"{DIR}/new", "--at", epoch, check=False)
    return (
        restored.returncode
        and f"20 s into a retention of 30 days: {restored.stderr.splitlines()[-1]}"
    )


main(story)
