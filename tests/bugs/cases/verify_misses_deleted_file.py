"""`lockstep verify` says ok, with the rows checked, when a file of every replica's store has been
deleted. The next restart loses the partition.

A clean-up job, as the runbook imagines one, removes one table from each replica. The replicas still
read it through their open descriptors.
CONTROL=1 removes nothing.
"""

import glob
import os
import secrets
import time

from common import CONTROL, conclude, say, until, word
from site3 import Site

site = Site()
replicas, link = [name for name in site.names if name.startswith("rep")], site.link("seq-0-0")
for batch in range(50):
    rows = [{"key": f"{{p{batch}-{n}}}/items", "put": secrets.token_hex(500)} for n in range(50)]
    answer = site.ask("seq-0-0", "/v1/update", {"mutations": rows}, link=link)
    assert word(answer) == "committed", answer
assert until(
    lambda: all(
        site.status(name)["durable_epoch"] >= answer["position"]["epoch"] for name in replicas
    ),
    40,
)
for name in [] if CONTROL else replicas:
    os.remove(max(glob.glob(site.folder(name) + "/data/*.sst"), key=os.path.getsize))
site.must("put", "{a}/later", 1)
time.sleep(25)
verify = site.run("verify", "--json")
say(
    "verify exits",
    verify.returncode,
    verify.stdout[:60],
    "; status:",
    site.run("status").stdout.split("\n")[0],
)
site.stop(*site.names)
site.start(*site.names)
site.ready(seconds=20)
say("after a restart of all:", site.run("status").stdout.split("\n")[0])
conclude(
    not CONTROL and verify.returncode == 0,
    f"verify exited with {verify.returncode}, and after a restart a read is "
    + word(site.ask("seq-0-0", "/v1/read", {"keys": ["{p0-0}/items"]}, patience=15)),
)
