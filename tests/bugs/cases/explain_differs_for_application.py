"""`explain` exits 9, and says that the rerun differs, for a sound abort of an application's call.

The token may not read. Its call declares a prefix, and the procedure scans one without a tag, as a
slip in its code would. The cluster and the rerun abort with different messages.
CONTROL=1 makes the same call with an admin's token.
"""

from common import CONTROL, Cluster, conclude, word
from steps_module import STEPS_MODULE, arguments

cluster = Cluster(secure=True)
env = {"LOCKSTEP_CA": f"{cluster.dir}/certs/ca.pem", "LOCKSTEP_TOKEN": cluster.token}
cluster.command("config", "--recording", "on", env=env, check=True)
assert word(cluster.send("PUT", "/v1/modules/m", STEPS_MODULE)) == "committed"
token = None if CONTROL else cluster.grant("game", "application", ["m.run"])
args = arguments([("scan", "items/")])
body = {"id": "sale", "procedure": "m.run", "args": args, "write_prefixes": ["{ann}/"]}
assert word(cluster.send("POST", "/v1/call", body, token=token)) == "aborted:undeclared_key"
done = cluster.command("explain", "sale", env=env, text=True)
assert done.returncode in (0, 9), done.stderr
print(done.stdout)
conclude(done.returncode, f"`explain` exits {done.returncode}")
