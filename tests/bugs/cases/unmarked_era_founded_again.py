"""A cluster whose era began under 0.3.0 founds that era again, under its mount points.

Under each sequencer's mount point lie intact logs, from a day when it ran without its volume. 0.3.0
then begins a new era, here by a change of lanes, and the cluster is rolled to this program. Later
the hosts reboot, and the sequencers start before their volumes are mounted. Their folders have no
mark, so the logs of the earlier era count as a right to found, although `era` says that the right
has been used. They serve a second history, and every replica exits: `the log has forked`.
With CONTROL=1 nothing lies under the mount points.
"""

import time

import volumes  # noqa: F401 (a private mount namespace)
from common import CONTROL, conclude, old, say, until, word
from hosts import ask, group
from upgrades import SETTINGS, WithVolumes, fill, read_back, roll

sequencers = group("seq", 0)
cluster = WithVolumes(sequencers, 1, 2, SETTINGS, program=old("e34ee3ac"))
for name in [] if CONTROL else sequencers:
    for change in cluster.unmount, cluster.mount:
        cluster.kill(name)
        change(name)
        cluster.start(name)
        assert cluster.run("status", "--wait").returncode == 0
cluster.resize("--lanes", 1)
cluster.kill(*group("seq", 1))
roll(cluster)
values = {"{b}/coins": "7"}
fill(cluster, values)

names = list(cluster.processes)
cluster.kill(*names)
cluster.forget_notes(*names)
cluster.unmount(*sequencers)
cluster.start(*names)
answers, end = [], time.time() + 15
while time.time() < end and not {"committed", "saved"} & set(answers):
    body = {"mutations": [{"key": "{b}/sword", "put": "1"}], "timeout_ms": 1000}
    answers.append(word(ask(cluster.ports["seq-0-0"], "/v1/update", body)))
    time.sleep(0.2)
founders = [it for it in sequencers if cluster.status(it).get("serving")]
say("without the volumes:", set(answers), read_back(cluster, values), "serving:", founders)
is_confirmed = answers[-1] in ("committed", "saved")

cluster.mount(*sequencers)
time.sleep(3)
serves = all(until(lambda: cluster.write() == "committed", 30) for _ in range(2))
late = "committed" if serves else cluster.write()
rows = read_back(cluster, values)
if exited := [it for it in names if not cluster.runs(it)]:
    say(exited, "have exited:", cluster.log(exited[0], 1).strip())
sword = read_back(cluster, {"{b}/sword": "1"})
conclude(
    is_confirmed or late != "committed" or rows != "whole",
    f"a write is {answers[-1]} without the volumes, and {late} with them. "
    f"Then the earlier row is {rows}, and that write's row is {sword}",
)
