"""Status gives no warning that a retired registrar's certificate is about to expire.

One node gets a certificate from an outside tool, which lasts two days. Status looks for that
warning only among the active nodes, and shows a retired one's notes only once it has stopped.
CONTROL=1 leaves out the shrink.
"""

import json
import subprocess
import time

from common import CONTROL, conclude
from site3 import Site

site, name = Site("--partitions", 2, "--lanes", 1), "rep-1-0"
if not CONTROL:
    site.must("resize", "--partitions", 1, "--yes")
command = (
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=node "
    "-CA ca.pem -CAkey ca.key -keyout key -out cert -addext basicConstraints=CA:FALSE "
    "-addext extendedKeyUsage=serverAuth,clientAuth "
    f"-addext subjectAltName=DNS:{name}.lockstep.invalid,IP:{site.host(name)} "
    f"&& cat cert key > {name}.pem"
)
subprocess.run(command, shell=True, cwd=site.desk + "/certs", check=True, capture_output=True)
site.copy(site.host(name), f"certs/{name}.pem")
time.sleep(6)
assert site.status(name)["counters"]["certificate_expiring"]
overview = json.loads(site.must("status", "--json"))["overview"]
conclude("expire" not in json.dumps(overview), f"status says: {overview['headline']}")
