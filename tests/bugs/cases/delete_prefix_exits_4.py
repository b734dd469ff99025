"""`lockstep delete --prefix` exits 4, "this attempt had no effect", after deleting many rows.

The operator sees that the prefix is wrong, and revokes the command's token to stop it. Any other
refusal of a later page does the same. CONTROL=1 revokes the token before the command starts.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from client_drivers import CONTROL, command
from common import Cluster, conclude, word

cluster = Cluster(secure=True)
for start in range(0, 200_000, 4000):
    puts = [{"key": f"{{log}}/{at:06}", "put": "x"} for at in range(start, start + 4000)]
    assert word(cluster.send("POST", "/v1/update", {"mutations": puts})) == "committed"


def deleted():
    page = cluster.send("POST", "/v1/read", {"ranges": [{"prefix": "{log}/", "limit": 1}]})
    return int(page["rows"][0]["key"][-6:])


# An attempt whose page was in flight at the revocation rightly exits 5.
for _ in range(8):
    token, before = cluster.grant("cleaner", "admin"), deleted()
    env = {**os.environ, "LOCKSTEP_CA": f"{cluster.dir}/certs/ca.pem", "LOCKSTEP_TOKEN": token}
    if CONTROL:
        cluster.send("DELETE", "/v1/tokens/cleaner")
    with ThreadPoolExecutor() as pool:
        run = pool.submit(command, "delete", "--prefix", "{log}/", env=env)
        while deleted() == before and not run.done():
            pass
        cluster.send("DELETE", "/v1/tokens/cleaner")
    if (ended := run.result()).returncode == 4:
        break
conclude(
    ended.returncode == 4 and deleted() > before,
    f"exit {ended.returncode} with {deleted() - before} rows deleted: {ended.stderr.strip()!r}",
)
