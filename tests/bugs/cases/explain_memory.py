"""One burst of calls of `GetRecord` for a large transaction takes every replica of a partition past
its memory budget.

One call rewrites 28 values of 250 KB, which is within the limits. Its entry in the change log has
14 MB, and compresses well. `GetRecord` reserves only the compressed size, and then holds the opened
entry and a copy of it while it asks for the module's code. A token with the role `explain` sends
each replica one burst, on one connection, and reads all answers. The script kills a replica that
passes its budget, as the kernel would. With CONTROL=1 it asks for a small transaction.
"""

import os
import threading
import time

from common import CONTROL, PORT, Cluster, conclude, lockstep, word
from rawh2 import END_STREAM, Link, field, grpc_frame
from script_module import SCRIPT_MODULE, arguments

CALLS, BUDGET_MIB = int(os.environ.get("CALLS", 1000)), 4096
cluster = Cluster(secure=True)
admin = {
    "LOCKSTEP_CA": cluster.dir + "/certs/ca.pem",
    "LOCKSTEP_TOKEN": cluster.token,
    "LOCKSTEP_ENDPOINT": f"127.0.0.1:{PORT}",
}
developer = cluster.grant("developer", "explain")
lockstep("config", "--recording", "on", env=admin)
assert word(cluster.send("PUT", "/v1/modules/s", SCRIPT_MODULE)) == "committed"
keys, size = [f"{{a}}/{number}" for number in range(29)], 10 if CONTROL else 250_000
for key in keys:
    assert (
        word(
            cluster.send(
                "POST", "/v1/update", {"mutations": [{"key": key, "put": key.ljust(size)}]}
            )
        )
        == "committed"
    )
answer = cluster.send(
    "POST",
    "/v1/call",
    {
        "procedure": "s.run",
        "writes": keys,
        "args": arguments(("copy", keys[0], it) for it in keys[1:]),
    },
)
assert word(answer) == "committed", answer
request = grpc_frame(field(1, answer["position"]["epoch"]) + field(2, answer["position"]["index"]))
time.sleep(3)


def burst(replica):
    try:
        link = Link(cluster, replica, developer)
        for _ in range(CALLS):
            link.write(link.open("/lockstep.v1.Feed/GetRecord"), request, END_STREAM)
        while len(link.ended) < CALLS:
            link.read_frame()
            link.bodies.clear()
    except OSError:
        pass


peaks = {}
for replica in cluster.replicas:  # One after another, to spare this machine.
    caller = threading.Thread(target=burst, args=(replica,), daemon=True)
    caller.start()
    while caller.is_alive() and cluster.memory_mib(replica, "VmHWM") <= BUDGET_MIB:
        time.sleep(0.005)
    peaks[replica] = cluster.memory_mib(replica, "VmHWM")
    if peaks[replica] > BUDGET_MIB:
        cluster.kill(replica)
conclude(
    max(peaks.values()) > BUDGET_MIB,
    f"against a budget of {BUDGET_MIB} MiB, the replicas reached {peaks}",
)
