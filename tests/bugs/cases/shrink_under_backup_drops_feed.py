"""A backup runs, so `lockstep config` says "recording on", and the feed can be read from any
position since. A shrink then copies none of the retired partition's log, unless a reader has been
there within the last hour. All positions before it give `changes_gone`.
CONTROL=1 also runs `config --recording on`, which changes nothing in what `lockstep config` says of
recording.
"""

from common import CONTROL, conclude, say
from hosts import Hosts
from reader import follow, place, put

c = Hosts(2, 1)
port = c.ports["seq-0-0"]
assert not c.run("backup", "--to", c.dir + "/backup").returncode
if CONTROL:
    assert not c.run("config", "--recording", "on").returncode
say([line for line in c.run("config").stdout.splitlines() if "recording" in line])
told = [put(port, f"{{p{number}}}/coins", "1") for number in range(20)]
c.resize("--partitions", 1)
fed, _, error = follow(port, "{}.{}".format(*told[0]), told[-1])
conclude(
    [place(it) for it in fed] != told, f"the feed gave {len(fed)} of 20, and the error {error}"
)
