"""A restore to the moment before a stolen token did harm puts that token back in force.

The backup has its revocation. With CASE=base that lies in a gap, so only a later base has it, and
the name is used again. CONTROL=1 restores the backup's end.
"""

import json
import os

from common import CONTROL
from local import DIR, ENV, main, run, stop, up


def story():
    cluster = up("shop", "--secure", "--partitions", 1)
    root = open(f"{DIR}/shop/certs/root.token").read().strip()
    ENV.update(LOCKSTEP_CA=f"{DIR}/shop/certs/ca.pem", LOCKSTEP_TOKEN=root)
    stolen = run("token", "create", "stolen", "--role", "admin").stdout.strip()
    kept = run("token", "create", "kept", "--role", "admin").stdout.strip()
    run("backup", "--to", f"{DIR}/backup")
    epoch = json.loads(run("put", "{ann}/coins", 100, "--json").stdout)["position"]["epoch"]
    if is_in_gap := os.environ.get("CASE") == "base":
        run("backup", "--stop")
    run("token", "revoke", "stolen")
    if is_in_gap:
        run("token", "create", "stolen", "--role", "admin")
    run("backup", "--to", f"{DIR}/backup")
    stop(cluster)
    point = [] if CONTROL else ["--at", epoch]
    run("restore", "--from", f"{DIR}/backup", "--dir", f"{DIR}/new", *point)
    up("new")
    ENV.update(LOCKSTEP_CA=f"{DIR}/new/certs/ca.pem", LOCKSTEP_TOKEN=stolen)
    if run("put", "{ann}/coins", 0, check=False).returncode == 0:
        return "the revoked token has written to the restored cluster"
    ENV.update(LOCKSTEP_TOKEN=kept)
    ENV.update(LOCKSTEP_TOKEN=run("token", "create", "new", "--role", "admin").stdout.strip())
    run("verify")


main(story)
