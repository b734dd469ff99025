"""Two flipped bits, in different rows of two replicas, cost a partition all three of its stores.

Replica 0 is away for a while, with a sound disk. Meanwhile one bit flips in a cold row of replica
1, and one in another row of replica 2. Nothing reads those rows, so nothing notices. Replica 0
returns, and gives up its checkpoint to fetch a sibling's. That donor reads its bad block and sets
its whole store aside, and then so does the other. Every row had two sound copies. All settings are
the defaults. With CONTROL=1 only replica 1 is damaged.
"""

import glob
import time

from common import CONTROL, Cluster, conclude, noise, say, word

cluster = Cluster()
values = {f"{{p{player}}}/save": noise(2000) for player in range(2000)}


def commit(rows):
    return any(
        word(cluster.update([{"key": k, "put": v} for k, v in rows])) == "committed"
        for _ in range(20)
    )


assert commit(values.items())
cluster.restart_cold()
cluster.kill("rep-0-0")


# The siblings and the log keep what it misses only for so long.
def epoch():
    return cluster.update([{"key": "{ann}/coins", "add": 1}]).get("position", {}).get("epoch", 0)


left = max(epoch() for _ in range(5))
while epoch() < left + 7500:
    pass


def flip(name, key):
    for path in glob.glob(f"{cluster.dir}/{name}/data/*.*"):
        with open(path, "r+b") as file:
            if (at := file.read().find(values[key].encode())) >= 0:
                file.seek(at)
                return file.write(bytes([ord(values[key][0]) ^ 1]))
    raise Exception("the row is not on disk")


flip("rep-0-1", "{p1}/save")
if not CONTROL:
    flip("rep-0-2", "{p2}/save")
cluster.start("rep-0-0")
time.sleep(10)
cluster.ready(*cluster.replicas, seconds=50)
answer = cluster.send("POST", "/v1/read", {"keys": ["{p3}/save"], "timeout_ms": 3000})
for name in cluster.replicas:
    say(
        name,
        cluster.notes(name),
        [
            line[28:]
            for line in cluster.log(name).split("\n")
            if "ERROR" in line or "fetching" in line
        ],
    )
conclude(word(answer) != "committed", f"a read of an undamaged row is {word(answer)}")
