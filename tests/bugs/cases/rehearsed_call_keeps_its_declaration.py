"""A call that declares all that it may need is served, though its token's calls are rehearsed.

The procedure rolls a prize, and then writes the one of 61 keys that the time's milliseconds choose.
A run that declared only what the last had touched would nearly always be stale, and most calls
refused. CONTROL=1 leaves out the call that brings on the rehearsals.
"""

from collections import Counter

from common import CONTROL, Cluster, conclude, word


def part(kind, *items):
    return bytes([kind, 1 + sum(map(len, items)), len(items)]) + b"".join(items)


def name(text):
    return bytes([len(text)]) + text


# add(1 + random_below(8), 1); add(9 + now() % 61, 1); return 0
body = b"\0\x41\1\x42\x08\x10\1\xa7\x6a\x42\1\x10\0\x1a"
body += b"\x41\x09\x10\2\x42\x3d\x82\xa7\x6a\x42\1\x10\0\x1a\x41\0\x0b"
types = b"\x60\2\x7f\x7e\1\x7e", b"\x60\1\x7e\1\x7e", b"\x60\0\1\x7e", b"\x60\1\x7f\1\x7f"
imports = enumerate([b"add", b"random_below", b"now"])
code = (
    b"\0asm\1\0\0\0"
    + part(1, *types)
    + part(2, *(name(b"lockstep") + name(it) + bytes([0, kind]) for kind, it in imports))
    + part(3, b"\3")
    + part(7, name(b"buy") + b"\0\3")
    + part(10, name(body))
)
cluster = Cluster(partitions=2)
assert word(cluster.send("PUT", "/v1/modules/box", code)) == "committed"
prizes, logs = [f"{{ann}}/prize/{it}" for it in range(8)], [f"{{log}}/{it}" for it in range(61)]


def buy(**declared):
    call = {"procedure": "box.buy", "args": prizes + logs}
    return word(cluster.send("POST", "/v1/call", call | declared))


for _ in range(0 if CONTROL else 10):
    buy(writes=prizes[:1] + logs)
ways = [{"writes": prizes + logs}, {"writes": prizes, "write_prefixes": ["{log}/"]}]
ways += [way | {"discover": True} for way in ways]
answers = Counter(buy(**way) for way in ways for _ in range(30))
conclude(set(answers) != {"committed"}, f"{dict(answers)}")
