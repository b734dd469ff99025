"""Once the root token is revoked, as docs/security.md advises, a cluster of `lockstep up` can no
longer be resized, and after an earlier shrink `up` never gets ready again.

`lockstep resize --dir` ignores the admin's token in LOCKSTEP_TOKEN, and always sends
DIR/certs/root.token. If that file has been locked away instead, it fails with a bare "No such file
or directory". `up` uses the same file to learn which nodes have retired. With CONTROL=1 the root
token stays.
"""

from common import CONTROL, PORT, conclude, scratch
from secure_up import Up

shop = Up(scratch() + "/shop", PORT, "--partitions", "2", "--lanes", "1", "--secure")
shop.run("resize", "--dir", shop.dir, "--partitions", "1")
shop.token = shop.run("token", "create", "ops", "--role", "admin").stdout.strip()
if not CONTROL:
    shop.run("token", "revoke", "root")
shop.run("put", "{ann}/coins", "1")
resize = shop.run("resize", "--dir", shop.dir, "--partitions", "2", check=False)
shop.stop()
try:
    restart = Up(shop.dir, PORT, "--secure") and "is ready"
except AssertionError as error:
    restart = f"is not ready after 60 s: {str(error).splitlines()[-1]}"
conclude(
    resize.returncode != 0 or restart != "is ready",
    f"with an admin's token, resize exits {resize.returncode} ({resize.stderr.strip()[-100:]}), "
    f"and `up` {restart}",
)
