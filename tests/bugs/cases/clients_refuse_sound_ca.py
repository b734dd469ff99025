"""Some clients cannot connect with a `ca.pem` that the nodes and the program accept.

The cluster uses an outside CA as the guide says: an intermediate of its own, and "no wider one" in
`ca.pem`, which goes to "every node and client". With CASE=utf16 the file is instead saved in
UTF-16, which the guide allows too. CONTROL=1 gives the clients the root, in UTF-8.
"""

import os
import subprocess

from client_drivers import COMMANDS, CONTROL, Driver, brief
from common import Cluster, conclude, lockstep

cluster = Cluster(secure=True)
NEW_CA = (
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 900 "
    "-addext basicConstraints=critical,CA:true -addext keyUsage=keyCertSign "
)
for flags in (
    "-keyout root.key -out root.pem -subj /CN=root",
    "-keyout certs/ca.key -out certs/ca.pem -subj /CN=shop -CA root.pem -CAkey root.key",
):
    subprocess.run((NEW_CA + flags).split(), cwd=cluster.dir, check=True, capture_output=True)
lockstep("certs", "--cluster", f"{cluster.dir}/cluster.toml")
cluster.tls.load_verify_locations(f"{cluster.dir}/root.pem")
cluster.kill(*cluster.names)
cluster.start(*cluster.names)
assert cluster.ready(*cluster.names)

ca = f"{cluster.dir}/{'root.pem' if CONTROL else 'certs/ca.pem'}"
if os.environ.get("CASE") == "utf16" and not CONTROL:
    with open(ca := f"{cluster.dir}/saved.pem", "w", encoding="utf-16") as file:
        file.write(open(f"{cluster.dir}/root.pem").read())


def pay(language):
    try:
        return brief(Driver(language, LOCKSTEP_CA=ca, LOCKSTEP_TOKEN=cluster.token).pay("{ann}"))
    except AssertionError as error:
        return str(error)[-45:]


answers = {language: pay(language) for language in COMMANDS}
assert answers["rust"] == "committed"
conclude(set(answers.values()) != {"committed"}, str(answers))
