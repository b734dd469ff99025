"""`stray_join_takes_partition.py` during a rolling upgrade, while the replicas still run 0.2.0.

They believe the stray claims, and pass them on. CONTROL=1 upgrades them too.
With CASE=sequencers no node has been upgraded, and only the machines that join run the new build.
With CASE=old_stray the forgotten machines run 0.2.0, and with CASE=old_joins all that join do.
CASE=old_resize is the same, but the sequencers are upgraded only after the resize.
"""

import os
import secrets
import signal
import time

import hosts
from common import BINARY, CONTROL, conclude, old, until, word
from firewall import Firewall
from hosts import Hosts, ask, group
from ledger import Ledger

CASE, RELEASE = os.environ.get("CASE", ""), old("40f6e8df")
hosts.BINARY = RELEASE
c = Hosts(1, 1)
hosts.BINARY = c.program = BINARY


def upgrade(count: int) -> None:
    for name in list(c.processes)[:count]:
        c.kill(name, how=signal.SIGTERM)
        c.start(name)
        assert c.ready(name)


upgrade(6 if CONTROL else 0 if CASE in ("sequencers", "old_resize") else 3)
ledger, wall, names = Ledger(c), Firewall(c), group("rep", 1)
assert ledger.pay(3)
for i in range(300):
    rows = [{"key": f"{{b{i}-{j}}}", "put": secrets.token_hex(10000)} for j in range(20)]
    assert word(ledger.send("/v1/update", {"mutations": rows})) == "committed"
resize = c.begin("resize", "--partitions", 2)
assert until(lambda: "waiting for" in resize.said(), 30)
for name in names:
    stray = name + "-stray"
    c.programs[stray] = RELEASE if CASE.startswith("old") else BINARY
    c.programs[name] = RELEASE if CASE in ("old_joins", "old_resize") else BINARY
    c.new_machine(stray)
    open(c.homes[stray] + "/cluster.toml", "w").write(wall.file)
    for port in (c.free.pop(0), c.ports[stray]) * (10 if CASE == "old_stray" else 1):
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
upgrade(3 if CASE == "old_resize" and not CONTROL else 0)
wall.open()
for name in names:
    c.spawn(name + "-stray", "node", "--name", name)
time.sleep(8)
shut_out = [name for name in names if not c.runs(name)]
is_right = ledger.is_right()
conclude(shut_out or not is_right, f"shut out: {shut_out}; the payments: {word(ledger.last)}")
