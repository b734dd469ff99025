"""A cluster goes from one lane to two. The operator runs `lockstep join` on three machines whose
firewall lets them reach the cluster's ports for clients, but not its peer ports. They only wait, on
a second port too, so the operator joins three other machines instead. The resize succeeds, and the
cluster confirms writes.

Later the firewall is mended. The forgotten machines must do no harm: every confirmed write must
still be there. A supervisor restarts each node that exits. No disk is lost or restored, and no flag
accepts any loss.
CONTROL=1 leaves the firewall shut. TRIES=1 tries one port only. WAIT=15 lets the replicas store a
checkpoint first.
"""

import os
import signal
import time

from common import CONTROL, conclude, until, word
from firewall import Firewall
from hosts import Hosts, ask, group
from ledger import Ledger

c = Hosts(2, 1)
ledger, wall, names = Ledger(c), Firewall(c), group("seq", 1)
assert ledger.pay(3)
resize = c.begin("resize", "--lanes", 2)
assert until(lambda: "waiting for" in resize.said(), 30)
for name in names:
    stray = name + "-stray"
    c.new_machine(stray)
    open(c.homes[stray] + "/cluster.toml", "w").write(wall.file)
    for port in (c.free.pop(0), c.ports[stray])[-int(os.environ.get("TRIES", 2)) :]:
        c.kill(stray, how=signal.SIGINT)
        c.spawn(
            stray, "join", name, "--endpoint", c.endpoint(), "--host", "127.0.0.1", "--port", port
        )
        until(
            lambda port=port, stray=stray: (
                ask(port, "/v1/status").get("notes") or not c.runs(stray)
            ),
            5,
        )
c.join(*names)
assert until(lambda: resize.poll() is not None, 60) and resize.returncode == 0, resize.said()
assert ledger.pay(20) and ledger.is_right()
time.sleep(float(os.environ.get("WAIT", 0)))
if not CONTROL:
    wall.open()
ends = set()
for _ in range(15):
    time.sleep(1)
    # Clients go on writing through the second lane.
    for name in names:
        ask(
            c.ports[name + "-stray"],
            "/v1/update",
            {"mutations": [{"key": "{z}/z", "add": 1}], "timeout_ms": 200},
        )
    for node in [n for n in c.processes if not c.runs(n)]:
        ends.add(f"{node}: {c.log(node, 1).strip()[:100]}")
        c.spawn(node, "node", "--name", node.removesuffix("-stray"))
print(*sorted(ends), sep="\n")
answer = ledger.send("/v1/read", {"keys": ledger.keys}, 30)
values = sorted({row.get("value") for row in answer.get("rows", [])})
conclude(
    values != [str(ledger.n)],
    f"{ledger.n} payments were confirmed, and a read now gets {word(answer)} {values}",
)
