"""Any local user can take a running sequencer's note from it, with an empty file. It needs root.

The file is named like another user's note, and so long that no mark to void it fits in a name. A
restart of the process beside a dead peer then stops all writes, and `recover` cannot end that.
CONTROL=1 gives the file a short name.
"""

import os
import shutil
import subprocess

from common import BINARY, CONTROL, Cluster, conclude, say, until

SERVICE, STRANGER = 64001, 64002
cluster, name = Cluster(), "seq-0-1"
program = shutil.copy(BINARY, cluster.dir)
os.chmod(cluster.dir, 0o755)


def start():
    log, words = open(f"{cluster.dir}/{name}.log", "a"), ["--name", name, "--dir", cluster.dir]
    cluster.processes[name] = subprocess.Popen(
        [program, "node", *words], user=SERVICE, stdout=log, stderr=log
    )


def serves():
    return until(lambda: cluster.pay("ann") == "committed", 8)


cluster.kill(name)
cluster.forget_notes(name)
subprocess.run(["chown", "-R", str(SERVICE), f"{cluster.dir}/{name}"], check=True)
start()
assert not cluster.command("status", "--wait", "30").returncode
file = f"lockstep-{cluster.id}-{name}.user-1".ljust(0 if CONTROL else 250, "1")
subprocess.run(["touch", f"/dev/shm/{file}"], user=STRANGER, check=True)
cluster.kill("seq-0-2")
assert serves()
cluster.kill(name)
start()
if serves():
    conclude(False, "it serves after the restart")
done = cluster.command("recover", "--accept-data-loss", "--timeout", "5", text=True)
say(done.stdout, done.stderr, cluster.log(name)[-200:])
conclude(True, f"no write after the restart. After `recover` it serves: {serves()}")
