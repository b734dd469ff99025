"""A copy made from an export and then the feed keeps the rows of a timer that has fired.

The export had timers as rows, and the feed leaves out their deletion. Imported, such a copy would
run the timer again. CONTROL=1 exports only after the timer has fired.
"""

import json
import time

from client_drivers import CONTROL, command
from harness import Cluster, conclude
from tutorial_game import deploy_game

cluster = Cluster()
deploy_game(cluster)


def export():
    done = command("export", "--json")
    assert not done.returncode, done.stderr
    keys = {json.loads(line)["key"] for line in done.stdout.splitlines()} - {""}
    return json.loads(done.stderr.splitlines()[-1])["epoch"], keys


cursor = cluster.send("GET", "/v1/changes")["cursor"]
command("call", "game.daily", "ida").check_returncode()
command("call", "game.sell", "ida", "lot1", "gems", "5", "4000").check_returncode()
time.sleep(5 if CONTROL else 0)
epoch, copy = export()
time.sleep(5)
while (page := cluster.send("GET", f"/v1/changes?from={cursor}"))["transactions"]:
    cursor = page["cursor"]
    for transaction in page["transactions"]:
        for write in transaction["writes"] if transaction["position"]["epoch"] > epoch else []:
            (copy.discard if write["after"] is None else copy.add)(write["key"])
differing = copy ^ export()[1]
conclude(bool(differing), f"keys that differ: {sorted(differing)}")
