"""Confirmed rows under `{lockstep/imports/` are missing from the export and from the feed.

The prefix is called reserved, but nothing refuses a write there. A game server's token has a
procedure add a coin to such a key, as it would for a player who has chosen that name. The row can
be read. The export exits 0 without it, and the feed gives the call without its write.

CONTROL=1 takes another name.
"""

import json
import os

from bonus_module import BONUS_MODULE
from common import CONTROL, Cluster, conclude, word

KEY = "{lockstep/other/ann}/coins" if CONTROL else "{lockstep/imports/ann}/coins"
cluster = Cluster(secure=True)
os.environ.update(LOCKSTEP_CA=f"{cluster.dir}/certs/ca.pem", LOCKSTEP_TOKEN=cluster.token)
assert word(cluster.send("PUT", "/v1/modules/bonus", BONUS_MODULE)) == "committed"
game = cluster.grant("game", "application", ["bonus.pay"])
cursor = cluster.send("GET", "/v1/changes")["cursor"]
call = {"procedure": "bonus.pay", "args": [KEY], "writes": [KEY]}
if (answer := word(cluster.send("POST", "/v1/call", call, token=game))) != "committed":
    assert not CONTROL and answer.startswith(("aborted", "refused:invalid")), answer
    conclude(False, f"the write is {answer}")
assert cluster.send("POST", "/v1/read", {"keys": [KEY]})["rows"]
lines = cluster.command("export", check=True).stdout.splitlines()
exported = [json.loads(line)["key"] for line in lines]
[fed] = cluster.send("GET", f"/v1/changes?from={cursor}")["transactions"]
written = [it["key"] for it in fed.get("writes", [])]
conclude(
    KEY not in exported or KEY not in written,
    f"{KEY} is committed; the export has {exported}, and the feed {written}",
)
