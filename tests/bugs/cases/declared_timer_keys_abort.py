"""A call that declares its timer's keys, as `lockstep try` prints them, aborts after an upgrade.

A game server makes such calls in a secure cluster of 0.2.0, and they commit. From format 18 the
entry's key holds a secret hash of the token, so each aborts with `undeclared_key`, and one that
asks only to be saved is told nothing. `lockstep try` still prints the former key.
CONTROL=1 does not finalise.
"""

import json

from bonus_module import BONUS_MODULE
from common import BINARY, CONTROL, Cluster, conclude, harness, lockstep, old, until, word

harness.BINARY = old("40f6e8df")
cluster = Cluster(secure=True)
env = {"LOCKSTEP_CA": f"{cluster.dir}/certs/ca.pem", "LOCKSTEP_TOKEN": cluster.token}
with open(path := f"{cluster.dir}/bonus.wasm", "wb") as file:
    file.write(BONUS_MODULE)
cluster.command("deploy", path, env=env, check=True)
token = cluster.grant("game", "application", ["bonus.arm"])


def arm(wallet, **more):
    """The answer, and whether the timer has paid."""
    args = [wallet, "1", "pay"]
    declared = json.loads(lockstep("try", path, "arm", *args, "--json").stdout)["declare"]
    call = {"procedure": "bonus.arm", "args": args} | declared | more
    answer = word(cluster.send("POST", "/v1/call", call, token=token))
    rows = until(lambda: cluster.send("POST", "/v1/read", {"keys": [wallet]}).get("rows"), 5)
    return answer, bool(rows)


assert arm("{ann}/coins") == ("committed", True)
harness.BINARY = BINARY
for name in cluster.names:
    cluster.kill(name)
    cluster.start(name)
    assert cluster.ready(name)
if not CONTROL:
    cluster.command("upgrade", "finalise", env=env, check=True)
after = [arm("{bob}/coins"), arm("{eve}/coins", saved_only=True)]
conclude(not all(paid for _, paid in after), f"the answers, and whether their timers paid: {after}")
