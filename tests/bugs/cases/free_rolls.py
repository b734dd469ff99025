"""A caller who declares only the best prize's key pays only for the rolls that win it.

The procedure takes a coin, rolls one of eight prizes, and adds it under a key of its own. Every
other roll aborts with `undeclared_key`, which undoes the payment. With CONTROL=1 all prizes are
declared. CASE is another way to the same end:

    prefix  it declares the prize as a prefix
    saved   it asks only that each call is saved
    raced   it sends another request under the same id just behind each call, which takes the id
            from any call that needs a second run
    burst   the same, but all during a short pause, so that they are ordered before any result
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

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
token = cluster.grant("game", "application", ["box.buy"])
keys = ["{eve}/coins"] + [f"{{eve}}/prize/{number}" for number in range(8)]
case = os.environ.get("CASE")
call = {"procedure": "box.buy", "args": keys, "writes": keys if CONTROL else keys[:2]}
if case == "prefix" and not CONTROL:
    call |= {"writes": keys[:1], "write_prefixes": keys[1:2]}


def buy(node=None, **more):
    return cluster.send("POST", "/v1/call", call | more, node=node, token=token)


def race(number):
    """The second request is for a wallet that it has not declared, so it aborts before it rolls."""
    with ThreadPoolExecutor() as pool:
        pool.submit(buy, id=f"{{eve}}{number}")
        time.sleep(0.002)
        buy(id=f"{{eve}}{number}", args=["{eve}/none"])


def burst(node):
    for _ in range(20):
        buy(node, args=["{ann}/coins"] * 9, writes=["{ann}/coins"])
    others = set(cluster.sequencers) - {node}
    with ThreadPoolExecutor(240) as pool:
        cluster.signal(signal.SIGSTOP, *others)
        for more in ({}, {"args": ["{eve}/none"]}):
            for number in range(120):
                pool.submit(buy, node, id=f"{{eve}}{node}/{number}", **more)
            time.sleep(0.7)
        cluster.signal(signal.SIGCONT, *others)


if case == "raced":
    for number in range(200):
        race(number)
elif case == "burst":
    for sequencer in cluster.sequencers:
        burst(sequencer)
else:
    for _ in range(200):
        buy(saved_only=case == "saved")
rows = {
    row["key"]: int(row["value"])
    for row in cluster.send("POST", "/v1/read", {"keys": keys}).get("rows", [])
}
paid, best = -rows.get(keys[0], 0), rows.get(keys[1], 0)
conclude(
    paid >= (3 if case == "burst" else 10) and best > paid / 2,
    f"{best} of the {paid} boxes that were paid for held the one-in-eight prize",
)
