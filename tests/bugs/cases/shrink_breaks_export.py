"""A shrink removes a partition that a running export has yet to read, so the export fails.

The export's reader rests until the shrink has ended, or says that it waits for the export. Both
must then succeed. CONTROL=1 keeps the cluster's size.
"""

import secrets
import subprocess

from common import BINARY, CONTROL, PORT, conclude, word
from hosts import ask
from upped import Up

c = Up("--partitions", 1, "--lanes", 1)
assert c.run("resize", "--partitions", 2).returncode == 0
for batch in range(40):
    rows = [{"key": f"{{p{batch}-{row}}}", "put": secrets.token_hex(500)} for row in range(500)]
    assert word(ask(PORT, "/v1/update", {"mutations": rows})) == "committed"


def begin(*words):
    pipe = subprocess.PIPE
    c.others.append(subprocess.Popen([BINARY, *words], stdout=pipe, stderr=pipe, text=True))
    return c.others[-1]


export = begin("export", "--endpoint", f"127.0.0.1:{PORT}")
assert export.stdout.readline()
shrink = begin("resize", "--dir", c.dir, "--yes", "--partitions", "2" if CONTROL else "1")
any("an export" in line for line in shrink.stderr)
summary = export.communicate()[1].splitlines()[-1]
said = shrink.communicate(timeout=120)[1]
assert shrink.returncode == 0, said
conclude(export.returncode != 0, f"the export exits {export.returncode}: {summary}")
