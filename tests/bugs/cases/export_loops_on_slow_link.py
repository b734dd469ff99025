"""An export behind a link of 400 kbit/s never ends if one tag has a quick page before a slow one.

After a timeout it begins the slot again. The first page, which compresses well, takes the timeout
back to 30 s and the count of failures to 0. The rows would take 50 s.
CONTROL=1 leaves out the rows that compress. It needs root, for a network namespace of its own.
"""

import os
import subprocess

import slow_link
from client_drivers import CONTROL, command
from harness import Cluster, conclude, word

slow_link.enter_namespace()
cluster = Cluster()
rows = {} if CONTROL else {f"a{number}": b"x" * 10_000 for number in range(210)}
rows |= {f"b{number}": os.urandom(10_000) for number in range(240)}
for key, value in rows.items():
    assert word(cluster.send("PUT", f"/v1/keys/%7Bann%7D/{key}", value)) == "committed"
slow_link.limit([cluster.ports[name] for name in cluster.replicas], 400)
try:
    done = command("export", "--json", timeout=330)
    problem = done.stderr.strip() if done.returncode else ""
    assert problem or len(done.stdout.splitlines()) == len(rows)
except subprocess.TimeoutExpired as late:
    problem = f"has given {len((late.stdout or b'').splitlines())} of {len(rows)} rows after 330 s"
conclude(bool(problem), f"the export {problem or 'gave every row'}")
