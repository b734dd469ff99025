"""A replaced machine comes back on an empty folder, and takes its successor's claim.

The successor has the same address, as with a DNS name or a floating IP that has moved. The old
machine listens on its own interface (`--listen`), so nobody can dial it, but it dials the others.
CASE=replica tries a replica. CONTROL=1 brings the old machine back with its folder.
"""

import os
import shutil
import time
from collections import Counter

from common import CONTROL, PORT, conclude, say, until
from hosts import Hosts, ask

name = "rep-0-2" if os.environ.get("CASE") == "replica" else "seq-0-2"
c = Hosts(1, 1)
c.kill(name)
c.homes["former"], c.ports["former"], port = c.homes[name], PORT + 200, c.ports[name]
c.new_machine(name)
c.ports[name] = port
c.give_file(name)
c.forget_notes(name)
c.replace(name, fresh=False)
assert c.ready(name) and not c.run("status", "--wait", 60).returncode, c.log(name)

if not CONTROL:
    shutil.rmtree(f"{c.homes['former']}/{name}")
c.forget_notes(name)  # The two machines share no memory.
c.spawn("former", "node", "--name", name, "--listen", f"127.0.0.1:{c.ports['former']}")
until(lambda: not c.runs("former"), 10)
c.kill(name[:-1] + "1")
seen, end = Counter(), time.time() + 15
while time.time() < end:
    seen[c.write()] += 1
    time.sleep(0.1)
for it in ("former", name):
    status = ask(c.ports[it], "/v1/status")
    say(it, c.runs(it), status.get("serving"), status.get("notes"), c.log(it, 6))
conclude(
    c.runs("former") or not c.runs(name),
    f"old machine runs: {c.runs('former')}; successor runs: {c.runs(name)}; writes: {dict(seen)}",
)
