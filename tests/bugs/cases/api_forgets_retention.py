"""A backup that is kept for 30 days visits a target B with a retention of 5 s. It comes back
through `Configuration.Change` with a retention of 0, as the command of 0.2.0 sends it. The first
target then has B's retention, and its older epochs are deleted.
CASE=long gives B 8 days.
CONTROL=1 gives B 30 days.
"""

import json
import os

import grpc
from common import CONTROL, PORT
from local import DIR, main, run, up
from rawh2 import field


def story():
    up("shop", "--partitions", 1, "--lanes", 1)
    target, other = f"{DIR}/a", "8d" if os.environ.get("CASE") == "long" else "5s"
    run("backup", "--to", target, "--retention", "30d")
    run("backup", "--to", f"{DIR}/b", "--retention", "30d" if CONTROL else other)
    with grpc.insecure_channel(f"127.0.0.1:{PORT}", [("grpc.enable_http_proxy", 0)]) as channel:
        change = channel.unary_unary("/lockstep.v1.Configuration/Change")
        change(field(3, field(1, target.encode())), timeout=30)
    run("backup", "--to", target)
    run("backup", "--stop")
    kept_s = json.loads(run("backup", "--to", target, "--json").stdout)["retention_s"]
    return kept_s != 30 * 86400 and f"a backup that was kept for 30 days goes on with {kept_s} s"


main(story)
