"""One token's timers hold up another token's, even after the first token has been revoked.

The token `game` sets 400,000 timers of a cheap procedure, all due at one moment, and is revoked.
Just after that moment the token `shop` sets timers of another module, each due at once. All timers
share one tenant, 16 queues and each queue's 128 places, in the order of their times. With CONTROL=1
the first token's timers are due only in an hour.
"""

import time

from common import CONTROL, Cluster, conclude, word
from steps_module import STEPS_MODULE, arguments

cluster = Cluster(secure=True)
for name in ("game", "shop"):
    assert word(cluster.send("PUT", "/v1/modules/" + name, STEPS_MODULE)) == "committed"
game, shop = (cluster.grant(name, "application", [name + ".run"]) for name in ("game", "shop"))


def now():
    return int(time.time() * 1000)


def set_timers(module, token, timers):
    answer = cluster.send(
        "POST",
        "/v1/call",
        {"procedure": module + ".run", "args": arguments(("timer", *it) for it in timers)},
        token=token,
    )
    assert word(answer) == "committed", answer


moment = now() + 60_000
due = moment + 3_600_000 * CONTROL
for first in range(0, 400_000, 1000):
    set_timers(
        "game",
        game,
        [("mark", f"{{p{number}}}/x", str(due)) for number in range(first, first + 1000)],
    )
assert "tokens" in cluster.send("DELETE", "/v1/tokens/game")
print(f"the timers were set in {60 - (moment - now()) / 1000:.0f} s")
time.sleep(max(0, moment - now()) / 1000 + 0.1)
dues = {}
for number in range(10):
    dues[f"{{lot}}/{number}"] = now()
    set_timers("shop", shop, [("mark", f"{{lot}}/{number}", str(now()))])
    time.sleep(0.3)
end, ran = time.time() + 30, {}
while len(ran) < len(dues) and time.time() < end:
    ran = {
        row["key"]: int(row["value"])
        for row in cluster.send("POST", "/v1/read", {"prefixes": ["{lot}/"]}).get("rows", [])
    }
    time.sleep(0.5)
late = sorted(ran.get(key, now()) - due for key, due in dues.items())
conclude(
    late[len(late) // 2] > 3000,
    f"{len(ran)} of the other token's {len(dues)} timers ran, and they were late by at least "
    f"{late} ms",
)
