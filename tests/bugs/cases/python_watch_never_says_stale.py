"""A Python watch that has fallen 256 KiB behind never says `stale` while the sequencers are out of
reach.

The reader is busy for a moment while a row changes a few times. Then the sequencers die. It reads
on, and must be told that its rows are out of date. CONTROL=1 writes small values, so that the
reader is not that far behind.
"""

import asyncio

from common import CONTROL, PORT, Cluster, conclude

# isort: split
import lockstep

cluster, padding = Cluster(), "." * (10 if CONTROL else 100_000)


async def story():
    client, rows, is_stale = await lockstep.connect(f"127.0.0.1:{PORT}"), {}, False
    watch = client.watch("{ann}/")
    await anext(watch)
    for coins in range(1, 9):
        await client.execute(
            lockstep.Update().put("{ann}/coins", coins).put("{ann}/x", f"{coins}{padding}")
        )
        await asyncio.sleep(0.3)
    cluster.kill(*cluster.sequencers)
    await asyncio.sleep(1)
    try:
        while True:
            update = await asyncio.wait_for(anext(watch), 15)
            update.apply_to(rows)
            is_stale = update.stale
    except TimeoutError:
        await client.close()
        return int(rows[b"{ann}/coins"]), is_stale


coins, is_stale = asyncio.run(story())
conclude(not is_stale, f"Ann has 8 coins. 15 s on, her watch shows {coins}, with stale={is_stale}")
