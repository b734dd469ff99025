"""A client's watch stays for ever at a sequencer that cannot reach the replicas, though both other
sequencers can.

The sequencer of the client's zone loses its links to one partition's API ports. It goes on sending
heartbeats, so the client never leaves it. CONTROL=1 cuts another sequencer.
"""

import asyncio
import multiprocessing

from common import CONTROL, PORT, conclude

# isort: split
import stalls

import lockstep


class Cluster(stalls.Faulty):
    """The links from two sequencers to the replicas' API pass through the harness's relay."""

    def prepare(self):
        self.routes = {
            (a, b): ((f"127.0.1.{at + 1}", self.ports[b]), ("127.0.0.1", self.ports[b]))
            for at, a in enumerate(self.sequencers[1:])
            for b in self.replicas
        }
        self.orders, theirs = multiprocessing.Pipe()
        self.proxy = multiprocessing.get_context("fork").Process(
            target=stalls.carry, args=(self.routes, theirs, None), daemon=True
        )
        self.proxy.start()
        assert self.orders.poll(10) and self.orders.recv()

    def spawn(self, name, *arguments):
        if self.routes is None:
            self.prepare()
        shared = open(f"{self.dir}/cluster.toml").read()
        own = shared
        for (source, _), ((host, port), _) in self.routes.items():
            if source == name:
                own = own.replace(f'api = "127.0.0.1:{port}"', f'api = "{host}:{port}"')
        with open(f"{self.dir}/{name}.toml", "w") as file:
            file.write(own)
        stalls.Cluster.spawn(self, name, *arguments, "--cluster", f"{self.dir}/{name}.toml")


async def story():
    client, rows = await lockstep.connect(f"127.0.0.1:{PORT}", zone=1), {}
    await asyncio.sleep(2)
    watch = client.watch("{ann}/")
    await anext(watch)
    victim = "seq-0-2" if CONTROL else "seq-0-1"
    cluster.set_cuts({way for it in cluster.replicas for way in ((victim, it), (it, victim))})
    await asyncio.sleep(4)
    await client.execute(lockstep.Update().put("{ann}/coins", 110))
    try:
        async with asyncio.timeout(30):
            while not rows:
                (await anext(watch)).apply_to(rows)
    except TimeoutError:
        pass
    other = await lockstep.connect(f"127.0.0.1:{PORT}", zone=0)
    await asyncio.sleep(2)
    assert (await asyncio.wait_for(anext(other.watch("{ann}/")), 5)).rows
    await asyncio.gather(client.close(), other.close())
    return rows


cluster = Cluster()
rows = asyncio.run(story())
conclude(not rows, f"30 s after Ann got 110 coins, her watch has {rows}")
