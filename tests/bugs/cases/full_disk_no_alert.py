"""A partition refuses every write as `disk_full`, and none of the shipped alerts fires or is even
pending.

Writes are refused when the free space is down to the store's size, or about 4.5 GiB. The only alert
for disks waits for 10% free, which a volume under 45 GiB then never reaches, and
`LockstepRequestsFailing` does not count `disk_full`. Each replica here has a volume of 600 MiB, in
a private mount namespace, and a real Prometheus runs ops/alerts.yml.
CONTROL=1 stops the bulk writes early.
"""

import os
import subprocess
import sys

if "INSIDE" not in os.environ:
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        sys.exit(2)
    os.execvpe(
        "unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "INSIDE": "1"}
    )
import atexit
import collections
import secrets
import time

from alerts import Prometheus
from common import CONTROL, SRC, conclude, say, word
from site3 import Site


def volumes(site):
    for name in site.names:
        if name.startswith("rep"):
            os.mkdir(site.folder(name))
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=600m", "disk", site.folder(name)], check=True
            )
            atexit.register(subprocess.run, ["umount", "-l", site.folder(name)])


site = Site(before=volumes)
prometheus, link = Prometheus(site), site.link("seq-0-0", 20)
site.must("deploy", SRC + "/examples/marketplace/marketplace.wasm")
for player in "ann", "bob":
    site.must("call", "marketplace.create_player", player, 1000000)
refusals = 0
for batch in range(50 if CONTROL else 2000):
    rows = [{"key": f"{{p{batch}-{n}}}/items", "put": secrets.token_hex(25000)} for n in range(10)]
    answer = word(site.ask("seq-0-0", "/v1/update", {"mutations": rows}, link=link))
    refusals = refusals + 1 if answer == "refused:disk_full" else 0
    time.sleep(0.5 * bool(refusals))
    if refusals == 30:
        break
assert CONTROL or refusals == 30, "the disks did not fill"

answers, seen, end = collections.Counter(), set(), time.time() + 60
while time.time() < end:
    answers[
        word(
            site.ask(
                "seq-0-0",
                "/v1/call",
                {
                    "procedure": "marketplace.transfer",
                    "args": ["ann", "bob", "1"],
                    "writes": ["{ann}/coins", "{bob}/coins"],
                },
                link=link,
            )
        )
    ] += 1
    seen.update(prometheus.alerts())
    time.sleep(0.05)
free = prometheus.query('min(lockstep_disk_free_bytes / lockstep_disk_size_bytes{role="replica"})')[
    0
]
say("lockstep status:", site.must("status").splitlines()[0])
conclude(
    answers["committed"] < answers.total() / 2 and not seen,
    f"trades in a minute: {dict(answers)}; {free:.0%} of the disks is free; alerts that fired "
    f"or were pending: {sorted(seen)}",
)
