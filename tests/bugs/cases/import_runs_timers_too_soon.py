"""An import runs the timers of an export before it has loaded their rows, and then wipes out what
they did.

Each of 200 players among 200,000 has 100 coins and a timer that will pay one more. The cluster is
exported and stopped. The timers come due while the file lies about. A new cluster gets the module,
and then the file. No client uses it. Afterwards every timer should have paid once.

CONTROL=1 deploys the module only after the import, so that no timer can run during it.
"""

import json
import time

from bonus_module import BONUS_MODULE
from common import CONTROL
from local import DIR, main, post, run, stop, up

PLAYERS = 200_000
WALLETS = [f"{{p{n}}}/coins" for n in range(0, PLAYERS, PLAYERS // 200)]


def story():
    open(f"{DIR}/bonus.wasm", "wb").write(BONUS_MODULE)
    open(f"{DIR}/seed.csv", "w").write(
        "key,value\n" + "".join(f"{{p{n}}}/coins,100\n" for n in range(PLAYERS))
    )
    old = up("old", "--partitions", 2)
    run("deploy", f"{DIR}/bonus.wasm")
    run("import", f"{DIR}/seed.csv")
    due = time.time() + 30
    for wallet in WALLETS:
        post("call", {"procedure": "bonus.arm", "args": [wallet, int(due * 1000), "pay"]})
    exported = run("export").stdout
    assert exported.count("/call/bonus.pay/") == len(WALLETS) and '"101"' not in exported
    open(f"{DIR}/rows.jsonl", "w").write(exported)
    stop(old)

    up("new", "--partitions", 2)
    time.sleep(max(0, due + 1 - time.time()))
    steps = [("deploy", f"{DIR}/bonus.wasm"), ("import", f"{DIR}/rows.jsonl")]
    for step in reversed(steps) if CONTROL else steps:
        print(run(*step).stdout.strip())
    deadline = time.time() + 70
    while (left := json.loads(run("timers", "--json").stdout)["count"]) and time.time() < deadline:
        time.sleep(1)
    wrong = [row for row in post("read", {"keys": WALLETS})["rows"] if row["value"] != "101"]
    if wrong:
        return (
            f"{left} timers are left, and {len(wrong)} of {len(WALLETS)} players lack their "
            f"coin, such as {wrong[0]}"
        )


main(story)
