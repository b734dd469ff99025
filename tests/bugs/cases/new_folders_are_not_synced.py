"""`up` and `backup --to` confirm data in folders whose own names have never been synced.

Both create missing folders, and do not sync the folders that hold them. A file system may then lose
the whole cluster, or the whole backup, in a power cut. The script only traces the system calls, for
which it needs `strace`. CONTROL=1 makes the folders beforehand.
"""

import os
import re
import signal
import subprocess
from pathlib import Path

from common import BINARY, CONTROL, PORT, until
from local import DIR, ENV, main, send

TOP = Path(DIR).resolve()


def traced(*words):
    flags = ["-fyA", "--seccomp-bpf", "-e", "trace=fsync", "-o", TOP / "trace"]
    return subprocess.Popen(["strace", *flags, BINARY, *map(str, words)], env=ENV)


def story():
    shop, backup = TOP / "srv/shop", TOP / "mnt/backups/shop"
    for folder in (shop, backup) if CONTROL else (TOP / "srv", TOP / "mnt"):
        folder.mkdir(parents=True)
    made = [it for it in (shop, backup.parent, backup) if not it.exists()]
    cluster = traced("up", "--dir", shop, "--port", PORT)
    try:
        assert until(lambda: send("PUT", "/v1/keys/coins", b"7")["status"] == "committed", 60)
        assert traced("backup", "--to", backup).wait(60) == 0
    finally:
        for child in Path(f"/proc/{cluster.pid}/task/{cluster.pid}/children").read_text().split():
            os.kill(int(child), signal.SIGTERM)
        cluster.wait()
    synced = set(re.findall(r"fsync\(\d+<([^>]*)>", (TOP / "trace").read_text()))
    loose = [str(it.relative_to(TOP)) for it in made if str(it.parent) not in synced]
    return loose and f"folders whose names were never synced: {loose}"


main(story)
