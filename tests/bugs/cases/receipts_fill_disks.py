"""An application's token fills a partition's disks with receipts, which stops others' writes.

The token may call one procedure, which returns a row and writes nothing. It gives each call a
chosen id, so each result is kept for ever. Each replica has a disk of 128 MiB. Once the calls are
refused, the token is revoked, and another token writes for 20 s. CONTROL=1 sends no ids.
"""

import asyncio
import time
from collections import Counter

from common import CONTROL, conclude, noise, say, word
from harness import RETURNS_THE_ROW
from volumes import Volumes

cluster = Volumes(128, secure=True, settings="checkpoint_interval_s = 1")
assert word(cluster.send("PUT", "/v1/modules/bag", RETURNS_THE_ROW)) == "committed"
assert word(cluster.update([{"key": "{ann}/bag", "put": noise(4000)}])) == "committed"
game = cluster.grant("game", "application", ["bag.run"])
answers, end = Counter(), time.time() + 60


async def caller(number):
    link = await cluster.connect()
    body = {"procedure": "bag.run", "args": ["{ann}/bag"], "reads": ["{ann}/bag"]}
    for count in range(1500):
        if answers["refused:disk_full"] > 1000 or time.time() > end:
            break
        chosen = {} if CONTROL else {"id": f"{{ann}}{number}-{count}"}
        answer = word(await cluster.post(link, "/v1/call", body | chosen, game))
        answers[answer] += 1
        if answer != "committed":
            await asyncio.sleep(0.2)


async def load():
    await asyncio.gather(*map(caller, range(30)))


asyncio.run(load())
say(dict(answers), "MiB used:", cluster.used_mib())
assert answers["committed"] > 1000
assert "tokens" in cluster.send("DELETE", "/v1/tokens/game")
writes = Counter()
for number in range(20):
    time.sleep(1)
    writes[last := cluster.pay(f"player{number}")] += 1
conclude(last == "refused:disk_full", f"another token's writes got {dict(writes)}")
