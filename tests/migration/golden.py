"""Writes a golden folder, which `make test` migrates without the old program.

Usage: PYTHONPATH=tests/end-to-end python3 tests/migration/golden.py FORMAT

Run it once for each release, after tools/old-programs. The folder has no logs, so its replicas are
stopped only when they have nothing left to do. It has no certificates either: the test makes some.
"""

import json
import shutil
import signal
import sys
import tarfile
import time

from cluster import ROOT, eventually, has_ended, running
from shop import fill, old_program, stop


def write(format: int) -> None:
    flags = ["--partitions", "2", "--lanes", "1", "--secure"]
    with running(*flags, program=old_program(format)) as cluster:
        known = fill(cluster, format)
        cluster.run("verify")
        time.sleep(1)
        replicas = {name: node for name, node in cluster.nodes.items() if "partition" in node}
        for name in replicas:
            cluster.kill(name, signal.SIGTERM)
        eventually(lambda: all(has_ended(node["pid"]) for node in replicas.values()))
        stop(cluster)

        folder = cluster.folder
        for unneeded in [folder / "certs", folder / "logs", *folder.glob("seq-*/data")]:
            shutil.rmtree(unneeded)
        for log in folder.glob("rep-*/data/LOG*"):
            log.unlink()
        (folder / "known.json").write_text(json.dumps(known))
        path = ROOT / f"tests/migration/golden/format-{format}.tar.gz"
        with tarfile.open(path, "w:gz") as archive:
            archive.add(folder, arcname="shop")


if __name__ == "__main__":
    write(int(sys.argv[1]))
