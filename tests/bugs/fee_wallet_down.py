"""A pause of the fee wallet's own partition stops checkout on every partition.

Every trade deposits a fee into one wallet, and names no other key of the wallet's partition. That partition is paused
for 20 s, or for as many as a third argument says. Afterwards the wallet must hold every fee that was acknowledged.
"""
from stalls import *

SECONDS = int(sys.argv[3]) if sys.argv[3:] else 20
cluster = Faulty(partitions=8)
wallet = "{%s}/coins" % tag_on(0, 8, "h")
players = cluster.players(range(1, 8), 2000)
fee = lambda *_: [{"key": wallet, "deposit": 1}]
paying = Stream(cluster, 500, trades(players, players, fee), nodes=cluster.sequencers)
time.sleep(4)
zero = time.time()
cluster.pause(*cluster.partition(0))
time.sleep(SECONDS)
cluster.resume(*cluster.partition(0))
time.sleep(5)
paying.stop()
timeline(paying, zero, -2, SECONDS + 5, max(2, SECONDS // 10))
if paying.between(zero - 2, zero).failed > 0.02:
    set_up_failed("trades failed before the pause")

deadline = time.time() + 60
while "rows" not in (read := cluster.send("POST", "/v1/read", {"keys": [wallet]})) and time.time() < deadline:
    time.sleep(0.2)
answers = paying.between().answers
print(f"the wallet was read {time.time() - zero - SECONDS:.0f} s after the pause: {read}; all trades: {dict(answers)}")
refused = sum(count for answer, count in answers.items() if answer.startswith("refused"))
assert answers["committed"] <= int(read["rows"][0]["value"]) <= answers.total() - refused, "the wallet is wrong"
during = paying.between(zero + 1, zero + SECONDS + 4)
conclude(during.failed > 0.05, f"from 1 s into the pause until after it, of the trades {during}")
