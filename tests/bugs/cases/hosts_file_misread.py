"""`lockstep certs` certifies every word of certs/hosts, also a host that has been commented out.

An operator gives up a name, and puts `#` before it in the file. The renewal should leave it out, or
refuse the line.

CONTROL=1 deletes the line instead.
"""

import base64
import os
import re

from common import CONTROL, PORT
from local import DIR, main, run


def story():
    os.chdir(DIR)
    run("plan", "127.0.0.1", "127.0.0.2", "127.0.0.3", "--port", PORT)
    run("certs", "--host", "new.shop.test", "--host", "old.shop.test")
    text = open("certs/hosts").read()
    assert "old.shop.test\n" in text
    open("certs/hosts", "w").write(
        text.replace("old.shop.test\n", "" if CONTROL else "# old.shop.test\n")
    )
    renewed = run("certs", check=CONTROL)
    pem = re.search("BEGIN CERTIFICATE-----(.*?)-----END", open("certs/seq-0-0.pem").read(), re.S)
    if renewed.returncode == 0 and b"old.shop.test" in base64.b64decode(pem[1]):
        return (
            "the renewal exits 0, and the certificate is still good for the host that was "
            "commented out"
        )


main(story)
