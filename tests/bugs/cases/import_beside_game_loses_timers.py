"""An import that nobody interrupts loses its timers' payments, if the game sets those timers too.

The file has 500 timers, each due, that add 1 to a wallet of 100. While it loads, the game sets each
timer once more, 0.4 s ahead. Whichever runs, no wallet should end at 100. CONTROL=1 sets none.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from bonus_module import BONUS_MODULE
from common import CONTROL, until
from local import DIR, main, post, run, spawn, up

PLAYERS = 1_500_000
WALLETS = [f"{{p{n}}}/coins" for n in range(0, PLAYERS, PLAYERS // 500)]


def values():
    return [row["value"] for row in post("read", {"keys": WALLETS})["rows"]]


def arm(seconds):
    def call(wallet):
        due_ms = int((time.time() + seconds) * 1000)
        post("call", {"procedure": "bonus.arm", "args": [wallet, due_ms, "pay"]})

    with ThreadPoolExecutor(100) as pool:
        list(pool.map(call, WALLETS))


def await_timers():
    assert until(lambda: not json.loads(run("timers", "--json").stdout)["count"], 40)


def story():
    open(f"{DIR}/bonus.wasm", "wb").write(BONUS_MODULE)
    open(f"{DIR}/seed.csv", "w").write("".join(f"{{p{n}}}/coins,100\n" for n in range(PLAYERS)))
    up("shop", "--partitions", 1)
    run("deploy", f"{DIR}/bonus.wasm")
    run("import", f"{DIR}/seed.csv")
    arm(8)
    open(f"{DIR}/rows.jsonl", "w").write(run("export").stdout)
    await_timers()
    assert set(values()) == {"101"}

    process = spawn("import", f"{DIR}/rows.jsonl")
    while "100" not in values():
        assert process.poll() is None
    if not CONTROL:
        arm(0.4)
    assert process.wait() == 0
    await_timers()
    if lost := values().count("100"):
        return f"the import exited 0, and {lost} of {len(WALLETS)} wallets were never paid"


main(story)
