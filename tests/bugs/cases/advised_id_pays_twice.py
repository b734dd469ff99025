"""After *unknown*, `lockstep call` says: repeat it with --id '...'. Doing just that pays twice.

The command's id begins with the tag of its first key, and the advice prints it escaped for reading,
and not for a shell. So with a tag that is not plain text (a player's number in binary, a name in
Latin-1), or that has apostrophes, the pasted id is another id. Here the replicas are paused for a
second, and the advice is pasted into bash as it stands. With CONTROL=1 the tags are plain.
"""

import re
import signal
import subprocess
import time

from common import BINARY, CONTROL, PORT, Cluster, conclude
from script_module import SCRIPT_MODULE, arguments

cluster = Cluster()
assert cluster.send("PUT", "/v1/modules/shop", SCRIPT_MODULE)["status"] == "committed"
twice = []
for tag in (
    [b"jose", b"rocknroll"]
    if CONTROL
    else [b"\x01\x02\x9a\x17", "jos\xe9".encode("latin1"), b"rock'n'roll"]
):
    key = b"{%b}/coins" % tag
    pay = [
        "call",
        "shop.run",
        *arguments([("add", key, "100")]),
        "--write",
        key,
        "--endpoint",
        f"127.0.0.1:{PORT}",
    ]
    for _ in range(20):
        # The replicas stop just as the call arrives. If the sequencer notices first, it refuses the
        # call.
        cluster.command("delete", key, check=True)
        cluster.signal(signal.SIGSTOP, *cluster.replicas)
        first = subprocess.run([BINARY, *pay, "--timeout", "1"], capture_output=True)
        cluster.signal(signal.SIGCONT, *cluster.replicas)
        time.sleep(1)
        if first.returncode == 5:
            break
    assert first.returncode == 5, first
    advice = re.search(rb"--id .*", first.stderr)[0]
    second = subprocess.run(
        ["bash", "-c", b'"$@" ' + advice, "bash", BINARY, *pay], capture_output=True
    )
    coins = cluster.command("get", key, check=True).stdout.strip()
    print(
        f"{key}: advice {advice.decode(errors='replace')}, repeat exits {second.returncode}, "
        f"coins {coins.decode()}"
    )
    twice += [tag] * (coins != b"100")
conclude(
    bool(twice),
    f"one payment of 100, repeated as the command advised, was made twice under the tags {twice}",
)
