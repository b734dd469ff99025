"""An export behind a link of 400 kbit/s never ends, although its rows would take 50 s.

A snapshot's page holds 2 MiB, and the export gives up on it after 30 s, however steadily its bytes
come. CONTROL=1 has a link of 4 Mbit/s. It needs root, for a network namespace of its own.
"""

import os
import subprocess

import slow_link
from client_drivers import CONTROL, command
from harness import Cluster, conclude, word

slow_link.enter_namespace()
cluster = Cluster()
for number in range(240):
    assert word(cluster.send("PUT", f"/v1/keys/{number}", os.urandom(10_000))) == "committed"
slow_link.limit([cluster.ports[name] for name in cluster.replicas], 4000 if CONTROL else 400)
try:
    done = command("export", "--json", timeout=200)
    problem = done.stderr.strip() if done.returncode else ""
    assert problem or len(done.stdout.splitlines()) == 240
except subprocess.TimeoutExpired:
    problem = "has not ended after 200 s"
conclude(bool(problem), f"the export {problem or 'gave every row'}")
