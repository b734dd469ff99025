"""The runbook's repair of a bad deploy misses the payouts that it sent, which pay afterwards.

The bad version sends ten times too much, to be paid after a hold. The operator rolls it back, and
lists the changed rows as "Undoing what it did" says. The payout runs later, in the good version, so
the list lacks the seller's wallet. It is clear if that is listed or right, or if `rollback` or that
section speaks of sent calls. CONTROL=1 has no hold. payouts.ts is the source of both modules.
"""

import json
import re
import time
from pathlib import Path

from common import CONTROL, HERE, SRC, conclude, until
from local import run, up


def position(done):
    return re.search(r"committed at (\d+\.\d+)", done.stdout + done.stderr)[1]


def bobs_coins():
    return int(run("get", "{bob}/coins").stdout)


up("shop", "--memory-mb", 512)
run("config", "--recording", "on")
run("deploy", "shop", HERE + "/payouts_good.wasm")
run("put", "{ann}/coins", 100)
run("put", "{bob}/coins", 0)
began = position(run("deploy", "shop", HERE + "/payouts_bad.wasm"))
run("call", "shop.buy", "ann", "bob", 30, 0 if CONTROL else 12000)
assert not CONTROL or until(bobs_coins, 20)
rolled = run("rollback", "shop")
assert CONTROL or bobs_coins() == 0, "the payout came before the roll-back"
until(bobs_coins, 30)
time.sleep(1)
span = "--from", began, "--to", position(rolled)
lines = run("changes", "--json", *span, "--procedure", "shop.*").stdout.splitlines()
listed = sorted({write["key"] for line in lines for write in json.loads(line)["writes"]})
assert "{ann}/coins" in listed, listed
runbook = Path(SRC, "docs/runbook.md").read_text()
section = runbook.split("## A bad deploy")[1].partition("\n## ")[0]
is_told = re.search(r"(?i)timer|sent call", section + rolled.stdout + rolled.stderr)
conclude(
    bobs_coins() > 30 and "{bob}/coins" not in listed and not is_told,
    f"Ann paid 30 and Bob got {bobs_coins()}. The runbook's list is {listed}",
)
