"""Timers whose keys are declared by hand share one tenant, so one token's hold up another's.

Both tokens declare their keys as `lockstep try` prints them. `game` sets 400,000 timers, all due at
one moment. Just after it, `shop` sets timers that are due at once. With CONTROL=1 `shop` declares
nothing.
"""

import json
import time
from pathlib import Path

from common import CONTROL, Cluster, conclude, lockstep, say, word
from steps_module import STEPS_MODULE, arguments

cluster, tokens = Cluster(secure=True), {}
for name in ("game", "shop"):
    assert word(cluster.send("PUT", "/v1/modules/" + name, STEPS_MODULE)) == "committed"
    Path(cluster.dir, name + ".wasm").write_bytes(STEPS_MODULE)
    tokens[name] = cluster.grant(name, "application", [name + ".run"])


def now():
    return int(time.time() * 1000)


def set_timers(module, keys, due):
    args = arguments(("timer", "mark", key, str(due)) for key in keys)
    call = {"procedure": module + ".run", "args": args}
    if not (CONTROL and module == "shop"):
        tried = lockstep("try", f"{cluster.dir}/{module}.wasm", "run", *args, "--json")
        call |= json.loads(tried.stdout)["declare"]
    answer = cluster.send("POST", "/v1/call", call, token=tokens[module])
    assert word(answer) == "committed", answer


moment = now() + 60_000
for first in range(0, 400_000, 500):
    set_timers("game", [f"{{p{number}}}/x" for number in range(first, first + 500)], moment)
say("the timers are set")
time.sleep(max(0, moment - now()) / 1000 + 0.1)
dues = {}
for key in (f"{{lot}}/{number}" for number in range(10)):
    dues[key] = now()
    set_timers("shop", [key], dues[key])
    time.sleep(0.3)
end, ran = time.time() + 20, {}
while len(ran) < len(dues) and time.time() < end:
    rows = cluster.send("POST", "/v1/read", {"prefixes": ["{lot}/"]}).get("rows", [])
    ran = {row["key"]: int(row["value"]) for row in rows}
    time.sleep(0.5)
late = sorted(ran.get(key, now()) - due for key, due in dues.items())
conclude(late[len(late) // 2] > 3000, f"the other token's timers were late by at least {late} ms")
