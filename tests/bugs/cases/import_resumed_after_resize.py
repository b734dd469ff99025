"""An import is interrupted, the cluster gets another partition, and the import is run again.

It says "imported 400,000 rows" and exits 0, but many rows were never loaded: the batches are cut by
the number of partitions, and their ids are not, so new batches pass for old ones that have a
receipt. That depends on where it was interrupted. Other batches are loaded again, over the writes
that were made since.
CONTROL=1 leaves out the resize. BY=restore changes the shape by a backup and a restore instead.
"""

import http.client
import json
import os
import signal
import time

from common import CONTROL, PORT
from local import DIR, main, rows, run, spawn, stop, up

COUNT = 400_000
BEFORE, AFTER = int(os.environ.get("BEFORE", 1)), int(os.environ.get("AFTER", 2))


def has(key):
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=30)
    link.request("POST", "/v1/read", json.dumps({"keys": [key]}))
    return any(row.get("value") for row in json.loads(link.getresponse().read()).get("rows", []))


def story():
    wanted, path = {f"{{p{n}}}/coins": str(n) for n in range(COUNT)}, f"{DIR}/rows.jsonl"
    with open(path, "w") as file:
        file.writelines(json.dumps({"key": k, "value": v}) + "\n" for k, v in wanted.items())
    cluster = up("shop", "--partitions", BEFORE, "--lanes", 1)
    first = spawn("import", path)
    while first.poll() is None and not has(f"{{p{COUNT // 3}}}/coins"):
        time.sleep(0.002)
    first.send_signal(signal.SIGTERM)
    assert first.wait() != 0, "the import ended before it could be interrupted"
    time.sleep(1)
    loaded = list(rows())
    print(f"interrupted with {len(loaded)} of {COUNT} rows loaded")
    for key in loaded[:: len(loaded) // 100]:
        run("put", key, "spent")
        wanted[key] = "spent"
    if CONTROL:
        pass
    elif os.environ.get("BY") == "restore":
        run("backup", "--to", f"{DIR}/backup")
        stop(cluster)
        run(
            "restore",
            "--from",
            f"{DIR}/backup",
            "--dir",
            f"{DIR}/shop2",
            "--partitions",
            AFTER,
            "--lanes",
            1,
        )
        up("shop2")
    else:
        run("resize", "--dir", f"{DIR}/shop", "--partitions", AFTER, "--yes")
    second = run("import", path, check=False)
    print(f"the second import exits {second.returncode}: {second.stdout.strip()}")
    found = rows()
    missing = [key for key in wanted if key not in found]
    undone = [key for key in found if key in wanted and found[key] != wanted[key]]
    assert not (missing and has(missing[0])), "a read disagrees with the export"
    if undone or second.returncode == 0 and missing:
        return (
            f"the import exits {second.returncode}, {len(missing)} of {COUNT} rows are "
            f"missing, and {len(undone)} later writes are undone"
        )


main(story)
