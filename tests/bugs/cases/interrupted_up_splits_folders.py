"""A Ctrl-C while `up --port` starts, and then another port, leave a cluster that never serves.

Each node records the move when it first starts. Those that had started have then moved twice, and
the others once, so they take each other for copies. CONTROL=1 lets the first move finish.
"""

import signal
import subprocess
from pathlib import Path

from common import BINARY, CONTROL, PORT, conclude
from upped import Up

c = Up("--partitions", 2)
assert c.run("put", "{ann}/coins", 7).returncode == 0
c.stop()

record = Path(c.dir, "seq-0-0/membership")
before = record.read_bytes()
command = [BINARY, "up", "--dir", c.dir, "--port", str(PORT + 40)]
second = subprocess.Popen(command, stdout=subprocess.PIPE)
c.others.append(second)
if CONTROL:
    assert second.stdout.readline().startswith(b"ready")
while record.read_bytes() == before:
    assert second.poll() is None
second.send_signal(signal.SIGINT)
second.wait()
conclude(not c.up("--port", PORT + 60), f"`up` says: {c.said()[-100:]}")
