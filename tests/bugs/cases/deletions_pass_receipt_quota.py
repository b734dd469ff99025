"""A token at its quota of receipts fills the disks with the receipts of its deletions.

It leaves receipts until it is refused, which must not read as if the disks were full. It then
deletes an absent key under chosen ids, until that is refused too. Other writes must still commit.
With CONTROL=1 it deletes nothing. It needs `unshare`.
"""

import asyncio
import secrets
import time

from common import CONTROL, conclude, noise, say, until, word
from harness import RETURNS_THE_ROW
from volumes import Volumes

cluster = Volumes(48, secure=True, settings="checkpoint_interval_s = 1")
assert word(cluster.send("PUT", "/v1/modules/bag", RETURNS_THE_ROW)) == "committed"
assert word(cluster.update([{"key": "{ann}/bag", "put": noise(20_000)}])) == "committed"


async def send_until_refused(path, body, pause):
    link, end = await cluster.connect(), time.time() + 120
    while time.time() < end:
        answer = await cluster.post(link, path, body | {"id": secrets.token_hex(8)}, cluster.token)
        if word(answer) == "refused:disk_full":
            return answer
        await asyncio.sleep(pause)
    raise AssertionError("the machine is too slow to fill the quota")


async def delete():
    body = {"mutations": [{"key": "absent", "delete": True}]}
    return await asyncio.gather(*(send_until_refused("/v1/update", body, 0) for _ in range(60)))


call = {"procedure": "bag.run", "args": ["{ann}/bag"], "reads": ["{ann}/bag"]}
refusals = [asyncio.run(send_until_refused("/v1/call", call, 0.03))]
refusals += [] if CONTROL else asyncio.run(delete())[:1]
say(refusals)
pays = until(lambda: cluster.pay("ann") == "committed", 10)
names_quota = all("quota" in str(it) for it in refusals)
conclude(not (pays and names_quota), f"a write commits: {pays}; the quota is named: {names_quota}")
