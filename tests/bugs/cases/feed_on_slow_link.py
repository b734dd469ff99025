"""A reader behind a link of 2 Mbit/s never gets another page once it is 3 MB behind.

A page holds up to 3 MiB, no reader can ask for less, and every client gives up on it after 8 s,
however steadily its bytes come. It then asks for the same page again, for ever. The backlog would
take 14 s. CONTROL=1 has a link of 6 Mbit/s. It needs root, for a network namespace of its own.
"""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait

if not os.environ.get("IN_NAMESPACE"):
    os.environ["IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])

from client_drivers import CONTROL, Driver, command
from harness import Cluster, conclude, word


def run(line):
    subprocess.run(line.split(), check=True)


run("ip link set lo up mtu 1500")
cluster = Cluster()
cursor = cluster.send("GET", "/v1/changes")["cursor"]
for number in range(330):
    assert word(cluster.send("PUT", f"/v1/keys/{number}", "x" * 10_000)) == "committed"
run("tc qdisc add dev lo root handle 1: htb")
run(f"tc class add dev lo parent 1: classid 1:1 htb rate {6 if CONTROL else 2}mbit")
for name in cluster.sequencers:
    sent = f"match ip sport {cluster.ports[name]} 0xffff"
    run(f"tc filter add dev lo parent 1: protocol ip u32 {sent} flowid 1:1")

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
