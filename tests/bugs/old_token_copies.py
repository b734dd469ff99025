"""A revoked token writes again after a restart in which every node has an old copy of the tokens, or none.

A sequencer that starts asks another for its copy, and then runs transactions. If all copies date from before a
revocation, that proves nothing, and the revoked token works until the catalog has been read. A power cut soon after a
revocation does this, and so does a restore of the files. Without any copy, it is a revoked root token that works, and
good tokens are told for good that they are unknown.
"""
from traffic import *

cluster = Cluster(secure=True)
files = [f"{cluster.dir}/{name}/tokens.json" for name in cluster.names]
root, stolen = cluster.token, cluster.grant("stolen", "admin")
cluster.token = cluster.grant("boss", "admin")
time.sleep(2)
old_copies = {file: open(file, "rb").read() for file in files}
assert all(b'"boss"' in copy for copy in old_copies.values()), "set-up: a node has not stored the tokens"
for name in ("stolen", "root"):
    assert word(cluster.send("DELETE", f"/v1/tokens/{name}")) == "done", "set-up: the revocation failed"


def restart(spoil, revoked):
    time.sleep(2)
    cluster.kill(*cluster.names)
    for file in files:
        spoil(file)
    write = lambda _: ("/v1/update", {"mutations": [{"key": "coins", "add": 1}], "timeout_ms": 5000})
    streams = [Stream(cluster, 60, write, token, cluster.sequencers) for token in (revoked, cluster.token)]
    cluster.start(*cluster.names)
    assert cluster.ready(*cluster.names)
    time.sleep(4)
    bad, good = (stream.stop().between().answers for stream in streams)
    print(f"the revoked token: {dict(bad)}\na good token: {dict(good)}")
    assert good["committed"], "the good token never worked"
    return bad["committed"], good["refused:unauthenticated"]

def put_back(file):
    with open(file, "wb") as opened:
        opened.write(old_copies[file])

wrote, turned_away = map(sum, zip(restart(put_back, stolen), restart(os.remove, root)))
conclude(wrote + turned_away > 0, f"revoked tokens wrote {wrote} times, and a good one was called unknown {turned_away} times")
