"""A rule that expires a backup's files long after its retention makes the whole backup unusable,
even its last second.

Buckets and volumes often have such a rule. Here the retention is 5 s, and a janitor removes the
files that are over 50 s old, as 70 days would be to the default of 7. The cluster writes all the
while. After 70 s, a restore of the present should succeed.

CONTROL=1 has no janitor. SPARE=label,shapes names what the janitor leaves.
"""

import os
import time
from pathlib import Path

from common import CONTROL
from local import DIR, main, run, up

TARGET, SPARE = Path(DIR, "backup"), os.environ.get("SPARE", "").split(",")


def story():
    up("cluster")
    run("backup", "--to", TARGET, "--retention", "5s")
    removed, end = [], time.time() + 70
    while time.time() < end:
        run("put", "{a}/clock", time.time())
        time.sleep(0.5)
        for folder, _, names in [] if CONTROL else os.walk(TARGET):
            for path in (Path(folder, name) for name in names):
                try:
                    if (
                        path.stat().st_mtime < time.time() - 50
                        and path.relative_to(TARGET).parts[0] not in SPARE
                    ):
                        path.unlink()
                        removed.append(path.relative_to(TARGET).parts[0])
                except FileNotFoundError:
                    pass
    print("expired:", {kind: removed.count(kind) for kind in removed})
    print(
        *(line for line in run("status", check=False).stdout.splitlines() if "backup" in line),
        sep="\n",
    )
    restored = run("restore", "--from", TARGET, "--dir", f"{DIR}/copy", check=False)
    again = run("backup", "--to", TARGET, check=False)
    print(
        f"backup --to again exits {again.returncode}:",
        (again.stdout or again.stderr).strip().splitlines()[-1],
    )
    if restored.returncode:
        return restored.stderr.strip().splitlines()[-1]


main(story)
