"""A reader of the feed forgets to pass its cursor, so each of its calls returns at once, and it
loops. Every such call raises the configuration's version, although recording is on already.
`resize` names the version that it read, so it loses every time, and waits for ever without saying
why.
The reader's token has only the role `feed`. CONTROL=1 passes the cursor.
"""

import http.client
import json
import os
import ssl
import subprocess
import threading
import time

from common import CONTROL, PORT, conclude, say, scratch
from secure_up import Up

READERS = int(os.environ.get("READERS", 1))
cluster = Up(scratch() + "/c", PORT, "--secure", "--partitions", "2", "--lanes", "1")
cluster.run("config", "--recording", "on")
token = cluster.run("token", "create", "history", "--role", "feed").stdout.split()[0]
tls = ssl.create_default_context(cafile=cluster.dir + "/certs/ca.pem")
tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
threading.excepthook = lambda _: None


def follow():
    link, query = http.client.HTTPSConnection("127.0.0.1", PORT, context=tls), ""
    while True:
        link.request("GET", "/v1/changes" + query, headers={"authorization": f"Bearer {token}"})
        page = json.load(link.getresponse())
        if CONTROL and "cursor" in page:
            query = "?from=" + page["cursor"]


def version():
    return json.loads(cluster.run("config", "--json").stdout)["version"]


for _ in range(READERS):
    threading.Thread(target=follow, daemon=True).start()
first, began, is_stuck = version(), time.time(), False
try:
    cluster.run("resize", "--dir", cluster.dir, "--partitions", "3", "--yes", seconds=60)
except subprocess.TimeoutExpired as late:
    is_stuck = True
    say((late.stderr or b"").decode().splitlines()[-2:])
conclude(
    is_stuck,
    f"the resize {'had not ended' if is_stuck else 'ended'} after {time.time() - began:.0f} s, "
    f"in which the configuration got {version() - first} versions",
)
