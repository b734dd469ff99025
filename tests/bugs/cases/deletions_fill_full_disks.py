"""Small deletions under chosen ids fill a full partition's disks to the last byte. All three
replicas stop, and cannot start again.

Each replica has a volume of 96 MiB, and all settings are the defaults. Rows are written until the
partition answers `disk_full`. A client then goes on redeeming vouchers: each request checks that
one key exists and deletes it, under an id of its own. `disk_full` lets every update through that
only deletes, but each leaves a receipt for ever, even if it aborts. With CONTROL=1 the request
marks the voucher as used instead of deleting it, and is refused. It needs `unshare`.
"""

import asyncio
import secrets
import time
from collections import Counter

from common import CONTROL, conclude, noise, say, word
from volumes import Volumes

cluster, answers = Volumes(96), Counter()
players = refusals = 0
while refusals < 12:
    answer = word(
        cluster.update([{"key": f"{{p{players}}}/{row}", "put": noise(2000)} for row in range(50)])
    )
    players, refusals = players + 1, refusals + 1 if answer == "refused:disk_full" else 0
    time.sleep(0.25 * bool(refusals))
    assert players < 5000 and not cluster.exited(), "the partition did not refuse cleanly"
say(f"the partition refuses writes as disk_full; MiB in use: {cluster.used_mib()}")
end = time.time() + (45 if CONTROL else 130)


async def redeem(player):
    link = await cluster.connect()
    while time.time() < end and len(cluster.exited()) < 3:
        key = f"{{p{player}}}/voucher/{secrets.token_hex(32)}"
        body = {
            "id": f"{{p{player}}}{secrets.token_hex(8)}",
            "checks": [{"key": key, "exists": True}],
            "timeout_ms": 2000,
            "mutations": [{"key": key, "put": "used"} if CONTROL else {"key": key, "delete": True}],
        }
        answers[word(await cluster.post(link, "/v1/update", body))] += 1


async def load():
    await asyncio.gather(*map(redeem, range(100)))


asyncio.run(load())
stopped = cluster.exited()
say(
    dict(answers),
    f"MiB in use: {cluster.used_mib()}",
    [words.strip().split("\n")[-1] for words in stopped.values()][:1],
)
cluster.start(*stopped)
time.sleep(10)
read = word(cluster.send("POST", "/v1/read", {"keys": ["{p0}/0"], "timeout_ms": 2000}))
conclude(
    bool(stopped),
    f"{len(stopped)} of 3 replicas stopped, and {len(cluster.exited())} again after a restart. "
    f"A read is {read}",
)
