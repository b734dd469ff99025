"""A timer that a player sets during an interrupted import makes the imported one run too soon.

Each of 200 players among 200,000 has 100 coins and a timer that will pay one more. The cluster is
exported, and the file is imported into it again, as after a bad deploy. The import is killed early.
The game goes on, and sets those timers again, to the same time. The import is resumed, and killed
once more. The time comes, and the import is finished. Each timer should
have paid after its wallet was loaded.

CONTROL=1 does not set the timers again.
"""

import json
import time

from bonus_module import BONUS_MODULE
from common import CONTROL, until
from local import DIR, main, post, run, spawn, up

PLAYERS = 200_000
WALLETS = [f"{{p{n}}}/coins" for n in range(0, PLAYERS, PLAYERS // 200)]
QUEUES = [f"{{lockstep/timers/{queue}}}/call/" for queue in range(16)]


def read(**wanted):
    return {row["key"]: row["value"] for row in post("read", wanted).get("rows", [])}


def loaded():
    return list(read(keys=WALLETS).values()).count("100")


def arm(wallets, due_ms):
    for wallet in wallets:
        post("call", {"procedure": "bonus.arm", "args": [wallet, due_ms, "pay"]})


def timers():
    return {key.split("pay/")[1]: int(due) for key, due in read(prefixes=QUEUES).items()}


def import_until(count):
    process = spawn("import", f"{DIR}/rows.jsonl")
    while loaded() < count:
        assert process.poll() is None
    process.kill()
    time.sleep(1)


def story():
    open(f"{DIR}/bonus.wasm", "wb").write(BONUS_MODULE)
    open(f"{DIR}/seed.csv", "w").write("".join(f"{{p{n}}}/coins,100\n" for n in range(PLAYERS)))
    up("shop", "--partitions", 1)
    run("deploy", f"{DIR}/bonus.wasm")
    run("import", f"{DIR}/seed.csv")
    due_ms = int(time.time() + 30) * 1000
    arm(WALLETS, due_ms)
    open(f"{DIR}/rows.jsonl", "w").write(run("export").stdout)
    post("update", {"mutations": [{"key": key, "put": "0"} for key in WALLETS]})

    import_until(1)
    # One millisecond tells the game's setting from the file's.
    arm([] if CONTROL else set(WALLETS) - set(timers()), due_ms + 1)
    import_until(100)
    imported = [wallet for wallet, due in timers().items() if due == due_ms]
    assert time.time() < due_ms / 1000 and loaded() < len(WALLETS)
    time.sleep(due_ms / 1000 + 4 - time.time())
    early = len(set(imported) - set(timers()))
    print(run("import", f"{DIR}/rows.jsonl").stdout.strip())
    assert until(lambda: not json.loads(run("timers", "--json").stdout)["count"], 40)
    lost = loaded()
    if early or lost:
        return f"{early} imported timers ran early, and {lost} paid nothing"


main(story)
