"""A proxy with a token may open 256 files, and its game server opens more connections than that.

Each payment must commit or be refused as `overloaded`, and none as `forbidden`. The callers must
leave the proxy the files to reach its cluster anew. CONTROL=1 gives it enough.
"""

from collections import Counter

from common import CONTROL, Cluster, conclude, until, word
from proxying import ask, connect, proxy

cluster, limit = Cluster(secure=True), 8192 if CONTROL else 256
proxy(cluster, before=["/usr/bin/prlimit", f"--nofile={limit}:{limit}"])


def pay(link):
    try:
        return word(ask(link, "POST", "/v1/update", {"mutations": [{"key": "n", "add": 1}]}).json)
    except TimeoutError:
        return "no answer"


links, answers = [], Counter()
while len(links) < 300 and not answers["no answer"]:
    links.append(connect(seconds=20))
    answers[pay(links[-1])] += 1
cluster.kill(*cluster.sequencers)
cluster.start(*cluster.sequencers)
assert cluster.ready(*cluster.names)
serves = until(lambda: pay(links[0]) == "committed", 30)
conclude(
    set(+answers) - {"committed", "refused:overloaded"} or not serves,
    f"300 connections got {dict(+answers)}, and after a restart the first commits: {serves}",
)
