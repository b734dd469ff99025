"""An operator rehearses the upgrade on a copy of a 0.2.0 cluster, at new addresses, and starts the
copy before the original. docs/backup.md says that the copy's backup fails until `--to` is repeated.
Instead it uploads into production's target: production's backup fails for good, and a restore exits
0 with the drill's rows. CONTROL=1 runs production with the new program too.
CASE=moved has no drill: production moved under 0.2.0, and its backup must outlast the upgrade.
"""

import os
import shutil
import sys
import time

import local
from common import BINARY, CONTROL, PORT, old
from local import DIR, main, rows, run, send, stop, up

TARGET = f"{DIR}/backup"
RELEASED = sys.argv[3] if len(sys.argv) > 3 else old("40f6e8df")


def production(*flags, port=PORT):
    local.BINARY = BINARY if CONTROL else RELEASED
    process = up("shop", *flags, port=port)
    local.BINARY = BINARY
    return process


def story():
    original = production("--partitions", 2, "--lanes", 1)
    run("put", "price", "real")
    run("backup", "--to", TARGET)
    stop(original)
    shutil.copytree(f"{DIR}/shop", f"{DIR}/drill")
    drill = up("drill", port=PORT + 50)
    assert send("PUT", "/v1/keys/price", b"drill", PORT + 50)["status"] == "committed"
    time.sleep(5)
    stop(drill)
    original = production()
    time.sleep(10)
    print(run("status", check=False).stdout)
    stop(original)
    run("restore", "--from", TARGET, "--dir", f"{DIR}/new")
    up("new")
    return rows() != {"price": "real"} and f"production's backup restores to {rows()}"


def moved():
    original = production("--partitions", 2, "--lanes", 1, port=PORT + 50)
    stop(original)
    original = production()
    run("backup", "--to", TARGET)
    stop(original)
    up("shop")
    run("put", "price", "real")
    stopped = run("backup", "--stop", check=False)
    return stopped.returncode and stopped.stderr


main(moved if os.environ.get("CASE") == "moved" else story)
