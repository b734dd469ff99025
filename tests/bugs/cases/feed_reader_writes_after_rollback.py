"""A client that the feed has shown a transaction goes on writing after that transaction is lost.

A worker follows the feed, and pays a reward for each purchase. It is given a purchase, the cluster
goes back to copies from before that, and the worker's reward commits. Only the answers to
transactions raise a client's history mark, so it has none for what the feed has shown it.

With CASE=token, a client revokes a token instead, and is not told that this has been undone.
CONTROL=1 has each client also read a key before the roll-back.
"""

import os
import shutil
import time

from client_drivers import CONTROL, Driver, brief
from common import PORT, Cluster, conclude

IS_TOKEN = os.environ.get("CASE") == "token"
cluster = Cluster(secure=IS_TOKEN)


def copy_folders():
    cluster.signal(15, *cluster.names)
    for name in cluster.names:
        cluster.processes.pop(name).wait()
        shutil.copytree(f"{cluster.dir}/{name}", f"{cluster.dir}/{name}.copy")
    cluster.start(*cluster.names)
    assert cluster.ready(*cluster.names)


def roll_back():
    time.sleep(3)
    cluster.kill(*cluster.names)
    cluster.forget_notes("*")
    for name in cluster.names:
        shutil.rmtree(f"{cluster.dir}/{name}")
        os.rename(f"{cluster.dir}/{name}.copy", f"{cluster.dir}/{name}")
    cluster.start(*cluster.names)
    assert cluster.ready(*cluster.names)


if IS_TOKEN:
    import lockstep

    cluster.grant("stolen", "admin")
    ca = f"{cluster.dir}/certs/ca.pem"
    with lockstep.connect_blocking(f"127.0.0.1:{PORT}", ca=ca, token=cluster.token) as admin:
        admin.get("{ann}/coins")
        copy_folders()
        admin.revoke_token("stolen")
        if CONTROL:
            admin.get("{ann}/coins")
        roll_back()
        try:
            admin.execute(lockstep.Update().add("{ann}/coins", 1))
        except lockstep.Refused as error:
            conclude(False, error.code)
        conclude(True, f"its next write commits, and the tokens are {list(admin.tokens())}")

cursor = cluster.send("GET", "/v1/changes")["cursor"]
workers = {language: Driver(language) for language in ("go", "python", "typescript")}
assert all(brief(it.pay("{bob}/rewards")) == "committed" for it in workers.values())
copy_folders()
assert cluster.update([{"key": "{ann}/purchase", "put": "sword"}])["status"] == "committed"
for worker in workers.values():
    assert worker.send(op="feed", cursor=cursor, count=4)["fed"] == 4
    if CONTROL:
        assert worker.send(op="read", keys=["{ann}/purchase"])["rows"]
roll_back()
assert "value" not in cluster.send("GET", "/v1/keys/{ann}/purchase")
answers = {language: brief(it.pay("{ann}/rewards")) for language, it in workers.items()}
conclude("committed" in answers.values(), f"the purchase is gone, and its rewards are {answers}")
