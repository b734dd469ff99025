"""One manifest is deleted from a backup that was once stopped and started. `--check` calls the
backup sound, and `restore` exits 0 with the rows from before the stop: all later rows are missing,
and nothing names the lost object.
CASE=oldest deletes the first manifest instead: `--check` calls that sound too. CONTROL=1 deletes
nothing.
"""

import glob
import json
import os

from common import CONTROL
from local import DIR, main, run, stop, up


def story():
    cluster, target = up("shop", "--partitions", 2, "--lanes", 1), f"{DIR}/backup"
    run("backup", "--to", target)
    run("put", "{a}/old", "v")
    run("backup", "--stop")
    run("put", "{a}/between", "v")
    run("backup", "--to", target)
    for number in range(50):
        run("put", f"{{p{number}}}/new", "v")
    run("backup", "--to", target)
    stop(cluster)
    manifests = sorted(
        glob.glob(f"{target}/bases/1/*"), key=lambda it: int(os.path.basename(it).split("-")[0])
    )
    is_oldest = os.environ.get("CASE") == "oldest"
    if not CONTROL:
        os.remove(manifests[0 if is_oldest else -1])
    checked = run("backup", "--check", target, check=False)
    print(checked.stdout, checked.stderr)
    if is_oldest:
        return (
            not CONTROL
            and not checked.returncode
            and "a manifest within the retention is gone, and `--check` exits 0"
        )
    restored = run("restore", "--from", target, "--dir", f"{DIR}/new", "--json", check=False)
    print(restored.stdout, restored.stderr)
    if not restored.returncode and (count := json.loads(restored.stdout)["rows"]) != 52:
        return (
            f"`--check` exits {checked.returncode}, and the restore exits 0 with {count} of 52 rows"
        )


main(story)
