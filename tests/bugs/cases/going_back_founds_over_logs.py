"""A sequencer that goes back to 0.3.0 founds its era again, over logs that it has been using.

Its volume is lost as it restarts for a new era. It catches up, but `era` goes on saying that it may
found. 0.3.0 believes that, and overwrites its vote. So it counts as having no data, and after a
power cut `recover` finds no majority. With CONTROL=1 the volume is not lost.
"""

import shutil
import time

from common import CONTROL, conclude, old, until
from hosts import PREVIOUS, Hosts, group
from upgrades import SETTINGS, cut_power_at, roll

cluster, name, sequencers = Hosts(1, 1, SETTINGS, program=PREVIOUS), "seq-0-2", group("seq", 0)
roll(cluster)
cut_power_at("handover", cluster, [name], cluster.begin("upgrade", "finalise"))
if not CONTROL:
    shutil.rmtree(f"{cluster.folder(name)}/data")
cluster.start(name)
assert cluster.run("status", "--wait").returncode == 0
assert until(lambda: cluster.write(name) == "committed", 20)


def after_power_cut():
    cluster.kill(*sequencers)
    cluster.forget_notes(*sequencers)
    cluster.start("seq-0-1", name)
    time.sleep(4)
    return cluster.run("recover").stdout


assert "with their data: seq-0-1, seq-0-2" in after_power_cut()
cluster.programs[name] = old("e34ee3ac")
said = after_power_cut()
conclude("are not a majority" in said, " ".join(said.split())[:200])
