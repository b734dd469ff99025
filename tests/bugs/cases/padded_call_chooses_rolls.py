"""A caller who fills its declaration to the limit still pays only for the rolls that it likes.

The procedure takes a coin, rolls one of eight prizes, and adds it under a key of its own. An
application with `--read` declares its wallet, the best prize, and 4,094 keys that do not exist. Any
other prize would be key 4,097, so the call aborts as `too_large`, which undoes the payment.
Rehearsals make no difference. CONTROL=1 declares one key fewer.
"""

import time
from collections import Counter

from common import CONTROL, Cluster, conclude, word


def part(kind, *items):
    return bytes([kind, 1 + sum(map(len, items)), len(items)]) + b"".join(items)


def name(text):
    return bytes([len(text)]) + text


# add(1, -1); add(2 + random_below(8), 1); return 0
body = (
    b"\0\x41\1\x42\x7f\x10\0\x1a" + b"\x41\2\x42\x08\x10\1\xa7\x6a\x42\1\x10\0\x1a" + b"\x41\0\x0b"
)
code = (
    b"\0asm\1\0\0\0"
    + part(1, b"\x60\2\x7f\x7e\1\x7e", b"\x60\1\x7e\1\x7e", b"\x60\1\x7f\1\x7f")
    + part(
        2,
        name(b"lockstep") + name(b"add") + b"\0\0",
        name(b"lockstep") + name(b"random_below") + b"\0\1",
    )
    + part(3, b"\2")
    + part(7, name(b"buy") + b"\0\2")
    + part(10, name(body))
)
cluster = Cluster(secure=True)
assert word(cluster.send("PUT", "/v1/modules/box", code)) == "committed"
wanted = {"name": "game", "role": "application", "procedures": ["box.buy"], "read": True}
token = cluster.send("POST", "/v1/tokens", wanted)["secret"]
time.sleep(1)
keys = ["{eve}/coins"] + [f"{{eve}}/prize/{number}" for number in range(8)]
padding = [f"{{eve}}/none/{number}" for number in range(4094 - CONTROL)]
call = {"procedure": "box.buy", "args": keys, "writes": keys[:2], "reads": padding}
print(Counter(word(cluster.send("POST", "/v1/call", call, token=token)) for _ in range(200)))
rows = cluster.send("POST", "/v1/read", {"keys": keys})["rows"]
rows = {row["key"]: int(row["value"]) for row in rows}
paid, best = -rows.get(keys[0], 0), rows.get(keys[1], 0)
conclude(
    paid >= 10 and best > paid / 2,
    f"{best} of the {paid} boxes that were paid for held the one-in-eight prize",
)
