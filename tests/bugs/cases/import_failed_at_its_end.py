"""An import loads every row, but fails as it ends, here because its output is lost. Players then
spend coins, and the operator runs it again.

The guide's advice after a failed import is to run it again, and that loaded rows keep later writes.
Instead every row is loaded anew.
CONTROL=1 interrupts the first import halfway.
"""

import json
import subprocess
import time

from common import BINARY, CONTROL
from local import DIR, ENV, main, run, up

COUNT = 200_000


def story():
    path = f"{DIR}/rows.jsonl"
    with open(path, "w") as file:
        file.writelines(
            json.dumps({"key": f"{{p{n}}}/coins", "value": "100"}) + "\n" for n in range(COUNT)
        )
    up("shop", "--partitions", 1, "--lanes", 1)
    first = subprocess.Popen(
        [BINARY, "import", path], env=ENV, stdout=open("/dev/full", "w"), stderr=subprocess.DEVNULL
    )
    while CONTROL and "100" not in run("get", "{p0}/coins", check=False).stdout:
        time.sleep(0.002)
    if CONTROL:
        first.terminate()
    if first.wait() == 0:
        assert not CONTROL, "the import ended before it could be interrupted"
        return None
    run("put", "{p0}/coins", 70)
    second = run("import", path, check=False)
    coins = run("get", "{p0}/coins").stdout.split()[-1]
    if coins != "70":
        return (
            f"the first import exited {first.returncode}, and the second "
            f"({second.stdout.strip()}) put a wallet back from 70 to {coins}"
        )


main(story)
