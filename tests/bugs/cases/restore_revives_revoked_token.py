"""A restore to the moment before a stolen token did harm puts that token back in force.

The backup has its revocation. CONTROL=1 restores the backup's end.
"""

import json

from common import CONTROL
from local import DIR, ENV, main, run, stop, up


def story():
    cluster = up("shop", "--secure", "--partitions", 1)
    root = open(f"{DIR}/shop/certs/root.token").read().strip()
    ENV.update(LOCKSTEP_CA=f"{DIR}/shop/certs/ca.pem", LOCKSTEP_TOKEN=root)
    stolen = run("token", "create", "stolen", "--role", "admin").stdout.strip()
    run("backup", "--to", f"{DIR}/backup")
    epoch = json.loads(run("put", "{ann}/coins", 100, "--json").stdout)["position"]["epoch"]
    run("token", "revoke", "stolen")
    run("backup", "--to", f"{DIR}/backup")
    stop(cluster)
    point = [] if CONTROL else ["--at", epoch]
    run("restore", "--from", f"{DIR}/backup", "--dir", f"{DIR}/new", *point)
    up("new")
    ENV.update(LOCKSTEP_CA=f"{DIR}/new/certs/ca.pem", LOCKSTEP_TOKEN=stolen)
    if run("put", "{ann}/coins", 0, check=False).returncode == 0:
        return "the revoked token has written to the restored cluster"


main(story)
