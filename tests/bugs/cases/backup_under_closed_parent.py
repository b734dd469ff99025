"""`backup --to` refuses a sound folder whose parent the operator may enter but not list.

Root makes the target for the nodes' user, as docs/backup.md says, in a folder of mode 711 that also
holds others' backups. The command syncs the parent even though it has created nothing there, and
cannot open it. CONTROL=1 gives the parent mode 755. It must run as root, to take an unused user id.
"""

import atexit
import os
import shutil
import subprocess

from common import BINARY, CONTROL, PORT, until
from local import DIR, ENV, main, send, stop

USER, TARGET = 61001, f"{DIR}/backups/shop"


def start(*arguments, **more):
    command = [f"{DIR}/lockstep", *map(str, arguments)]
    return subprocess.Popen(command, user=USER, group=USER, env=ENV, cwd=DIR, text=True, **more)


def story():
    os.chmod(DIR, 0o755)
    shutil.copy(BINARY, f"{DIR}/lockstep")
    for folder in f"{DIR}/shop", TARGET:
        os.makedirs(folder)
        os.chown(folder, USER, USER)
    os.chmod(f"{DIR}/backups", 0o755 if CONTROL else 0o711)
    flags = ["--dir", "shop", "--port", PORT, "--partitions", 1, "--lanes", 1]
    atexit.register(stop, start("up", *flags, stdout=subprocess.DEVNULL))
    assert until(lambda: send("PUT", "/v1/keys/a", b"v")["status"] == "committed", 60)
    command = start("backup", "--to", TARGET, stderr=subprocess.PIPE)
    said = command.communicate()[1].strip()
    return command.returncode and f"`backup --to` exits {command.returncode}: {said}"


main(story)
