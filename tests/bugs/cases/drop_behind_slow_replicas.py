"""A drop is mostly refused while three replicas of 36 read their disks slowly, though every
partition keeps two healthy ones.

Twelve partitions, 1 ms between nodes, and a drop of 15,000 claims a second. Three buyers'
partitions each get one replica whose reads are slow, and those three are in different zones. The
drop's own partition is healthy. This is what a large fleet always has: some slow replica in each
zone. The control makes the same three partitions' replicas just as slow, but all in one zone. It
needs a C compiler, about six cores, and a temporary or current folder that is not in memory.
"""

import atexit
import os
import shutil
import signal
import subprocess
import tempfile
import time

from common import CONTROL, conclude
from fleet import Up, drop_host, set_up_failed, share_failed, show, slow_disk

READ_MS = float(os.environ.get("READ_MS", 60))


def in_memory(path):
    return subprocess.check_output(["stat", "-fc", "%T", path], text=True).strip() == "tmpfs"


disk = tempfile.mkdtemp(
    prefix="stress-",
    dir=os.path.abspath(next(it for it in (tempfile.gettempdir(), ".") if not in_memory(it))),
)
atexit.register(shutil.rmtree, disk, ignore_errors=True)
cluster = Up(
    "--partitions", 12, "--lanes", 3, "--epoch-ms", 10, "--delay-ms", os.environ.get("DELAY_MS", 1)
)
environment = slow_disk(cluster, READ_MS)
bench = cluster.bench("--players 600000 --rate 2000 --drop-rate 15000 --drop-bots 0.3 --seconds 32")
host = drop_host(cluster)
# One lane feeds all three, so their zones are three different pipelines, whoever leads.
slow = [f"rep-{(host + 1 + 3 * step) % 12}-{0 if CONTROL else step}" for step in range(3)]
# The restart empties their caches of rows, as a large partition's buyers are not cached either.
cluster.signal(signal.SIGTERM, *slow)
while any(cluster.proc(name, "VmRSS") for name in slow):
    time.sleep(0.05)
for name in slow:
    shutil.move(f"{cluster.dir}/c/{name}", disk)
    os.symlink(f"{disk}/{name}", f"{cluster.dir}/c/{name}")
    cluster.start(name, **environment)
bench.until(8)
if not all(cluster.status(name).get("serving") for name in slow):
    set_up_failed("the restarted replicas do not serve")
open(cluster.dir + "/slow", "w").close()
print(
    f"  the drop is on partition {host}; from second 8 to 28, each read of {slow} takes "
    f"{READ_MS} ms"
)
for second in range(12, 29, 4):
    bench.until(second)

    def lag(names):
        return [int(cluster.metrics(name).get("lag_epochs", -1)) for name in names]

    print(
        f"  {second} s: epochs behind: the slow ones {lag(slow)}, the drop's replicas "
        f"{lag(cluster.named(f'rep-{host}-'))}"
    )
os.remove(cluster.dir + "/slow")
show(result := bench.result())
if share_failed(result, "claim", 5, 6) > 0.02:
    set_up_failed("claims failed before the disks were slow")
failed = share_failed(result, "claim", 8, 27)
conclude(
    failed > 0.05,
    f"{failed:.0%} of the claims failed beside one slow replica on each of three buyers' "
    f"partitions",
)
