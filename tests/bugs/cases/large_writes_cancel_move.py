"""A slot that gets large transactions cannot be moved.

Two writers each overwrite 31 rows of 256 KiB twice a second, on replicas with 512 MB. The source
keeps each write's old and new value until it has sent them, and one transaction is more than it
may keep. So it cancels every move of the slot. CONTROL=1 writes small values.
"""

import threading

from common import CONTROL, conclude, noise
from harness import tag_on, word
from shaped import Shaped

cluster = Shaped({"memory_mb": 512}, partitions=2)
tag, stop = tag_on(1, 2), threading.Event()


def write(batch, size):
    mutations = [{"key": f"{{{tag}}}/{batch}/{row}", "put": noise(size)} for row in range(31)]
    return word(cluster.send("POST", "/v1/update", {"mutations": mutations}))


def overwrite(batch):
    while not stop.wait(0.5):
        write(batch, 100 if CONTROL else 256 << 10)


for batch in range(12):
    assert any(write(batch, 256 << 10) == "committed" or stop.wait(1) for _ in range(20))
for batch in range(2):
    threading.Thread(target=overwrite, args=[batch], daemon=True).start()
code, said = cluster.run("resize", "--yes", "--partitions", "1")
stop.set()
assert code == 0 or "written faster" in said, said
last = [line for line in said.splitlines() if line.startswith(("error", "done"))]
conclude(code != 0, f"the resize said {last}")
