"""A cluster with 120 MB of rows grows from one partition to two. The operator runs `lockstep join`
on three machines whose firewall lets them reach the cluster's ports for clients, but not its peer
ports. They only wait, on a second port too, so the operator stops them, and joins three other
machines instead. The resize succeeds.

Later the firewall is mended, and the first three machines boot and run `lockstep node`. They must
do no harm: every row must still be served. No disk is lost, and no flag accepts any loss. CONTROL=1
leaves the firewall shut.
"""

import secrets
import signal
import time

from common import CONTROL, conclude, say, until, word
from firewall import Firewall
from hosts import Hosts, ask, group
from ledger import Ledger

c = Hosts(1, 1)
ledger, wall, names = Ledger(c), Firewall(c), group("rep", 1)
assert ledger.pay(3)
for i in range(300):
    rows = [{"key": f"{{b{i}-{j}}}", "put": secrets.token_hex(10000)} for j in range(20)]
    assert word(ledger.send("/v1/update", {"mutations": rows})) == "committed"
resize = c.begin("resize", "--partitions", 2)
assert until(lambda: "waiting for" in resize.said(), 30)
for name in names:
    stray = name + "-stray"
    c.new_machine(stray)
    open(c.homes[stray] + "/cluster.toml", "w").write(wall.file)
    for port in (c.free.pop(0), c.ports[stray]):
        c.spawn(
            stray, "join", name, "--endpoint", c.endpoint(), "--host", "127.0.0.1", "--port", port
        )
        until(
            lambda port=port, stray=stray: (
                ask(port, "/v1/status").get("notes") or not c.runs(stray)
            ),
            5,
        )
        c.kill(stray, how=signal.SIGINT)
c.join(*names)
assert until(lambda: resize.poll() is not None, 120) and resize.returncode == 0, resize.said()
assert ledger.pay(20) and ledger.is_right()
if not CONTROL:
    wall.open()
for name in names:
    c.spawn(name + "-stray", "node", "--name", name)
time.sleep(5)
for name in names:
    if not c.runs(name):
        say(c.log(name, 1).strip())
        c.start(name)
conclude(not ledger.is_right(), f"a check of the confirmed payments gets {word(ledger.last)}")
