"""A copy that is migrated as a rehearsal keeps the original's addresses of replaced nodes.

The operator copies the folders, and gives every node a new address, as the guide says for a drill.
That file "overrides their remembered addresses". But if the copy is migrated before its first
start, it never notices the move: a replaced node listens, is dialled, and is named to clients at
its address in the original. CONTROL=1 changes the file after the migration.

With CASE=rebooted, the machines of both have been rebooted since the original last ran.
"""

import os
import re

from common import BINARY, CONTROL, PORT, conclude, old
from site3 import HOSTS, Site

OLD = old("a27f4ec4")
site = Site("--partitions", 1, "--lanes", 1, program=OLD)
site.must("put", "{ann}/coins", 7)
name = "rep-0-2"
site.replace(name, "--port", PORT + 10)
site.stop(*site.names)


def shifted(text):
    return re.sub(r":(\d{4,5})\b", lambda it: f":{int(it[1]) + 20}", text)


def move():
    site.api = {name: shifted(address) for name, address in site.api.items()}
    for host in HOSTS:
        site.edit(host, shifted)


def migrate():
    results = site.migrate(OLD)
    assert not any(code for code, _ in results), results


if os.environ.get("CASE") == "rebooted":
    site.forget_notes()
for step in (migrate, move) if CONTROL else (move, migrate):
    step()
site.program = BINARY
site.start(*site.names)
assert site.value("{ann}/coins") == "7"
address = next(
    it["address"] for it in site.ask("seq-0-0", "/v1/cluster")["nodes"] if it["name"] == name
)
conclude(address != site.api[name], f"the copy gives its clients {address} for {name}")
