"""On a slow link, a request that needs half its timeout ends unknown, because of its own hedges.

Each client writes 1 MB, the size of a large module, over 1.6 Mbit/s, which takes 5 s of the 10
that it has. After 20 ms of silence it sends the same megabyte to a second sequencer, and then to a
third. Plain HTTP does it in time. CONTROL=1 writes a quarter as much. It needs root.
"""

import time

import slow_link
from client_drivers import COMMANDS, Driver, brief
from common import CONTROL, Cluster, conclude, noise, say, word

slow_link.enter_namespace()
cluster = Cluster()
slow_link.limit([cluster.ports[name] for name in cluster.sequencers], 1600, end="dport")
rows = {f"{{ann}}/{at}": noise(250_000) for at in range(1 if CONTROL else 4)}
began = time.time()
assert word(cluster.update([{"key": key, "put": it} for key, it in rows.items()])) == "committed"
say(f"one copy over HTTP took {time.time() - began:.1f} s")
answers = {}
for language in COMMANDS:
    client = Driver(language)
    puts = [["put", *row] for row in rows.items()]
    answers[language] = brief(client.send(op="update", mutations=puts, timeout_ms=10_000))
    client.close()
    time.sleep(6)
conclude(set(answers.values()) != {"committed"}, str(answers))
