"""Restarts of the replicas let a token that is past its quota of receipts leave more.

It leaves receipts until it is refused, and then deletes an absent key under chosen ids until that
is refused too. After a rolling restart, its deletions commit again.
With CONTROL=1 nothing is restarted. It needs `unshare`.
"""

import asyncio
import secrets
import time

from common import CONTROL, conclude, noise, say, word
from harness import RETURNS_THE_ROW
from volumes import Volumes

cluster = Volumes(48, secure=True, settings="checkpoint_interval_s = 1")
assert word(cluster.send("PUT", "/v1/modules/bag", RETURNS_THE_ROW)) == "committed"
assert word(cluster.update([{"key": "{ann}/bag", "put": noise(20_000)}])) == "committed"


async def send_until_refused(path, body, pause):
    link, end, count = await cluster.connect(), time.time() + 60, 0
    while time.time() < end:
        answer = await cluster.post(link, path, body | {"id": secrets.token_hex(8)})
        if word(answer) == "refused:disk_full":
            assert "quota" in str(answer), answer
            return count
        count += word(answer) == "committed"
        await asyncio.sleep(pause)
    raise AssertionError("the machine is too slow to fill the quota")


async def delete():
    body = {"mutations": [{"key": "absent", "delete": True}]}
    await asyncio.sleep(2)
    callers = (send_until_refused("/v1/update", body, 0) for _ in range(30))
    return sum(await asyncio.gather(*callers))


call = {"procedure": "bag.run", "args": ["{ann}/bag"], "reads": ["{ann}/bag"]}
say("calls:", asyncio.run(send_until_refused("/v1/call", call, 0.03)))
while count := asyncio.run(delete()):
    say("deletions:", count)
if not CONTROL:
    cluster.restart_cold()
more = asyncio.run(delete())
conclude(more > 1000, f"the token was refused for its quota, and then left {more} more receipts")
