"""Once untrimmed epochs have filled their share, the log's time stands still, and the clients must still send their writes.

Lane 3 and both its deputies are down, as in untrimmed_epochs_memory.py. A write must reach a sequencer, and get its answer.
If none tells the time, it waits out its timeout unsent, and so does an administrator's roll-back.
"""
from order_tools import *

cluster = Tuned({"memory_mb": 512, "epoch_interval_ms": 1}, partitions=6, lanes=6)
cluster.kill(*(f"seq-{lane}-{zone}" for lane in (3, 4, 5) for zone in range(3)))
live, tags = ["seq-1-0", "seq-1-1", "seq-1-2"], tags_on(1, 6, 50)
reads = Stream(cluster, 1100, lambda number: ("/v1/read", {"keys": ["{%s}" % tags[number % 50]]}), nodes=live)
began = time.time()
while reads.between(time.time() - 10).answers["refused:overloaded"] < 5000:
    assert time.time() - began < 600, "the share did not fill"
    time.sleep(2)
reads.stop()
time.sleep(10)
epoch = status(cluster, live[0])["epoch"]
time.sleep(7)
assert status(cluster, live[0])["epoch"] == epoch, "epochs were still cut"

endpoint = f"127.0.0.1:{cluster.ports[live[0]]}"
put = subprocess.run([BINARY, "put", "{%s}" % tags[0], "1", "--json", "--endpoint", endpoint], capture_output=True, text=True)
conclude("unreachable" in put.stdout + put.stderr, f"a write got {put.stdout.strip()} {put.stderr.strip()}")
