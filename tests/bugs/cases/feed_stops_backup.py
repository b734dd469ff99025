"""A token with the role `feed` stops the continuous backup, and every other token's feed, by
keeping reads waiting.

A replica has 256 places for readers who wait for its change log. They are not shared out by token,
and the backup's uploader needs one too. The token keeps 600 calls open on each replica, for a
position that the log has not reached. That is well within the 4,096 calls of one connection. With
CONTROL=1 it keeps 100.
"""

import json
import multiprocessing
import time

from common import CONTROL, PORT, Cluster, conclude, lockstep, word
from rawh2 import END_STREAM, Link, field, grpc_frame

CALLS, SECONDS = 100 if CONTROL else 600, 30
cluster = Cluster(secure=True)
admin = {
    "LOCKSTEP_CA": cluster.dir + "/certs/ca.pem",
    "LOCKSTEP_TOKEN": cluster.token,
    "LOCKSTEP_ENDPOINT": f"127.0.0.1:{PORT}",
}
noisy, quiet = cluster.grant("noisy", "feed"), cluster.grant("quiet", "feed")
lockstep("backup", "--to", cluster.dir + "/backup", env=admin)
cursor = cluster.send("GET", "/v1/changes", token=quiet)["cursor"]


def keep_waiting(replica, end):
    link = Link(cluster, replica, noisy)
    request = grpc_frame(field(1, field(1, 1 << 40)) + field(2, field(1, 1 << 41)))
    while time.time() < end:
        while link.next_stream // 2 - len(link.ended) < CALLS:
            link.write(link.open("/lockstep.v1.Feed/ReadPartition"), request, END_STREAM)
        link.read_frame()
    print(f"{replica}: {link.next_stream // 2} calls", flush=True)


end = time.time() + SECONDS + 10
callers = [
    multiprocessing.get_context("fork").Process(target=keep_waiting, args=(it, end), daemon=True)
    for it in cluster.replicas
]
[it.start() for it in callers]
time.sleep(3)

pages, writes, stop = [], [], time.time() + SECONDS
while time.time() < stop:
    answer = cluster.send(
        "POST", "/v1/update", {"mutations": [{"key": f"{{ann}}/{len(writes)}", "put": "1"}]}
    )
    assert word(answer) == "committed", answer
    writes.append(time.time())
    page = cluster.send("GET", "/v1/changes?from=" + cursor, token=quiet)
    pages.append("served" if "cursor" in page else word(page))
    cursor = page.get("cursor", cursor)
    time.sleep(0.2)
# What a disaster at this moment would leave.
now = time.time()
restored = json.loads(
    lockstep(
        "restore", "--from", cluster.dir + "/backup", "--dir", cluster.dir + "/again", "--json"
    ).stdout
)["rows"]
backup_lag = now - writes[restored] if restored < len(writes) else 0
assert all(it.is_alive() for it in callers), "a caller has failed"
print(
    [
        line
        for line in lockstep("status", env=admin, check=False).stdout.splitlines()
        if "backup" in line
    ]
)
[it.join() for it in callers]
refused = len(pages) - pages.count("served")
conclude(
    backup_lag > 10 or refused > len(pages) / 10,
    f"the backup has {restored} of {len(writes)} writes and is {backup_lag:.1f} s behind, and "
    f"{refused} of another token's {len(pages)} pages were refused {set(pages)}",
)
