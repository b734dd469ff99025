"""`migrate` writes a secure cluster's new secret where every user of the machine can read it.

The nodes' folders are closed only when the nodes next start, and the secret then stays in use.
It judges by modes. CONTROL=1 looks only after that start.
"""

import os
from pathlib import Path

from common import BINARY, CONTROL, conclude, lockstep, old
from upped import Up

os.umask(0o022)
OLD = old("a27f4ec4")
c = Up("--partitions", 1, "--lanes", 1, "--secure", program=OLD)
c.stop()
lockstep("migrate", "--dir", c.dir, "--old", OLD)
c.program = BINARY
assert not CONTROL or c.up(), c.said()
readable = [
    file.parent.name
    for file in sorted(Path(c.dir).glob("*/founding"))
    if file.stat().st_mode & 0o004 and all(it.stat().st_mode & 0o001 for it in file.parents[:2])
]
conclude(readable, f"anyone can read the file `founding` of {readable}")
