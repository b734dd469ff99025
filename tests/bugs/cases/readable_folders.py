"""The first example of docs/security.md leaves all rows, and the cluster's secret, readable by
every user of the machine.

`lockstep up --dir DIR --secure` creates DIR and all in it by the umask, usually 022. Only `certs`
and `tokens.json` are closed. The file `founding` holds the charter, with the secret of the random
numbers and of the hashes, which the API gives only to an admin, and which `restore.deed` keeps
under mode 600. `lockstep restore` does the same with a backup whose own folder is closed. The
script only looks at modes. With CONTROL=1 the umask is 077.
"""

import base64
import os
import re
import secrets
import ssl
import types

from common import CONTROL, PORT, conclude, scratch
from rawh2 import END_STREAM, Link, grpc_frame
from secure_up import Up

os.umask(0o077 if CONTROL else 0o022)
top = scratch()
shop = Up(top + "/shop", PORT, "--partitions", "1", "--secure")
row = secrets.token_hex(16)
shop.run("put", "{ann}/card", row)

# What only an admin may ask for: the charter.
tls = ssl.create_default_context(cafile=shop.dir + "/certs/ca.pem")
tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
link = Link(
    types.SimpleNamespace(ports={"door": PORT}, tls=tls), "door", shop.env()["LOCKSTEP_TOKEN"]
)
stream = link.open("/lockstep.v1.Recovery/GetStanding")
link.write(stream, grpc_frame(b""), END_STREAM)
while stream not in link.ended:
    link.read_frame()
standing = link.bodies[stream]
shop.stop()


def open_to_others(path):
    if not os.path.isdir(path):
        return [path] if os.stat(path).st_mode & 0o004 else []
    return (
        [it for name in os.listdir(path) for it in open_to_others(f"{path}/{name}")]
        if os.stat(path).st_mode & 0o001
        else []
    )


files = {
    os.path.relpath(path, shop.dir): open(path, "rb").read()
    for path in open_to_others(shop.dir)
    if os.path.isfile(path)
}
with_row = sorted(name for name, data in files.items() if row.encode() in data)


def in_base64(data):
    return (
        base64.b64decode(it) for it in re.findall(rb"(?:[A-Za-z0-9+/]{4}){7,}", data[: 1 << 16])
    )


with_charter = sorted(
    name for name, data in files.items() if any(it in standing for it in in_base64(data))
)
conclude(
    bool(with_row or with_charter),
    f"any user can read the row in {with_row}, and the charter in {with_charter}",
)
