"""`recover` declares a lane's last entry lost, while deputies that are only late still have it.

After a power cut the entry is damaged on the lane's three members. The runbook then says to restore
from the backup, but with the deputies the write is read again. CONTROL=1 starts them at once.
"""

import time
from pathlib import Path

from common import CONTROL, Cluster, conclude, noise, say, until, word
from harness import tag_on

cluster = Cluster(partitions=9, lanes=9, settings="checkpoint_interval_s = 600")
time.sleep(3)
key, value = f"{{{tag_on(6, 9)}}}/save", noise(20_000)
body = {"mutations": [{"key": key, "put": value}], "timeout_ms": 10_000}
assert until(lambda: word(cluster.send("POST", "/v1/update", body, "seq-6-0")) == "committed", 30)
cluster.kill(*cluster.names)
cluster.forget_notes(*cluster.sequencers)
late = set()
for path in Path(cluster.dir).glob("seq-*/data/*.log"):
    log, part, name = path.read_bytes(), value[:30].encode(), path.parts[-3]
    if part in log and name.startswith("seq-6"):
        path.write_bytes(log.replace(part, bytes(30)))
    elif part in log and not CONTROL:
        late.add(name)
cluster.start(*(it for it in cluster.names if it not in late))


def reads():
    answer = cluster.send("POST", "/v1/read", {"keys": [key], "timeout_ms": 1000})
    return word(answer) == "committed" and value in str(answer)


say("without", sorted(late), "it serves:", until(reads, 12))
done = cluster.command("recover", text=True)
verdict = " ".join((done.stdout + done.stderr).split())
cluster.start(*late)
is_whole = until(reads, 20) and cluster.ready("seq-6-0", "seq-6-1", "seq-6-2", seconds=15)
say("it reads:", reads(), [cluster.notes(f"seq-6-{zone}") for zone in range(3)])
is_named = "deput" in verdict or any(it in verdict for it in late)
conclude(
    reads() and "cannot recover" in verdict and not is_named,
    f"lane back: {is_whole}, the write is read: {reads()}, after: {verdict}",
)
