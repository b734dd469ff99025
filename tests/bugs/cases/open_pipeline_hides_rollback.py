"""A Rust client is not told of a roll-back, because one of its pipelines stayed open through it.

One sequencer is paused while the others confirm payments, and are then restored from copies. A mark
is checked only when a pipeline opens, so the client's requests go on through the sequencer that
kept running, and its answers replace the client's mark. CONTROL=1 restarts that sequencer too.
"""

import shutil
import signal
import time
from collections import Counter

from client_drivers import CONTROL, Driver, brief
from disk_mishaps import coins, mount, require
from harness import Cluster, conclude

cluster = Cluster()
survivor, others = cluster.names[0], cluster.names[1:]
client = Driver("rust")
require(brief(client.pay("{bob}/coins")) == "committed", "no first payment")
time.sleep(1)
cluster.processes[survivor].send_signal(signal.SIGSTOP)
cluster.kill(*others)
for name in others:
    shutil.copytree(f"{cluster.dir}/{name}", f"{cluster.dir}/{name}.volume")
cluster.start(*others)
require(cluster.ready(*others), "the others did not start again")
time.sleep(0.3)
lost = {"mutations": [{"key": "{ann}/coins", "add": 1}]}
require(brief(cluster.send("POST", "/v1/update", lost, others[0])) == "committed", "no payment")
require(client.send(op="read", keys=["{ann}/coins"])["rows"], "the client saw no payment")

cluster.kill(*others)
cluster.forget_notes(*others)
mount(cluster, *others)
if CONTROL:
    cluster.kill(survivor)
    cluster.start(survivor)
cluster.processes[survivor].send_signal(signal.SIGCONT)
cluster.start(*cluster.replicas)
time.sleep(1)
cluster.spawn(others[0], "node", "--name", others[0], "--trust-disk", "--accept-data-loss")
answers, end = [], time.time() + 8
while time.time() < end:
    answers.append(brief(client.pay("{bob}/coins")))
cluster.start(others[1])
require(cluster.ready(others[1]), "the third sequencer did not start")
time.sleep(1)
last = brief(client.pay("{bob}/coins"))
require(coins(cluster, "ann") == 0, "the payment was not lost")
conclude("committed" in answers, f"after the roll-back: {dict(Counter(answers))}, and then {last}")
