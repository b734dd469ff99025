"""An import exits 4, "this attempt had no effect", after it has overwritten many rows.

The operator sees that the file is wrong, and revokes the command's token to stop it. Any other
refusal of a later batch does the same. CONTROL=1 revokes the token before the command starts.
With CASE=full no token is revoked, and the disks fill instead, which takes over two minutes.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, Cluster, conclude, noise, scratch


def judge(ended, loaded):
    last = ended.stderr.splitlines()[-1]
    conclude(ended.returncode == 4 and loaded, f"exit {ended.returncode}, {loaded} rows: {last}")


def write(rows, value):
    with open(path := f"{scratch()}/rows.csv", "w") as file:
        file.writelines(f"{{p{at % 100}}}/{at},{value()}\n" for at in range(rows))
    return path


def rows_of_one_player():
    return cluster.send("POST", "/v1/read", {"prefixes": ["{p0}/"]}).get("rows", [])


if os.environ.get("CASE") == "full":
    from volumes import Volumes

    cluster = Volumes(136)
    path = write(1000 if CONTROL else 80_000, lambda: noise(2000))
    judge(cluster.command("import", path, text=True), len(rows_of_one_player()))

cluster = Cluster(secure=True)
# An attempt whose batch was left unanswered rightly exits 5.
for attempt in map(str, range(6)):
    path = write(600_000, attempt.strip)
    token = cluster.grant("loader", "admin")
    env = {"LOCKSTEP_CA": f"{cluster.dir}/certs/ca.pem", "LOCKSTEP_TOKEN": token}
    if CONTROL:
        cluster.send("DELETE", "/v1/tokens/loader")
    with ThreadPoolExecutor() as pool:
        run = pool.submit(cluster.command, "import", path, env=env, text=True)
        while all(it["value"] != attempt for it in rows_of_one_player()) and not run.done():
            pass
        cluster.send("DELETE", "/v1/tokens/loader")
    if run.result().returncode == 4:
        break
judge(run.result(), sum(it["value"] == attempt for it in rows_of_one_player()))
