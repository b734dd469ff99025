"""An import over a cluster's own timers still runs them before all rows are there.

Each of 200 players among 400,000 has 100 coins and a timer that will pay one more. The cluster is
exported, and the file is imported into the same cluster, as after a bad deploy. The import is
killed when two fifths of the wallets are back, the timers come due, and it is run again. No client
writes. The import has cancelled the timers, but their entries stay in the queues, and run each
timer whose row has been loaded since. A later batch puts the exported wallet over the payment.

CONTROL=1 deletes the cluster's timers and their entries before the import.
"""

import json
import time

from bonus_module import BONUS_MODULE
from common import CONTROL, until
from local import DIR, main, post, run, spawn, up

PLAYERS = 400_000
WALLETS = [f"{{p{n}}}/coins" for n in range(0, PLAYERS, PLAYERS // 200)]


def values(keys):
    return [row["value"] for row in post("read", {"keys": keys})["rows"]]


def story():
    open(f"{DIR}/bonus.wasm", "wb").write(BONUS_MODULE)
    open(f"{DIR}/seed.csv", "w").write("".join(f"{{p{n}}}/coins,100\n" for n in range(PLAYERS)))
    up("shop", "--partitions", 1)
    run("deploy", f"{DIR}/bonus.wasm")
    run("import", f"{DIR}/seed.csv")
    due = time.time() + 30
    for wallet in WALLETS:
        post("call", {"procedure": "bonus.arm", "args": [wallet, int(due * 1000), "pay"]})
    time.sleep(1)
    open(f"{DIR}/rows.jsonl", "w").write(run("export").stdout)
    post("update", {"mutations": [{"key": key, "put": "0"} for key in WALLETS]})
    for queue in range(16) if CONTROL else []:
        run("delete", "--prefix", f"{{lockstep/timers/{queue}}}/")

    first = spawn("import", f"{DIR}/rows.jsonl")
    while values(WALLETS).count("100") < 80:
        assert first.poll() is None
    first.kill()
    assert time.time() < due and "0" in values(WALLETS)
    time.sleep(due + 4 - time.time())
    early = sum(value in ("1", "101") for value in values(WALLETS))
    print(run("import", f"{DIR}/rows.jsonl").stdout.strip())
    assert until(lambda: not json.loads(run("timers", "--json").stdout)["count"], 40)
    found = values(WALLETS)
    if early or found.count("101") != len(WALLETS):
        return (
            f"{early} of 200 timers ran while the import was unfinished, and "
            f"{found.count('100')} payments are lost"
        )


main(story)
