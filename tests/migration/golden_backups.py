"""Writes golden backups with a gap, a partition that joined again, and a start that was pruned.

Usage: PYTHONPATH=tests/end-to-end python3 tests/migration/golden_backups.py PROGRAM

Run it once for each release, with that release's program. `known.json` gives each backup's points
that the release confirmed, by epoch and by time, with the rows at each.
"""

import json
import sys
import tarfile
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path

from cluster import ROOT, Cluster, Json, eventually, running


def confirm(cluster: Cluster, vault: Path, word: str) -> Json:
    for number in range(8):
        cluster.run("put", f"{{p{number}}}/{word}", word)
        cluster.run("put", f"{{p{number}}}/last", word)
    time.sleep(0.3)
    moment = datetime.now(UTC).isoformat()
    time.sleep(0.3)
    cluster.run("put", "{p0}/last", word)
    epoch = json.loads(cluster.run("backup", "--to", str(vault), "--json"))["epoch"]
    rows_hash = json.loads(cluster.run("verify", "--json"))["rows_hash"]
    return {"epoch": epoch, "time": moment, "rows_hash": rows_hash}


def gap(cluster: Cluster, vault: Path) -> list[Json]:
    before = confirm(cluster, vault, "before")
    cluster.run("backup", "--stop")
    cluster.run("put", "between", "1")
    cluster.run("backup", "--to", str(vault))
    return [before, confirm(cluster, vault, "after")]


def rejoined(cluster: Cluster, vault: Path) -> list[Json]:
    points = [confirm(cluster, vault, "first")]
    for count in "12":
        cluster.run("resize", "--dir", str(cluster.folder), "--partitions", count)
        points.append(confirm(cluster, vault, f"on-{count}"))
    return points


def pruned(cluster: Cluster, vault: Path) -> list[Json]:
    confirm(cluster, vault, "old")
    old = [*vault.glob("bases/*/*"), *vault.glob("changes/*/*/*")]
    cluster.run("backup", "--to", str(vault), "--retention", "4s")
    eventually(lambda: not any(path.exists() for path in old))
    cluster.run("backup", "--to", str(vault), "--retention", "1h")
    return [confirm(cluster, vault, word) for word in ("kept", "new")]


def write(program: Path, story: Callable[[Cluster, Path], list[Json]]) -> None:
    with running("--partitions", "2", "--lanes", "1", program=program) as cluster:
        vault = cluster.folder.with_name("vault")
        cluster.run("backup", "--to", str(vault))
        known = vault.with_name("known.json")
        known.write_text(json.dumps(story(cluster, vault)))
        cluster.run("backup", "--stop")
        time.sleep(1)
        version = cluster.run("--version").split()[1].partition("+")[0]
        name = f"backup-{version}-{story.__name__}.tar.gz"
        with tarfile.open(ROOT / "tests/migration/golden" / name, "w:gz") as archive:
            for path in (vault, known):
                archive.add(path, arcname=path.name)


if __name__ == "__main__":
    for each in (gap, rejoined, pruned):
        write(Path(sys.argv[1]), each)
