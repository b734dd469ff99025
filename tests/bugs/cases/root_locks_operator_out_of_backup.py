"""An operator who is not the nodes' user backs up to a folder, set up as docs/backup.md says. Root
repeats `backup --to` once, to wait for the backup. That rewrites the label, which is then root's,
so the replicas close the folders: the operator's `--check` and `--to` fail from then on.
CONTROL=1 has the operator repeat it. It must run as root, to take two unused user ids.
"""

import atexit
import os
import shutil
import subprocess

from common import BINARY, CONTROL, PORT, until
from local import DIR, ENV, main, send, stop

NODES, OPERATOR, TARGET = 61001, 61002, f"{DIR}/backup"


def start(user, *arguments):
    command = [f"{DIR}/lockstep", *map(str, arguments)]
    return subprocess.Popen(command, user=user, group=user, extra_groups=[], env=ENV, cwd=DIR)


def story():
    os.chmod(DIR, 0o755)
    shutil.copy(BINARY, f"{DIR}/lockstep")
    for folder, owner in ((f"{DIR}/shop", NODES), (TARGET, OPERATOR)):
        os.mkdir(folder)
        os.chown(folder, owner, NODES)
        os.chmod(folder, 0o770)
    atexit.register(stop, start(NODES, "up", "--dir", "shop", "--port", PORT, "--partitions", 1))
    assert until(lambda: send("PUT", "/v1/keys/a", b"v")["status"] == "committed", 60)
    for user in (OPERATOR, OPERATOR if CONTROL else 0):
        assert start(user, "backup", "--to", TARGET).wait() == 0
    if start(OPERATOR, "backup", "--check", TARGET).wait():
        return "the operator who started the backup can no longer read it"


main(story)
