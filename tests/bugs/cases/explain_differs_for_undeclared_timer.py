"""In a secure cluster `explain` exits 9 for a call that set a timer without `discover`.

The abort names the timer's entry, whose key now holds the tenant of the token's timers. The rerun
can learn that tenant only from an entry that was declared or written, so it names another key.
CONTROL=1 sets `discover`.
"""

from bonus_module import BONUS_MODULE
from common import CONTROL, Cluster, conclude, word

cluster = Cluster(secure=True)
env = {"LOCKSTEP_CA": f"{cluster.dir}/certs/ca.pem", "LOCKSTEP_TOKEN": cluster.token}
cluster.command("config", "--recording", "on", env=env, check=True)
assert word(cluster.send("PUT", "/v1/modules/bonus", BONUS_MODULE)) == "committed"
token = cluster.grant("game", "application", ["bonus.arm"])
call = {"id": "sale", "procedure": "bonus.arm", "args": ["{ann}/coins", "1", "pay"]}
call |= {"writes": ["{ann}/coins"], "discover": CONTROL}
answer = word(cluster.send("POST", "/v1/call", call, token=token))
assert answer == ("committed" if CONTROL else "aborted:undeclared_key"), answer
done = cluster.command("explain", "sale", env=env, text=True)
assert done.returncode in (0, 9), done.stderr
print(done.stdout, done.stderr)
conclude(done.returncode, f"`explain` exits {done.returncode}")
