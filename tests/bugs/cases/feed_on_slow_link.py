"""A reader behind a link of 2 Mbit/s never gets another page once it is 3 MB behind.

A page holds up to 3 MiB, no reader can ask for less, and every client gives up on it after 8 s,
however steadily its bytes come. It then asks for the same page again, for ever. The backlog would
take 14 s. CONTROL=1 has a link of 6 Mbit/s. It needs root, for a network namespace of its own.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import slow_link
from client_drivers import CONTROL, Driver, command
from harness import Cluster, conclude, word

slow_link.enter_namespace()
cluster = Cluster()
cursor = cluster.send("GET", "/v1/changes")["cursor"]
for number in range(330):
    assert word(cluster.send("PUT", f"/v1/keys/{number}", "x" * 10_000)) == "committed"
slow_link.limit([cluster.ports[name] for name in cluster.sequencers], 6000 if CONTROL else 2000)

stuck = []
with ThreadPoolExecutor() as pool:
    for language in ("go", "python", "typescript"):
        reader = Driver(language)
        page = pool.submit(reader.send, op="feed", cursor=cursor, count=1, timeout_ms=200_000)
        if wait([page], timeout=35).not_done:
            stuck.append(language)
        else:
            assert page.result()["fed"]
        reader.close()
try:
    assert command("changes", "--json", "--from", cursor, "--to", "now", timeout=90).stdout
except subprocess.TimeoutExpired as late:
    stuck += [] if late.stdout else ["lockstep changes"]
conclude(bool(stuck), f"readers with no page and no error: {stuck}")
