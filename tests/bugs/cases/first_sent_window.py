"""`--first-sent-ms` is wrong at both ends of its window, which `request_ttl_s = 20` sets here.

A repeat 25 s after the first attempt still runs. And one after 12 s, well within the window, is
refused for good as `too_old` if `--endpoint` is a replica. CONTROL=1 waits 32 s, and asks a
sequencer.
"""

import time
import urllib.request

from client_drivers import CONTROL, EditedCluster, command
from common import PORT, conclude

cluster = EditedCluster(settings="request_ttl_s = 20")
with urllib.request.urlopen(f"http://127.0.0.1:{PORT}/readyz") as reply:
    first_sent = reply.headers["lockstep-log-time-ms"]


def repeat(order, port):
    return command("put", order, "1", "--id", order, "--first-sent-ms", first_sent, port=port)


time.sleep(12)
early = repeat("{ann}order-1", PORT if CONTROL else cluster.ports["rep-0-0"])
time.sleep(20 if CONTROL else 13)
late = repeat("{ann}order-2", PORT)
conclude(
    early.returncode != 0 or late.returncode == 0,
    f"within the window: {early.stderr.strip()!r}; after it: {late.stderr.strip()!r}",
)
