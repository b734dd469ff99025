"""A lane whose last entry is damaged on every holder stays down, and no node names the damage.

The power fails after a large write. That write is then blank in each log that has it, of the lane's
members and of its deputies. All nodes return. With CONTROL=1 the lane's members are spared.
"""

import time
from pathlib import Path

from common import CONTROL, Cluster, conclude, noise, until, word
from harness import tag_on

cluster = Cluster(partitions=9, lanes=9, settings="checkpoint_interval_s = 600")
time.sleep(3)
key, value = f"{{{tag_on(6, 9)}}}/save", noise(20_000)
body = {"mutations": [{"key": key, "put": value}], "timeout_ms": 10_000}
assert until(lambda: word(cluster.send("POST", "/v1/update", body, "seq-6-0")) == "committed", 30)
cluster.kill(*cluster.names)
cluster.forget_notes(*cluster.sequencers)
for path in Path(cluster.dir).glob("seq-*/data/*.log"):
    log, part = path.read_bytes(), value[:30].encode()
    if part in log and not (CONTROL and "seq-6" in str(path)):
        path.write_bytes(log.replace(part, bytes(30)))
cluster.start(*cluster.names)


def reads():
    answer = cluster.send("POST", "/v1/read", {"keys": [key], "timeout_ms": 1000})
    return word(answer) == "committed" and value in str(answer)


serves = until(reads, 20)
notes = [cluster.notes(name) for name in cluster.sequencers]
said = str(notes) + "".join(map(cluster.log, cluster.sequencers))
recovery = cluster.command("recover")
verdict = (recovery.stdout + recovery.stderr).decode()
is_named = "damage" in said and all(it in verdict for it in ["damaged", "seq-6-0", "lane 6"])
assert not serves or not recovery.returncode, verdict
conclude(not (serves or is_named), f"it serves: {serves}; damage is named: {is_named}. {verdict}")
