"""Hosts that restore with one `restore.deed` build replicas that differ, if the point lies within
`request_ttl_s` of a migration from format 13.

Such a cluster has records of ids without a slot. Each host gives its stores those of all the old
partitions that it reads. `lockstep plan` with four or five hosts gives them different partitions.
CONTROL=1 restores onto three hosts, which all have every partition.
"""

import os
import shutil
import time
import tomllib

from common import BINARY, CONTROL, PORT, conclude, old, scratch, word
from site3 import HOSTS, Site

OLD = old("a27f4ec4")
site, backup = Site("--partitions", 2, "--lanes", 1, program=OLD), scratch()
orders = [
    {"id": f"{{p{n}}}order", "mutations": [{"key": f"{{p{n}}}/coins", "add": 100}]}
    for n in range(20)
]
assert all(word(site.ask("seq-0-0", "/v1/update", it)) == "committed" for it in orders)
site.stop(*site.names)
site.program = BINARY
assert not any(code for code, _ in site.migrate(OLD))
site.start(*site.names)
site.must("status", "--wait", 60)
site.must("backup", "--to", backup)
site.stop(*site.names)

hosts = HOSTS + ["127.0.0.4"] * (not CONTROL)
file = site.desk + "/cluster.toml"
os.remove(file)
site.forget_notes()
site.must("plan", "--port", PORT, "--partitions", 2, *hosts)
site.must("certs")
plan = tomllib.load(open(file, "rb"))
site.id, site.api = plan["id"], {node["name"]: node["api"] for node in plan["node"]}
site.names = list(site.api)
for host in hosts:
    shutil.rmtree(f"{site.top}/{host}", ignore_errors=True)
    flags = ["--cluster", file, "--dir", site.var(host), "--host", host]
    site.must("restore", "--from", backup, *flags)
    shutil.copytree(site.desk + "/certs", site.etc(host) + "/certs")
    site.copy(host, "cluster.toml")
site.start(*site.names)
site.must("status", "--wait", 60)
time.sleep(3)
differing = [name for name in site.names if "state hashes differ" in site.log(name, 999)]
conclude(differing, f"these replicas have logged `state hashes differ`: {differing}")
