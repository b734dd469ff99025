"""Hosts whose cluster files differ in `receipt_retention_s` restore replicas that differ.

Only the epoch leader's setting should count. But each host drops receipts by its own file, so one
replica runs a repeated order again. Its siblings start later, and undo what a read has shown.
CONTROL=1 gives all hosts the same file.
"""

import re
import shutil
import time
from pathlib import Path

from common import CONTROL, conclude, scratch, word
from site3 import HOSTS, Site

site, backup = Site("--partitions", 1, "--lanes", 1, settings="request_ttl_s = 1"), scratch()
order = {"id": "order-17", "mutations": [{"key": "{ann}/coins", "add": 100}]}
site.must("backup", "--to", backup)
assert word(site.ask("seq-0-0", "/v1/update", order)) == "committed"
time.sleep(30)
site.must("put", "b", 1)
site.must("backup", "--stop")
site.stop(*site.names)
for name in site.names:
    shutil.rmtree(site.folder(name))
file = Path(site.desk, "cluster.toml")
file.write_text(re.sub(r"founding = .*\n", "", file.read_text()))
for host in HOSTS:
    flags = ["--from", backup, "--cluster", file, "--dir", site.var(host), "--host", host]
    common = file.read_text()
    if host == HOSTS[-1] and not CONTROL:
        site.set("receipt_retention_s = 1", file)
    if (done := site.run("restore", *flags)).returncode:
        assert file.read_text() != common and "receipt_retention_s" in done.stderr, done.stderr
        file.write_text(common)
        site.must("restore", *flags)
    site.copy(host, "cluster.toml")
late = ["rep-0-0", "rep-0-1"]
site.start(*(name for name in site.names if name not in late))
site.value("{ann}/coins")
again = word(site.ask("seq-0-0", "/v1/update", order))
coins = [site.value("{ann}/coins")]
site.start(*late)
assert site.ready()
time.sleep(5)
coins.append(site.value("{ann}/coins"))
conclude("200" in coins, f"the repeat is {again}; reads before and after the siblings: {coins}")
