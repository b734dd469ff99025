"""A drop's claims wait 300 ms, or are refused, though their buyers' partition serves.

Two of partition 1's replicas are dead, and so is its lane's sequencer in the third zone. The last
replica is fed by another sequencer, and other trades with it take a few milliseconds. But a gateway
asks it for previews only through the dead one. CONTROL=1 kills another zone's sequencer instead.
"""

import asyncio
import collections
import random
import time

from common import CONTROL, Cluster, conclude, say, word
from harness import tag_on

c = Cluster(2, 2)
DROP, idle = f"{{{tag_on(0, 2)}}}/sold", []


async def pay(payee, answers):
    link = idle.pop() if idle else await c.connect("seq-0-1")
    payer = f"{{b{random.randrange(100_000)}}}/coins"
    mutations = [{"key": payee, "add": 1}, {"key": payer, "add": -1}]
    answer = await c.post(link, "/v1/update", {"mutations": mutations, "timeout_ms": 250})
    answers[word(answer)] += 1
    idle.append(link)


async def load():
    claims, trades, tasks, end = collections.Counter(), collections.Counter(), [], time.time() + 3
    while time.time() < end:
        seller = f"{{s{random.randrange(100_000)}}}/coins"
        tasks += [asyncio.ensure_future(pay(DROP, claims)) for _ in range(3)]
        tasks.append(asyncio.ensure_future(pay(seller, trades)))
        await asyncio.sleep(0.002)
    await asyncio.gather(*tasks)
    say("claims", dict(claims), "other trades", dict(trades))
    return [1 - it["committed"] / it.total() for it in (claims, trades)]


async def story():
    assert max(await load()) < 0.05, "requests failed before the fault"
    c.kill("rep-1-1", "rep-1-2", "seq-1-1" if CONTROL else "seq-1-0")
    await load()
    return await load()


claims, trades = asyncio.run(story())
assert trades < 0.05, "the partition does not serve"
conclude(claims > 0.15, f"{claims:.0%} of the claims failed, and {trades:.0%} of the other trades")
