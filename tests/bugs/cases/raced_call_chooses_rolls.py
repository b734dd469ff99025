"""A caller takes its own call's id, just after a winner would have ended, and so pays for no loser.

The procedure takes a coin, rolls one of eight prizes, and adds it under a key of its own. The
caller declares its wallet and the best prize, and its calls are rehearsed already. It fills its
declaration to the limit, so that any other prize takes a third run. CONTROL=1 does not race.

With CASE=chained it pads nothing, but each prize's key is the value of a row.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, Cluster, conclude, word

CASE = os.environ.get("CASE")


def part(kind, *items):
    return bytes([kind, 1 + sum(map(len, items)), len(items)]) + b"".join(items)


def name(text):
    return bytes([len(text)]) + text


# add(1, -1); add(2 + random_below(8), 1); return 0. If chained, add(get(2 + random_below(8)), 1).
prize = b"\x41\2\x42\x08\x10\1\xa7\x6a" + (b"\x10\2" if CASE == "chained" else b"")
body = b"\0\x41\1\x42\x7f\x10\0\x1a" + prize + b"\x42\1\x10\0\x1a" + b"\x41\0\x0b"
code = (
    b"\0asm\1\0\0\0"
    + part(1, b"\x60\2\x7f\x7e\1\x7e", b"\x60\1\x7e\1\x7e", b"\x60\1\x7f\1\x7f")
    + part(
        2,
        name(b"lockstep") + name(b"add") + b"\0\0",
        name(b"lockstep") + name(b"random_below") + b"\0\1",
        name(b"lockstep") + name(b"get") + b"\0\2",
    )
    + part(3, b"\2")
    + part(7, name(b"buy") + b"\0\3")
    + part(10, name(body))
)
cluster = Cluster(secure=True)
assert word(cluster.send("PUT", "/v1/modules/box", code)) == "committed"
wanted = {"name": "game", "role": "application", "procedures": ["box.buy"], "read": True}
token = cluster.send("POST", "/v1/tokens", wanted)["secret"]
time.sleep(1)
wallet, prizes = "{eve}/coins", [f"{{eve}}/prize/{number}" for number in range(8)]
call = {"procedure": "box.buy", "args": [wallet, *prizes], "writes": [wallet, prizes[0]]}
if CASE == "chained":
    table = [f"{{eve}}/table/{number}" for number in range(8)]
    rows = [{"key": key, "put": value} for key, value in zip(table, prizes, strict=True)]
    assert word(cluster.update(rows)) == "committed"
    call |= {"args": [wallet, *table], "reads": table[:1]}
else:
    call |= {"reads": [f"{{eve}}/{it}" for it in range(4094)]}


def buy(**more):
    return word(cluster.send("POST", "/v1/call", call | more, cluster.sequencers[0], token=token))


def tally():
    rows = cluster.send("POST", "/v1/read", {"keys": [wallet, prizes[0]]})["rows"]
    rows = {row["key"]: int(row["value"]) for row in rows}
    return -rows.get(wallet, 0), rows.get(prizes[0], 0)


def race(name, delay):
    """The second request is for a wallet that it has not declared, so it aborts before it rolls."""
    with ThreadPoolExecutor() as pool:
        first = pool.submit(buy, id=name)
        time.sleep(delay)
        if not CONTROL:
            buy(id=name, args=["{eve}/none"], reads=[])
        return first.result() == "committed"


began = time.time()
for _ in range(20):
    buy()
# It settles on the delay at which one call in seven is paid for.
delay, before = (time.time() - began) / 20, None
for number in range(500):
    before = tally() if number == 100 else before
    delay *= (0.9 if number < 100 else 0.98) ** (1 if race(f"{{eve}}{number}", delay) else -1 / 6)
    delay = min(delay, 1)
paid, best = (now - then for now, then in zip(tally(), before, strict=True))
print(f"the delay is {delay:.3f} s")
assert paid >= 20, paid
conclude(
    best > paid / 3, f"{best} of the {paid} boxes that were paid for held the one-in-eight prize"
)
