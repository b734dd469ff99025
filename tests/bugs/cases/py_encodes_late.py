"""A game server pays three players at once with the asyncio client, and reuses one list for the
arguments. `Call` is frozen, but keeps the list, and `execute` reads it only when its task first
runs. So the last player is paid three times. The TypeScript and Go clients copy. CONTROL=1 gives
each call a list of its own.
"""

import asyncio

from common import CONTROL, PORT, SRC, Cluster, conclude

import lockstep

cluster = Cluster()
code = open(SRC + "/examples/marketplace/marketplace.wasm", "rb").read()
PLAYERS = ["ann", "bob", "cy"]


async def main():
    async with await lockstep.connect(f"127.0.0.1:{PORT}") as client:
        await client.deploy("marketplace", code)
        for name in ["bank", *PLAYERS]:
            await client.execute(
                lockstep.Call("marketplace.create_player", [name, 1000 * (name == "bank")])
            )
        args, tasks = ["bank", "", 100], []
        for name in PLAYERS:
            args[1] = name
            pay = lockstep.Call("marketplace.transfer", list(args) if CONTROL else args)
            tasks.append(asyncio.create_task(client.execute(pay, id=f"{{{name}}}prize")))
        await asyncio.gather(*tasks)
        return [int(await client.get(f"{{{name}}}/coins")) for name in PLAYERS]


coins = asyncio.run(main())
conclude(
    coins != [100] * 3,
    f"three committed prizes of 100 left {dict(zip(PLAYERS, coins, strict=False))}",
)
