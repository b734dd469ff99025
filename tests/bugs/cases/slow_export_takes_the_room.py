"""An export that is read slowly keeps overwritten rows on the disks, until writes get `overloaded`.

Each replica has 80 MB of rows on a volume of 256 MiB. An export writes into a pipe that is hardly
read, while the rows are overwritten for 40 s. With CONTROL=1 there is no export. It needs
`unshare`.
"""

import atexit
import random
import subprocess
import time
from collections import Counter

from common import BINARY, CONTROL, PORT, conclude, noise, word
from volumes import Volumes

PLAYERS = 160
cluster, value, answers = Volumes(256), noise(50_000), Counter()


def save(player):
    rows = [{"key": f"{{p{player}}}/{row}", "put": value} for row in range(10)]
    return word(cluster.update(rows, timeout_ms=5000))


for player in range(PLAYERS):
    assert any(save(player) == "committed" for _ in range(20))
if not CONTROL:
    command = [BINARY, "export", "--endpoint", f"127.0.0.1:{PORT}"]
    export = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    atexit.register(export.kill)
end = time.time() + 40
while time.time() < end:
    if not CONTROL:
        export.stdout.read(20_000)
    answers[save(random.randrange(PLAYERS))] += 1
conclude(
    set(answers) != {"committed"},
    f"overwrites got {dict(answers)}. Stopped: {sorted(cluster.exited())}",
)
