"""A paused uploader's late write sets an idle partition's progress back, and the cluster is lost.
Until the next promise, only that progress's newest copy tells how far the partition had got. If
that is lost too, a restore exits 0 at an earlier epoch than `--check` had given.

The late write is imitated by putting an earlier progress back.
CONTROL=1 leaves the progress alone.
"""

import json
import shutil
import signal
import time
from pathlib import Path

from common import CONTROL, Cluster, conclude, lockstep, scratch

cluster, vault, early = Cluster(2), Path(scratch()) / "vault", None
assert not cluster.command("backup", "--to", str(vault)).returncode
# A promise is stored every ten seconds, and must not fall between the two progresses.
for _ in range(4):
    stale = (vault / "progress/1").read_bytes()
    time.sleep(3)
    copy = Path(scratch()) / "vault"
    cluster.signal(signal.SIGSTOP, *cluster.names)
    shutil.copytree(vault, copy)
    cluster.signal(signal.SIGCONT, *cluster.names)
    if not CONTROL:
        (copy / "progress/1").write_bytes(stale)
    whole = json.loads(lockstep("backup", "--check", str(copy), "--json").stdout)["last_epoch"]
    copies = [it for it in (copy / "reached").glob("1-*") if not it.suffix]
    newest = max(copies, key=lambda it: it.stat().st_mtime_ns)
    newest.unlink()
    words = ["restore", "--from", str(copy), "--dir", scratch() + "/shop", "--json"]
    restored = lockstep(*words, check=False)
    if not restored.returncode and (epoch := json.loads(restored.stdout)["epoch"]) < whole:
        early = f"a restore exits 0 at epoch {epoch}, where the check had said {whole}"
        break
conclude(early, early or "each restore reached the end, or failed")
