"""`upgrade finalise` during a shrink fails, and yet takes away the way back.

The upgrade guide says that the command changes nothing while a resize is under way. It looks only
for joining nodes and moving slots. So while a shrink waits for its last partition to retire, the
command has every node promise the new format, and only then is refused by the cluster. The cluster
stays in the old format, and the old program no longer starts on any folder.
With CONTROL=1 the command is run while the same shrink moves slots.
"""

import signal

from common import CONTROL, conclude, say, until
from hosts import PREVIOUS
from upgrades import unfinalised

cluster = unfinalised(2)
assert cluster.run("config", "--recording", "on").returncode == 0
shrink = cluster.begin("resize", "--partitions", 1)
if CONTROL:
    assert until(lambda: "moves under way" in shrink.said(), 60), shrink.said()
    cluster.signal(signal.SIGSTOP, "rep-0-0", "rep-0-1")
    assert until(lambda: shrink.said().count("moves under way") > 2, 20), shrink.said()
    shrink.send_signal(signal.SIGSTOP)
    finalise = cluster.begin("upgrade", "finalise")
    until(lambda: False, 0.5)
    cluster.signal(signal.SIGCONT, "rep-0-0", "rep-0-1")
else:
    assert until(lambda: "1 partitions retiring" in shrink.said(), 60), shrink.said()
    finalise = cluster.begin("upgrade", "finalise")
assert until(lambda: finalise.poll() is not None, 60)
say("finalise:", finalise.returncode, finalise.said().strip())
shrink.send_signal(signal.SIGCONT)
assert until(lambda: shrink.poll() is not None, 60), shrink.said()
say("resize:", shrink.returncode, shrink.said().strip().split("\n")[-2:])
assert finalise.returncode != 0, "the shrink was over too soon"

name = "seq-0-1"
cluster.kill(name, how=signal.SIGTERM)
cluster.programs[name] = PREVIOUS
cluster.start(name)
until(lambda: cluster.status(name).get("serving") or not cluster.runs(name), 30)
said = cluster.log(name, 1).strip()
conclude(
    not cluster.runs(name),
    f"after the refused command, the old program runs: {cluster.runs(name)}. {said[-160:]}",
)
